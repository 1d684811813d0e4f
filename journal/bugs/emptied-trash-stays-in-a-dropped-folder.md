# Emptying the trash does not erase a document's history on a peer that has dropped its folder

- Class: security
- State: mended
- Found by: an audit of folders. Seen on real peers twice in two.
- Cases: none
- Test: `a_dropped_folder_leaves_no_history_for_an_emptied_trash_to_miss` in `crates/daemon/tests/processes/folder_history.rs`

**How it shows.** A camp holds `crew`, and then drops it. The base puts `crew/gone` in the trash and empties that. Its text leaves the base's `history`, and can still be read in the camp's `history/shelf-42`.
[The manual](../../docs/history.md) says that a history goes when the trash is emptied of it. `history erase` does reach such a peer.

**Cause.** `trash::emptied` goes by `Names::not_live`, which has only documents that exist here. A dropped one is absent, and keeps its history.

**Mended.** A document's history is erased when it is dropped, which also mends [its dates](history-of-a-folder-joined-again.md). Each start tells `Note::Dropped` again, in case a crash came between.
