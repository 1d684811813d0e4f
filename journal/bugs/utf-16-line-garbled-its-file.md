# With `--encoding utf-16le`, one appended line garbled a whole exported document

- Class: wrong
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `lines_in_utf_16_garble_none_that_are_in_utf_8` in `crates/daemon/src/files/decoding.rs`

**How it showed.** A tool appended a line in UTF-16 to a file that `export` had written in UTF-8. `import` replaced all earlier lines with Chinese characters.

**Cause.** For an encoding that does not contain ASCII, all of the file was decoded.

**Fix.** Only what follows the unchanged lines is. If that has a line in UTF-8 too, the file is refused.
