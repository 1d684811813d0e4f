# With no receipt, `import` makes a saved change again over a colleague's work

- Class: wrong
- State: mended
- Found by: the author of [the fix for an unanswered import](unanswered-import-is-guessed-at.md), and shown by an independent tester
- Cases: `stopped_imports.py unchanged_file_brings_in_a_rewritten_line`, `grown_file_brings_in_a_rewritten_line`
- Test: those cases

**How it showed.** On real peers at b7a659fc, and before that fix too. An import was saved, but failed before it could note that. A colleague rewrote the line that it had added.
The file, unchanged or grown at its end, was imported on another peer, and the old line came in again. One that comes a day later takes the same path.
Likewise, a change that the colleague had undone was made again, so a line that they had put back was deleted. There is always a warning, but it need not name the line.

**Cause.** Such a file still asks for the first edit. With no receipt only the texts are compared, and an edit that was undone looks like one that was never saved.

**Fix.** None has been tried. To refuse these files too would stop a script that imports a growing log, until someone steps in. Otherwise the fleet would have to remember an import's id for as long as a folder may lie.

**Now.** [Import by lines](../import-by-lines.md) compares no texts. It asks for the receipt, and without one refuses the file, unless the document reads just as that does. A script that imports a growing log then stops until somebody looks, or gives `--force`.
