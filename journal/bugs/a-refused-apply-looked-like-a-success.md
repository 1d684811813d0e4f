# A refused Apply looked like a success

- Class: wrong
- State: mended
- Found by: an independent trial of the page
- Cases: none
- Test: `an Apply that is refused says so, though its conflict has gone`

**How it showed.** A colleague clicked Keep a second earlier. The request got 404, and the panel moved on with no message.

**Cause.** The error was the state of the conflict's card, which goes with its conflict.

**Fix.** The refusal is kept beside the list, as that of an undo was.
