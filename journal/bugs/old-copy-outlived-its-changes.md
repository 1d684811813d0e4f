# An old copy showed edits that damage had taken, and the text of vanished ones was not handed back

- Class: wrong
- State: mended
- Found by: the fuzzer, seeds 2579587084 and 2579589000 at 9e573b87
- Test: `the_text_of_a_stranded_edit_that_has_vanished_is_handed_back_once_and_is_shown_no_more` in `rigs/lab/tests/simulated/damage.rs`, and `rigs/lab/histories/old-copy-with-a-lost-edit.txt`

**How it showed.** Damage took a document's base and some of its stranded changes. The peer named those edits as lost, and refused their retries, while every read still had them.
A user would have dismissed the loss, and seen the text go weeks later.

**Cause.** With no base to build on, a start keeps the earlier old copy, which has the lost changes applied. [An earlier fix](old-copy-shows-a-lost-edit.md) covered only the changes that the old copy keeps whole.

**A sibling, found by reading.** An old copy's text was handed back only if the list of stranded changes had a hole. A list that had vanished has none, so text that could be read was dropped, with a loss that lacked it.

**Mended.** After damage, the audit looks through each reconstructed old copy for a character or delete of this peer's that is held nowhere. If there is one, the text is handed back, and the document reads as damaged.
[The options](../bad-disks.md#an-old-copy-with-a-lost-edit).
