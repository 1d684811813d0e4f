# After a revert with memory, keystrokes that both lives had in common hid what only one had typed

- Class: lost
- State: partly mended
- Found by: an independent tester of the old-disk fixes
- Cases: none
- Test: `lives_that_have_keystrokes_in_common_each_keep_their_whole_line` in `crates/protocol/src/peer/tests/reverts.rs`

**How it showed.** On real peers, with a process that was put back with its memory. The first life had typed "Torque 140 Nm" key by key, and the second "Torque 120 Nm". Of that, the fleet kept "20 Nm".
Or the first typed "wind 40" and corrected its first word, and the second "fuel 20". Then "fuel" was in no text, and had no report. Lines with nothing in common were both kept.

**Cause.** [The comparison](revert-with-memory-used-ids-twice.md) took one keystroke that was alike for proof that the lives had not yet parted. It also passed over text that the fleet lacked, if such a keystroke followed:
here the space after each word.

**Fix.** The shared part ends at the first change whose text the fleet lacks or has elsewhere. Keystrokes count only as whole lines. A change is compared as it was typed, so one that the second life has deleted is still recognised.

**Cost.** More can stand twice, of what no cut had at the snapshot: an unfinished line of keystrokes, and all that follows text which the fleet has since deleted.
Two lives that write the very same line, or the same edit of several characters, in the same place still pass for one. Without [a stub](append-passed-for-the-start-of-another.md), that cannot be told from an edit before the snapshot.
The unfinished line has the test `known_issue_an_unfinished_line_from_just_before_the_snapshot_stands_twice`.

**Independent reading.** On real peers and in the protocol's tests. An edit [was still lost](append-passed-for-the-start-of-another.md) if the other life's began with it.

**Reopened.** What "Cost" names is still wrong. An unfinished line from just before the snapshot stands twice, against T2, and two lives that write the same line at one place keep only one.
