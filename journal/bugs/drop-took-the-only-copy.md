# A camp dropped the only copy of a folder beside a restored base

- Class: lost
- State: mended
- Found by: an independent test of folders
- Test: `a_camp_keeps_a_folder_until_a_base_that_has_lost_its_disk_has_it_again` and `random_drops_beside_old_and_empty_disks_lose_nothing` in `rigs/lab/tests/simulated/dropping.rs`

**How it showed.** The only base was put back from a backup, and was fetching a folder from a camp. The camp dropped it in mid-transfer.

**Cause.** A drop went by the voters' rows, which say only what their disks once held.

**Fix.** It also needs the present word of a confirmed peer that holds every folder (`peer/safekeeping.rs`, the rule `LeaveOnWord`), and waits while a neighbour is owed one of the documents.

**Cost.** No folder leaves the disk while no such peer is in contact. A disk that is lost just after it has answered is still believed.
