# A parcel's answer that is packed at once does not count as delivery

- Class: wrong
- State: open
- Found by: an independent test of the command line
- Cases: `season.py prompt_answer_is_no_delivery`

**How it shows.** The office has the camp's edit, and has answered. The camp's `status` says that no other site has it. An answer that is packed a minute later counts.

The cause has not been traced.
