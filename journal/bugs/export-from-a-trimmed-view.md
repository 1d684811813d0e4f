# A file that was exported from a trimmed view was said to hold edits that the peer lacked

- Class: wrong
- State: mended
- Found by: an independent reader
- Cases: none
- Test: `an_export_from_a_trimmed_view_is_not_taken_to_hold_edits_that_the_peer_lacks` in `crates/protocol/src/peer/tests/replica.rs`

**How it showed.** An independent reader of the trimming of views found it in a unit test. The export's edition had an id that no
peer holds, and `compare` listed it as lacking. `import` and `export` both refuse a file of which that is said.

**Cause.** A thin document has a stream of stand-ins for the deletes that it has forgotten. `last_ids` took that for an author's.

**Fix.** It leaves that stream out.

**Cost.** None.

**Independent reading.** Only the change and its test were read, with no finding.
