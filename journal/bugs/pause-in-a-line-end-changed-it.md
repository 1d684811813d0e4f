# A logger that paused between CR and LF left its document with CR alone

- Class: wrong
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `an_editors_own_line_ends_are_no_change` in `crates/daemon/src/files/saved.rs`

**Cause.** The line went in with its CR. The completed file then looked like one whose line ends an editor had converted, and the document kept its own.

**Fix.** A file that only adds to its base has not been converted.
