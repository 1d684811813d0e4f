# The preview hid a log line whose label came again

- Class: wrong
- State: mended
- Found by: an independent test of the page
- Cases: two lines that begin with `[14:00]:`
- Test: `two lines of a log with one label both show`

**Cause.** The first line defines a link, and the second line's label was taken for its use.

**Fix.** A label with a colon after it is no use of a definition. So a real link that ends in a colon now leaves its definition showing.
