# `unpack` does not read every kind of mailbox

- Class: promise
- State: partly mended
- Found by: an independent test of the fixes
- Tests: `a_parcel_is_found_once_however_it_was_sent_and_saved`

**How it shows.** It finds no parcel that is in base64 in an MMDF or Babyl mailbox or an `.emlx` file, and does not enter a Maildir. Of several such mails that `cat` has joined it reads only the first, and says nothing. A mail that is saved as HTML with no headers, or is quoted with `Ada> `, is called damaged. Nothing is lost, since the next pack has all that was not acknowledged. Version 0.12.0 read MMDF and Babyl, by trying every block as base64.

**Cause.** The library knows single mails and mbox.

**Fix.** A mail or an mbox may begin with empty lines or a byte order mark. The rest is open.
