# A parcel's answer that is packed at once does not count as delivery

- Class: wrong
- State: mended
- Found by: an independent test of the command line
- Cases: `prompt_answer_is_no_delivery`
- Test: `an_answer_that_is_packed_at_once_counts_as_delivery_on_every_laptop`

**How it shows.** The office has the camp's edit, and has answered. The camp's `status` says that no other site has it. An answer that is packed a minute later counts.

**Cause.** `reach` knew only links and checkpoints. A prompt answer names the edit among those that its sender has, before any checkpoint does.

**Fix.** That word counts, on every laptop of the site, if its sender is a member with every folder and no damaged document, and no later claim has taken the ids.
