# `mirror` destroyed a file whose bytes its peer only knew of

- Class: lost
- State: mended
- Found by: an independent test of attachments
- Test: `a_file_whose_bytes_the_peer_only_knows_of_is_never_destroyed_and_an_import_gives_them`

**How it showed.** A metered peer listed an attachment that it had not fetched, and a mirrored folder had the file. A replacement or a deletion took that file away in silence. With its author's disk lost, it was the last copy.
An `import` of the file said "no changes", and left the peer without the bytes.

**Cause.** A hash in the list or the trash counted as a copy. The random test has one peer, which holds all that it lists.

**Fix.** Only bytes that are on this peer count, and `import` uploads those that are not.
