# A new log entry began at the cursor of a colleague's empty one

- Class: wrong
- State: mended
- Found by: an independent tester of the clients
- Cases: `two_entries_run_together`
- Test: `a new entry leaves a line for the one above it, if that is still empty` in `web/tests/typing.test.ts`

**How it showed.** Two people pressed F2, and then typed. The first one's words stood in front of the second's heading, on its line.

**Cause.** The text already ended in an empty line, so the second heading went exactly where the first cursor was.

**Fix.** After an empty entry, a new one leaves a line for it.

**Cost.** Two more line ends if that entry stays empty.

**Independent reading.** It holds with CRLF too. The two still ran together if the first writer had just begun a new paragraph, so now an entry always begins with a line end, at the cost of one more empty line there:
`nor does it begin where a colleague has begun a new paragraph`. Only in an empty document does the heading still go right at a colleague's cursor.

**Independent reading of that.** After each of eleven endings, with CRLF, a lone CR and empty entries among them, both writers kept their own lines.
