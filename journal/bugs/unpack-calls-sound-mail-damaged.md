# `unpack` calls sound mails damaged

- Class: wrong
- State: mended
- Found by: an independent test with ordinary photographs, mails and tablets
- Tests: `a_parcel_is_found_once_however_it_was_sent_and_saved`, `a_damaged_parcel_is_told_and_hides_no_other`
- Cases: `ordinary.py quoted_parcel_is_called_damaged`, `ordinary.py soft_line_break_in_the_marker`, `ordinary.py escaped_blank_spoils_a_parcel`, `ordinary.py mail_with_an_html_copy_is_called_damaged`, `ordinary.py empty_litter_on_a_stick_fails_the_unpack`

**How it shows.** Quoting with `>`, and two uses of quoted-printable, keep the edits out. With an HTML copy, a cut parcel beside a good one, or an empty file on the stick, they go in, but the command or the page reports a failure.

**Cause.** Mail is only partly decoded, after the markers have been sought. One failure hides every other result.

**Fix.** `mail-parser` decodes each part, and only the letters of a parcel count in it, since its checksum tells the rest. A parcel is damaged only if the mail shows more than are whole in any of its parts. The command sends each parcel by itself, and a refusal through the API says what else was read. The text of a quoted-printable body with no header is no longer guessed at.
