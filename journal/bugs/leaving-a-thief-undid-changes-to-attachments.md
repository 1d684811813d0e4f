# A ship that left a thief's council undid its own changes to attachments

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `ship_that_left_a_thief_undoes_its_files`
- Test: `a_ship_that_leaves_a_thief_keeps_its_changes_to_attachments_and_not_the_thiefs`

**How it showed.** A renamed folder's pictures were back under the old name, and a deleted file was published to all.

**Cause.** The replay left tables out, and each addition was then listed again as it had first been.

**Fix.** The peer brings its own standing lines home from the data that it set aside, [as `bring-home` does](../attachments-in-the-operators-tools.md).
