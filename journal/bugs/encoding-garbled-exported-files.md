# `--encoding` garbled lines that nobody had touched

- Class: wrong
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `an_encoding_garbles_no_file_that_was_exported` in `crates/daemon/tests/processes/habits.rs`

**How it showed.** With `--encoding windows-1252`, every accent of an exported file that had any change became two or three wrong letters.

**Cause.** Files are written in UTF-8, and were read so only if unchanged.

**Fix.** A base remembers that its file was in UTF-8. The option then holds only for what is UTF-8 no longer. It costs nothing.
