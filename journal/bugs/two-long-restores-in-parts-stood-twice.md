# Two equal restores of over 4 MiB left the text twice

- Class: promise
- State: mended
- Found by: an independent test of the clients
- Cases: `large_texts.py two_equal_restores_double_a_large_text`
- Test: `two_equal_restores_leave_one_copy_though_each_takes_several_edits`

**How it showed.** Two peers restored one text of 4.3 MB while apart. Both copies stayed, under a conflict.

**Cause.** Such a restore takes several edits, and the seal of the last recorded only what that one had typed.

**Fix.** The record has all the parts.
