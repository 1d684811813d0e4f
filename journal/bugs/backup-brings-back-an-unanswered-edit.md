# A backup brings back an unanswered edit that has been retried since

- Class: wrong
- State: open
- Found by: the fuzzer, in seeds 1509525348 and 2880106896
- Cases: none
- Test: `known_issue_a_backup_brings_back_an_unanswered_edit_that_was_retried_since` in `rigs/lab/tests/simulated/old_disks.rs`

**How it showed.** Only in the simulator. A peer crashed as it saved an edit, which was then in the log and not in its copy, and had no answer. The peer was backed up, and the log was damaged at that edit.
The retry was saved, with no warning. Later the backup was put back, and the text stood twice. In the test that is reported as `doubled`.

**Cause.** Damage to a commit that only one file has looks like a torn write, so the retry must take effect. The backup has the first try, and issues it again as it would any edit that the fleet lacks.

**Tried.** No fix was built. The restored peer cannot know of the retry until it is in contact, and to take one copy out afterwards [lost both](undoing-a-double-lost-both-copies.md). The fuzzer still fails on this seed.
