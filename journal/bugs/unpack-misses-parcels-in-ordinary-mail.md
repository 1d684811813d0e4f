# `unpack` overlooks parcels in ordinary mail

- Class: promise
- State: open
- Found by: an independent test with ordinary photographs, mails and tablets
- Cases: `ordinary.py mail_saved_as_utf16_is_skipped`, `ordinary.py parcel_attached_to_a_mail_is_not_found`, `ordinary.py large_mailbox_is_skipped`

**How it shows.** It finds nothing in a mail that is saved as UTF-16, a mail with a `.parcel` attached, or a mailbox of over 32 MiB. It may exit with 0 and not name the file.

**Cause,** by reading. `parcel_text.rs` reads only UTF-8, and looks only for the text marker. `unpack_one` takes a large file for no parcel.
