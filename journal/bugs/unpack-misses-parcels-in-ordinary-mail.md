# `unpack` overlooks parcels in ordinary mail

- Class: promise
- State: mended
- Found by: an independent test with ordinary photographs, mails and tablets
- Tests: `a_parcel_is_found_once_however_it_was_sent_and_saved`, `a_mailbox_may_be_larger_than_any_mail`
- Cases: `ordinary.py mail_saved_as_utf16_is_skipped`, `ordinary.py parcel_attached_to_a_mail_is_not_found`, `ordinary.py large_mailbox_is_skipped`

**How it shows.** It finds nothing in a mail that is saved as UTF-16, a mail with a `.parcel` attached, or a mailbox of over 32 MiB. It may exit with 0 and not name the file.

**Cause.** `parcel_text.rs` reads only UTF-8, and looks only for the text marker. `unpack_one` takes a large file for no parcel.

**Fix.** The command reads a mailbox one mail at a time, with `mail-parser`, and searches attached files and forwarded mails too. It names each file that has no parcel, unless that is hidden. `pack` also syncs the folders that it writes to, which no test shows.
