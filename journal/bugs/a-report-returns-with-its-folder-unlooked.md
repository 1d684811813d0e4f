# An `absent` report took its earlier verdict back during any later preview

- Class: wrong
- State: mended
- Found by: `driftline-lab fuzz --folders`, seed 750000196 at 29b24160
- Cases: none
- Test: `only_the_markers_say_whether_a_write_off_has_taken_an_edit_that_a_preview_lacks`

**How it showed.** As "should report []". A write-off had taken an edit, and its report said `absent`. Six seconds later it said `moved` again, and then `absent`. It would have said `exact` in the same way, for as long as a preview lasts.

**Cause.** It was put down to the checker and to a dropped folder, which had no part in it. [A preview proves no loss](kept-edit-is-absent-in-a-preview.md), so while one was shown, text that it lacked changed no verdict.
But `absent` is worked out at each read and is not stored, so it went, though the peer had seen the markers long before.

**Fix.** A preview leaves in doubt only the write-offs that the peer has not looked at yet.

**What is left.** It looks once all its documents have passed the write-off. A second preview before that still shows the earlier verdict.
