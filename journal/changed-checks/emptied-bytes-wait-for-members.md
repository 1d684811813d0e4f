# Changed checks: an emptied attachment's bytes wait for every member

| Before | Now | Verdict |
|---|---|---|
| `bytes_go_only_when_an_operator_empties_the_trash_and_a_new_link_brings_them_back` stopped a member, emptied the trash, and expected the bytes to go. | It removes that member first. `bytes_stay_while_a_member_that_is_away_could_restore_them` has the other case. | The old expectation was [the bug](../deleting-attachments.md). |
| `only_an_operators_emptying_deletes_bytes` expected that once the tables had crossed. | It expects the bytes to stay then, and to go once that is stable. | Stricter. |
| The oracle let a listed file have no copy if any entry with its bytes had been emptied, and let a peer with some folders keep emptied bytes. | Only a restore by a removed peer excuses a missing copy, and every peer must free its disk. | Stricter. |
| At rest, an author had to know of a delivery if all peers of other sites had the blob. | Every holder must. If the blob has been emptied before, those peers must also list it. | Wider in who is checked. A peer that does not list such a blob may be about to delete it, and must not count. |
| Nothing checked what is called safe. | That check leaves out a blob of which the story has spoiled a copy, since no peer can know of rot elsewhere. | New. At first that also excused a missing copy, which a second reader found too wide. It no longer does. |
| `a_full_disk_lets_a_file_be_deleted_and_not_added` filled the disk until an append of 100 kB was refused. | It leaves 6 MiB free. | The same assertions. At the very edge of the reserve the peer frees enough by itself to take a file again, so the disk was not always full. |
