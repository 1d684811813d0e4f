# The rest of a resumed upload is saved as the whole file

- Class: wrong
- State: mended
- Found by: an independent test of the clients
- Cases: `resumed_upload_is_saved_as_the_whole_file`
- Test: `a_retried_attach_changes_nothing_and_a_bad_request_adds_nothing`

**How it shows.** `curl -C 60000 -T` gets 200, and the attachment is the last 40,000 bytes.

**Cause.** `Content-Range` was ignored.

**Fix.** All three uploads answer it with 400, as RFC 9110 asks.
