# In the text engine alone, two duplicates in a row brought purged text back

- Class: promise
- State: mended
- Found by: the text engine's random histories, when another draw changed them
- Test: `a_repeated_delete_lets_no_repeated_insert_of_a_forgotten_stream_in` in `crates/text/tests/text/cases.rs`

**How it showed.** A purged insert that was applied again came back, in two histories.

**Cause.** Once a purge has left nothing of a stream, the document forgets it, and refuses its inserts by their clocks. A delete has no clock. So a repeated one is taken as new, and the stream is known again, as far as that delete.
Its later inserts then pass for new too.

**Who it affected.** Only a program that uses `driftline-text` by itself, and repeats edits. A peer drops every change that it holds before the engine sees it (`Documents::receive`).

**Fix.** The check by clock now goes by whether the stream has anything in the document, and not by whether it is known. It comes after the anchor is looked up, since a thin document
may have dropped all of a stream, and must then say that the anchor is missing.

The other cure was not to note a stream whose delete finds nothing. But an empty delete is how a document is created, and other code reads the last id of each stream.
