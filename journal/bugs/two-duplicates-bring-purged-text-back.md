# In the text engine alone, two duplicates in a row bring purged text back

- Class: promise
- State: open
- Found by: the text engine's random histories, when another draw changed them
- Test: `known_issue_a_repeated_delete_lets_a_repeated_insert_of_a_forgotten_stream_in` in `crates/text/tests/text/cases.rs`

**How it showed.** A purged insert that was applied again came back, in two histories.

**Cause.** Once a purge has left nothing of a stream, the document forgets it, and refuses its inserts by their clocks. A delete has no clock. So a repeated one is taken as new, and the stream is known again, as far as that delete.
Its later inserts then pass for new too.

**Who it affects.** Only a program that uses `driftline-text` by itself, and repeats edits. A peer drops every change that it holds before the engine sees it (`Documents::receive`).
