# Replacing `\s+$` joined the lines of a CRLF document

- Class: wrong
- State: mended
- Found by: a tester of the clients
- Cases: none
- Test: `trimming the spaces at the ends of lines joins none` in `web/tests/odd-text.test.ts`

**How it showed.** Each line that had no spaces at its end was joined to the next.

**Cause.** Any delete of the carriage return alone was taken for the Delete key.

**Fix.** The editor is asked whether it was.

**Cost.** None.

**Independent reading.** Read the change, and ran the finder's case again on real peers in Chromium. It holds, and nothing more was found.
