# `unpack` calls sound mails damaged

- Class: wrong
- State: open
- Found by: an independent test with ordinary photographs, mails and tablets
- Cases: `ordinary.py quoted_parcel_is_called_damaged`, `ordinary.py soft_line_break_in_the_marker`, `ordinary.py escaped_blank_spoils_a_parcel`, `ordinary.py mail_with_an_html_copy_is_called_damaged`, `ordinary.py empty_litter_on_a_stick_fails_the_unpack`

**How it shows.** Quoting with `>`, and two uses of quoted-printable, keep the edits out. With an HTML copy, a cut parcel beside a good one, or an empty file on the stick, they go in, but the command or the page reports a failure.

**Cause,** by reading. Mail is only partly decoded, after the markers have been sought. One failure hides every other result.
