# After a folder is dropped and joined again, its history has a wrong date, and `restore --before` finds nothing to do

- Class: wrong
- State: open
- Found by: an audit of folders. The date was seen on real peers three times, and the restore once. The lost versions were seen once.
- Cases: none
- Test: none

**How it shows.** A camp drops `crew`. After a time T the base deletes a line there, and the camp joins the folder again. Its history dates that change like the last one before the drop, so before T.
`restore --all --before T` says "Unchanged since then" on the camp, and would bring the line back on the base. In another run the versions that were still in the journal at the drop were gone.

**Cause.** Neither end is told to the history. `tell_of_detour` passes over `Transition::Close`, and `tell_of_new_base` over an arriving document, as over a damaged one. A reader finds a gap, and dates it by its earlier side.

**What would mend it.** Tell a drop as a write-off is told, by a chapter that ends with no text, and tell the base that arrives as a chapter from none. `restore --all` leaves alone a document that had no text at that time.
