# `export` wrote an old disk's text over the only copy of saved edits

- Class: lost
- State: partly mended
- Cases: `export_from_an_old_disk`
- Test: `an_export_from_an_old_disk_spares_what_that_lacks_and_backs_up_the_rest` in `crates/daemon/tests/processes/files.rs`

**How it showed.** A laptop was put back from last week, and the nightly export ran. The backup lost an entry that had never left, and the command
said only "Exported 1 document." A document that had been given up did the same.

**Cause.** A base held only a text, which cannot tell what was deleted from what has not arrived.

**Fix.** A base holds an *edition* as well: the last id of each stream in the document, and a place in the ledger. `POST …/compare` says which of
those the peer lacks, and whether the document was given up or written off since. Such a file is left alone, and the rest are written. To refuse while
the peer is not `confirmed` would have denied a laptop at sea its backup, and spared nothing once it had caught up. A delete that cleanup has passed
leaves no id, so an old disk can still put that text back into a file.

**Cost.** A new request, and a new format of bases: older ones count as damaged until the next export. One more sync for each base that is written.

**Independent reading.** The delete that comes back was reproduced on real peers, and is open:
`known_issue_an_export_from_an_old_disk_undoes_a_delete_that_cleanup_has_passed`. Every member has that delete, so only the file is wrong, until the
next export after catching up. The base's checkpoint shows that the disk is older, but not in which documents, so to go by it would deny the backup of
all that is typed meanwhile. A write-off was not tried.
