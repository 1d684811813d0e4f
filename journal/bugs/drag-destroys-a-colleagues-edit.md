# Moving text with the mouse undid a colleague's edit to it

- Class: lost
- State: mended
- Found by: an independent tester of the clients
- Cases: `drag_destroys_a_colleagues_edit`
- Test: `the line moves with the change` in `web/tests/dragging.test.ts`, and the others there

**How it showed.** A correction arrived in a line while that was being dragged. After the drop, everyone read the line without it. A line that was deleted meanwhile came back.

**Cause.** The browser drops the text as it was when the drag began, but the text is deleted as it is now.

**Fix.** A move takes its text from the document. A drag out of the editor deletes nothing.

**Cost.** Dragging text into another tab or program copies it, and no longer moves it.

**Independent reading.** In Chromium, moves kept CRLF and emoji whole, could be undone, and took along each of five kinds of change, also after a re-read. But if the text was replaced with all around it,
CodeMirror threw, and the browser dropped the deleted words. Now that drop does nothing: `nor does text that was replaced with all around it`.

**Independent reading of that.** It holds for three kinds of replacement, but then [the editor refused all drops](page-refused-drops-after-a-drag.md), which is mended.
