# A day's stubs would have filled every peer's memory

- Class: promise
- State: mended
- Found by: an independent reader
- Cases: none
- Test: `memory_does_not_grow_with_the_stubs_of_others_and_none_is_missed` in `crates/protocol/src/reports/stubs.rs`

**How it showed.** An independent reader indexed 26 hours of stubs at the peak's rate, 40 a second from 600 authors. That took 165 MiB, where a whole peer may take 128.
No scenario runs long enough to show it.

**Cause.** The ids of every stub were in memory twice, and keystrokes between them keep their ranges apart. Nor had a document's slot a limit, though it is read whole.

**Fix.** Only the ids of the last 16,384 to 32,768 are in memory. For the rest there is one range a stream, and a change within it is looked up on the disk.
A slot that passes 250,000 is cut down to its newest 200,000 (`a_flood_on_one_document_leaves_only_its_newest`).

**Cost.** Sending old changes reads their document's stubs. A retry after a lost disk is not known for one if 200,000 stubs have followed it in the same document. It is then
told `maybe_saved_before`. The disk still holds a day's stubs, by arithmetic about 130 MB at the peak's rate.

**Independent reading.** By reading only: the look-up of older stubs, the cutting down and the expiry. Found nothing.
