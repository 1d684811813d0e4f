# A few random days in a mirrored folder still go wrong

- Class: lost
- State: partly mended
- Found by: the random days of a mirrored folder
- Cases: none
- Test: `days_that_once_went_wrong_go_well` in `crates/daemon/tests/processes/mirror_days/mod.rs`

**How it showed.** About one fresh seed in a thousand lost, doubled or brought back a line. With [narrower excuses](../changed-checks/random-days-excuse-less.md), more did.

| Cause | Fix |
|---|---|
| Three equal first letters passed for an equal word. | Five must be. |
| A colleague's line that an editor had moved counted as typed here, so a checkout took it. | It stays theirs. |
| A line in a replaced stretch went, though the save only corrected its neighbour. | All of the stretch must be replaced. |
| The rest of a paused save passed for an append. | A file that was emptied waits while it is open, and no tripwire is laid on it. |
| A save that only added, at the moment of an update, went to a kept file and was doubled by the next. | It is swapped back. |
| A kill or a full disk left half a base, a base with no file, a mark of an export with no base, or a second file. | Each step is whole, or is noticed by the next look. |
| A path that was vacated after a stopped import forgot that save. | It keeps the proposed versions. |

**Left.** About one fresh seed in 1,500 still fails. These were read, and not mended:

| Seeds | What happens |
|---|---|
| 5001680, 5014776 | A line is appended between a save and its import, and the editor's next save deletes it: `known_issue_a_line_that_is_appended_just_after_a_save_outlasts_the_next`. |
| 5010271, 5010355, 5011197 | One editor's save, or a checkout, takes a line that another save here had typed. |
| 5008036, 5011648, 5011952 | A change that is repeated on an older text brings an old line in, with no conflict. |
| 5001524 | After a full disk a file is no longer updated, and is named. Not traced. |
| 5008570 | A saved line reaches no document. Not traced. |

If two editors in one folder type the same line, the second seems to follow the first, and deletes the first's other new lines: `known_issue_a_line_that_two_editors_type_is_no_proof`.
One person who types two lines, saves, and deletes one, saves the very same bytes. The random days excuse that.
