# `pack --text` writes files of over 8 MiB

- Class: promise
- State: mended
- Found by: an independent test of parcels
- Cases: `text_parcel_is_over_8_mib`
- Test: `a_file_that_is_no_longer_asked_for_leaves_the_packs_and_no_mail_passes_8_mib`

**How it shows.** They have 11.5 MB.

**Cause.** The bound was applied to the bytes before they were coded as text.

**Fix.** It is applied to the file.
