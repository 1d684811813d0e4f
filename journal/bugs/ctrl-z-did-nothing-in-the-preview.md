# Ctrl Z did not undo a settlement in the preview

- Class: promise
- State: mended
- Found by: an independent trial of the page
- Cases: none
- Test: `Ctrl Z undoes a settlement in the preview`

**Cause.** The editor is hidden there, and hears no keys. It worked only when the browser had typing of its own to undo, and passed that on.

**Fix.** The panel takes the key whenever the last step of the history is a settlement.
