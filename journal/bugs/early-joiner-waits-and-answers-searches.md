# An early joiner was admitted late, and answered searches while it was `joining`

- Class: hang
- State: open
- Found by: the check from outside, seed 419581733, at 3bc69b57
- Test: none

**How it showed.** As `F1/comes-back` and `F3/catches-up-first`. The newcomer had the ledger after two real seconds, but became a member only after 106, which is 35 minutes on its clock. Meanwhile it answered searches.

**Cause.** Not traced. Partitions and other mishaps struck while it waited, on a machine with a load of up to 125.
By reading the code, a peer that is not in the roster answers searches only as a guest, so its operator must have had no quorum when it invited. M12 lets a guest read, so [the check of its searches was wrong](../changed-checks/searches-of-a-guest.md).

**Again at 5d386a62,** seed 618203951, as `F1/comes-back` alone. It was a member 52 real seconds after the partition ended, but was not in good standing after 90. The fleet made no checkpoint from second 12 to second 257,
while voters were killed or had failing disks, on a machine with a load of about 150. Then all came to rest. Whether the council could have gone on sooner is not known.
