# `bring-home --no-deletes` said nothing of text that a thief had wiped

- Class: promise
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `without_deletes_a_line_that_the_thief_wiped_comes_home_and_one_that_a_shipmate_deleted_does_not` in `rigs/lab/tests/simulated/leaving_a_thief.rs`

**How it showed.** On a fork's abandoned side, a member wrote a line and a thief wiped the document. The command said "Brought home 0 edits", as if the folder could go.

**Cause.** A copy has only live text. The line is in the folder's history, which the command does not read.

**Mended.** It now says to keep the folder, and why.

What the folder's owner saved and a revoked key deleted now comes home, from [its record](../replaying-saved-changes.md). If nothing says who deleted it, it is printed and held back.
