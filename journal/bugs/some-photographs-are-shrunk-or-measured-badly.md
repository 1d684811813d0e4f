# Some photographs get a bad preview, size or ending

- Class: promise
- State: mended
- Found by: an independent test with ordinary photographs, mails and tablets
- Tests: `a_photograph_is_measured_as_it_stands_upright`, `an_original_is_named_for_its_own_kind`, `a long screenshot stays readable, and its original is downloaded as what it is`
- Cases: `ordinary.py long_screenshot_is_shrunk_to_a_strip`, `ordinary.py jpeg_with_fill_bytes_gets_no_preview`, `ordinary.py upright_photo_is_measured_on_its_side`, `ordinary.py heic_original_is_exported_as_jpg`

**How it shows.** A tall screenshot is shrunk to 192 pixels across. A JPEG with fill bytes has no preview. An upright photograph's width and height are swapped. A HEIC original is exported as `.jpg`, and the page downloads a PNG's so.

**Cause.** `photo.ts` bounds the longer side. `imagesize` reads neither fill bytes nor EXIF orientation. `originals.rs` tells only PNG from JPEG.

**Fix.** A JPEG is measured by the decoder that makes its preview. The page leaves the shorter side 800 pixels, so a long picture costs more bytes. An original's ending goes by its first bytes.
