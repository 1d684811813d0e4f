# After a revert with memory, keystrokes that both lives had in common hid what only one had typed

- Class: lost
- State: partly mended
- Found by: an independent tester of the old-disk fixes
- Cases: none
- Test: `lives_that_have_keystrokes_in_common_each_keep_their_whole_line` and `lives_that_write_the_same_line_in_the_same_place_each_keep_it` in `crates/protocol/src/peer/tests/reverts.rs`. For the doubled line, `known_issue_an_unfinished_line_from_just_before_the_snapshot_stands_twice`. For the loss, `known_issue_equal_edits_of_two_lives_with_no_line_break_pass_for_one`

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

**Why no program can mend the rest.** A machine that is reverted with its memory and clocks, and then given the same keys, makes the very changes that it made before: the same ids, anchors and text.
So the fleet's copy and its own are alike whether a line was typed once before the snapshot, or once in each life. One history needs the line once, and the other twice.
Both answers were built. To count such keystrokes once lost "Torque 1", as above. To count them twice doubles an unfinished line, which is what it does.
Only fresh random bytes with every keystroke would tell them apart, and those do not fit in the four bytes that an edit may cost on a link.

**A tag for each line.** That argued cost, and a line can pay for what a keystroke cannot. An edit that has a line break now leaves a stub even if it names a run. A stub has a hash of the client's id for the edit, so two lives' equal lines differ by it, and both are kept.
It costs nine bytes for each such edit on each link, and a stub on each peer for a day. The scenarios' typists write no line breaks, so no figure shows that.
What is left: equal edits with no line break, or under equal ids, still pass for one, and so does all if nothing proves the revert. An unfinished line still stands twice.
