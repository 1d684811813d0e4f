# `export` wrote an old disk's text over the only copy of saved edits

- Class: lost
- State: mended
- Found by: the audits of 0d7b917
- Cases: `export_from_an_old_disk`
- Test: `an_export_from_an_old_disk_spares_what_that_lacks_and_backs_up_the_rest`, `an_export_from_an_old_disk_does_not_undo_a_delete_that_cleanup_has_passed` in `crates/daemon/tests/processes/files.rs`

**How it showed.** A laptop was put back from last week, and the nightly export ran. The backup lost an entry that had never left, and the command
said only "Exported 1 document." A document that had been given up did the same.

**Cause.** A base held only a text, which cannot tell what was deleted from what has not arrived.

**Fix.** A base holds an *edition* as well: the last id of each stream in the document, and a place in the ledger. `POST …/compare` says which of
those the peer lacks, and whether the document was given up or written off since. Such a file is left alone, and the rest are written. To refuse while
the peer is not `confirmed` would have denied a laptop at sea its backup, and spared nothing once it had caught up.

An independent reader showed that a delete which cleanup has passed leaves no id, so that an old disk put the deleted text back into the file. A copy from
before the base's checkpoint now also gives its text without what was typed since the start, which alone is sure to be newer than the export. If that has
anything which the base has not, the file is left alone.

**Cost.** A new request, and a new format of bases: older ones count as damaged until the next export. One more sync for each base that is written, and a base is
now written whenever the checkpoint has moved, since a line may have come and gone. Until an old disk has caught up, a file is also left alone, with an error, if
shipmates or an earlier run added to its document before the first export from that disk. An export to another folder has that text.

**Independent reading.** An `import` of the edited file on the old disk gave its base the old checkpoint, so the next export put the deleted line back. The base now keeps the later
one: see `nor_after_the_file_was_edited_and_imported_on_the_old_disk`. A write-off or a give-up in between was only read: both set `discarded`, which is looked at first.

That reader also found that after `restore-council` on the old disk, which a fleet of one needs, its checkpoints passed the base's without ever having had the delete. The next export
wrote the text back into the file. An edition now names its checkpoint's term, and one that the ledger rules out counts as not passed: see `nor_after_its_council_was_restored`. The bases' format is 3.

Another reader ran 12 random histories on real peers, in which a laptop edited, exported and was put back from any earlier backup, in and out of contact. In 96 exports no file lost a character that nobody had deleted.

**Independent reading.** Of the terms: three real voters were killed at random nine times, between edits and 27 exports. None was refused for a false other history. The restored council and the import on an old disk were only read.
