# A few random days in a mirrored folder still go wrong

- Class: lost
- State: mended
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
| Two editors typed the same line, so the second seemed to follow the first. Or one had loaded a save that was never imported. Or a `---` was taken for its twin. Seeds 7000399, 8008921, 8013692, 8003274 and 8004639. | [Loads are counted](../counting-loads.md). |
| A file was removed while its import was killed. That import's line then counted as one that a colleague had deleted. Seed 8007267. | It comes back, under a conflict. |
| A reworded last line passed for an appended one, and so for proof of its neighbour. Seed 8019195. | A line that may have been typed proves nothing of its neighbour. |
| A save was cut short in a line whose start equalled a later line. Seed 785829589. | A file that is the start of its base, up to mid-line, is refused. |
| A stale save filled an empty document whose file was gone, and brought its old lines back. Seed 920000568. | It is read against the versions that its path has had. |
| A stale save had one of two equal lines, and was taken to have deleted the older. Seed 970000932. | It is judged as if it lacked the younger. |
| Where files cannot be swapped, a save at the moment of an update went to a kept file, and was doubled by the next. Seed 980002331. | It is moved back. |

The random days no longer excuse a second writer.
