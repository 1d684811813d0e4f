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
| [Several writes passed for one save](append-passed-for-part-of-a-save.md). So did the lines of a save that was taken back or removed before its import. | They prove nothing. |
| [A file with the start of its document had no base](file-with-no-base-was-left-to-the-export.md). | It gets one. |
| A save that still had a line which a later one had deleted passed for that one's successor. | Only an exact undo does. Nor is a single new line proof against such an old one. |
| A save replaced "the whole file" though that had others' lines by then. | It must be the last version. |
| A change that was repeated on an older text brought a line back unmarked. | Only a line that recurs comes back unmarked. |
| A colleague's blank line was taken for one beside it that had been typed here. | Neither goes without proof. |

**Left.** If two editors in one folder type the same line, the second seems to follow the first, and deletes the first's other new lines: seed 7000399, and `known_issue_a_line_that_two_editors_type_is_no_proof`.
One person who types two lines, saves, and deletes one, saves the very same bytes. The random days no longer excuse that.

| Seeds | What happens |
|---|---|
| 8008921, 8013692 | A second editor has loaded a save that was then overwritten or moved before its import. With a kill besides, its lines pass for proof of a later save, whose line goes. |
| 8007267 | A file is removed while its import is killed. The line of that import then counts as one that a colleague has deleted, and is kept out. |
| 8003274, 8004639 | A `---` or a blank line is taken for its twin, and goes. |
| 8019195 | A line goes. Not traced. |

Those are all that failed of the 20,000 seeds from 8000000. Their causes are from reading.

Seed 7014799 fails by a fault of the check. An editor saves a line just before its file follows a rename, and again afterwards, so two documents rightly get it.

**Why some excuses stay.** Each is a pair of stories with the same writes. In one, a lone writer rewrites a line twice, undoes a save or replaces a file. In the other, a second editor does the last step.
To keep the line in the second story is to make a conflict of the first, which is daily use. Counting reads by inotify was considered and not built: after one `grep` it would take every lone writer for two.
