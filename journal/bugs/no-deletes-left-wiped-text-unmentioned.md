# `bring-home --no-deletes` said nothing of text that a thief had wiped

- Class: promise
- State: partly mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `without_deletes_it_says_where_text_is_that_a_thief_has_wiped` in `crates/daemon/tests/processes/forks.rs`

**How it showed.** On a fork's abandoned side, a member wrote a line and a thief wiped the document. The command said "Brought home 0 edits", as if the folder could go.

**Cause.** A copy has only live text. The line is in the folder's history, which the command does not read.

**Mended.** It now says to keep the folder, and why.

**Left.** The text still does not come home. To read it from history has not been tried.
