# Changed checks: paged logs, and old disks without guessing

By their author. They fall within [the reading of everything since d614c6e3](since-the-first-release.md).

| What changed | Why |
|---|---|
| The simulator no longer tears a frame, or harms one of a log's two files. Five tests of the store that did are gone. | The protocol now sees one log. `disk/log/tests.rs` tries every outcome of a cut and every harm on real files, and `failing.rs` every write that fails. |
| The tests of the birthmarks became `disk/tests/copies.rs`. | They use real `cp`, `tar` and `mv`. `chmod` after a kill, and a table that is replaced by its equal, no longer make a copy, so `a_founder_on_its_first_backup…` copies all of `data`. |
| `…handed_back_without_what_was_deleted_unanswered` crashes after one write in 16 seeds, not after one and two in 8. | A commit now ends with its second call. |
| `known_issue_an_edit_that_no_client_was_told_of_stands` is gone. | It replayed a seed, whose history changed. |
| The damage trials rename the tally back, and aim at the newest tail. Cases and stories name the new files. `damaged_birthmark` became `damaged_storage_id`. | The same harms and demands. |
| Six simulated tests, two stories and the outside check restore a council of copies. M7 allows that. | Copies now wait. The simulated tests demand the wait, and recovery after the order. |
| Six known issues became tests that pass. The fuzzer fails any two digests that differ. | Stricter. The one of a copy that acknowledges now demands the epoch, and the one of two passages the reports. |
| `two_voters_that_lose_what_they_had_cut…` settles for 15 minutes again, not 30. | As strict as at first. |
| `an_old_disk_in_contact_always_answers_for_what_has_come…` is new. | It demands at every moment what [two tests on real peers](steady.md) can only wait for, since no stall breaks a simulated contact. |
