# A damaged disk refused a read, and answered it in the same instant when it was asked again

- Class: wrong
- State: mended
- Found by: `driftline-lab fuzz --bad-disks`, seeds 9170069 and 9170128
- Cases: none
- Test: `a_read_that_a_damaged_disk_has_refused_is_refused_when_it_is_asked_again_at_once`

**How it showed.** As "would search Err(Joining), which reads Ok". So did the plain seed 770197 on an earlier build, which was not traced.

**Cause.** In its first half minute of contact, such a disk waits for any backlog of its parent's. For a wanted document it went by the parent's word that none of those is in the backlog.
But the refusal itself makes the document wanted, and that word was from before. So the second read was answered, though the lost edit might have been on its way.

**Fix.** In that half minute any backlog counts, whether or not the document is wanted.

**Cost.** An open document's reads and bare edits can wait that half minute too.

**Not shown.** No answer was seen to lack an edit in this way. A scripted story with a lost commit passed without the fix, so the test is the two seeds.
