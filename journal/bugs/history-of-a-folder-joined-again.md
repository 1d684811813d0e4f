# After a folder is dropped and joined again, its history has a wrong date, and `restore --before` finds nothing to do

- Class: wrong
- State: mended
- Found by: an audit of folders. The date was seen on real peers three times, and the restore once. The lost versions were seen once.
- Cases: none
- Test: `the_history_of_a_folder_that_is_joined_again_begins_anew` in `crates/daemon/tests/processes/folder_history.rs`

**How it shows.** A camp drops `crew`. After a time T the base deletes a line there, and the camp joins the folder again. Its history dates that change like the last one before the drop, so before T.
`restore --all --before T` says "Unchanged since then" on the camp, and would bring the line back on the base. In another run the versions that were still in the journal at the drop were gone.

**Cause.** Neither end is told to the history. `tell_of_detour` passes over `Transition::Close`, and `tell_of_new_base` over an arriving document, as over a damaged one. A reader finds a gap, and dates it by its earlier side.

**Mended.** A drop erases the document's history, and it [begins anew on arrival](added-folder-has-a-backdated-history.md). The price is that this peer's versions from before the drop are gone.
To keep them, the drop could have been told as a chapter that ends with no text. But that shows as a deletion which nobody made, and leaves [emptied text on the disk](emptied-trash-stays-in-a-dropped-folder.md).
