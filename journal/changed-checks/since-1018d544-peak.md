# Changed checks: a typist's sync, and packed bases

By the author of the changes. They have had no second reader yet.

| Check | Before | Now | Why |
|---|---|---|---|
| The checker's look after each poll (`Fleet::hear`) | Put off while any promise was unsynced | Put off only while packets are held | A peer sends while its own change is being synced, so the checker must look then too. [The same change](own-changes-and-reused-logs.md) was made at cfa235d0. |
| `a_document_that_is_repaired_after_the_last_checkpoint_loses_its_markers` | Flipped a bit in the word "wind" on the disk | Flips one in the document's base | The base is packed, so the word is not there to find. The demands are the same. |
| `a_cleanup_is_written_as_it_comes_and_shelved_once_it_is_over` | 80 texts of 256 KiB | 40 of 512 KiB | The smaller ones are now packed to next to nothing. The 20 MiB and the demands are the same. |
| History's oracle, `Drive::unpacked` | The intake's bytes | Those, and its records unpacked | An erased secret must not hide in a packed record. |
| Two tests of an old disk beside a damaged one, in `processes/losses.rs` | Readings of 6,000 characters | 1,000 | They damage the text where they find it on the disk, which a packed base does not show. The demands are the same. |
| Kept histories of the safety rules | | Some are renewed | Syncs fall at other times. |

A check that searches a disk's bytes for an erased text does not see into a base of 2 to 512 KiB, or a record of history of that size.
