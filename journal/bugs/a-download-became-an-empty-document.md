# A download into a mirror became an empty document, and a file with a long header was refused

- Class: wrong
- State: mended
- Found by: an independent test with ordinary photographs and files
- Cases: `download_into_a_mirror_becomes_an_empty_document`, `data_file_with_a_long_text_header_is_refused`
- Test: `a_download_that_begins_as_an_empty_file_becomes_an_attachment`, `a_damaged_text_is_no_attachment_and_a_picture_in_text_is_one`

**How it showed.** Firefox makes an empty file first. That became a document, and the bytes were then refused for good. A FITS picture with 8,640 bytes of header was refused too.

**Cause.** A file of an unlisted ending was judged once, by its first 8 KiB.

**Fix.** It is read as far as its first NUL, within 16 MiB. If an empty file turns out to be no text while its document is still empty, that goes to the trash, and the file becomes an attachment.

**Rejected.** To leave empty files out until they have bytes would keep `__init__.py` from ever crossing.
