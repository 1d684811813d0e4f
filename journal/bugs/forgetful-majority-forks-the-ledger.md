# The ledger forks if a majority of the voters forgets an entry

- Class: wrong
- State: cannot be mended
- Found by: [the work on old disks](old-disks-decided.md)
- Cases: none
- Test: `a_restoration_that_misses_a_newcomer_forks_in_plain_sight_and_each_side_keeps_its_edits` and `the_only_voter_forks_in_plain_sight_after_a_standstill`, which demand that the fork is named

**How it shows.** A council that is restored from copies forks from a newcomer that no disk in reach has heard of. So does one in which two voters of a majority lose the same entry while its holders are away, or whose only voter is reverted with its memory. That breaks M5.

**Why no program can prevent it.** The disks in reach are just as they would be had the entry never been made, and in that case they must decide without the absent peers.
Both sides name the fork, and [an operator can bring one side's edits home](forks-were-never-healed.md).
