# Designs that are not in the product

Their commits are in the history, but none of their code is in the tree. Take one up with `git cherry-pick`, since a merge would bring nothing.

## Counting loads in `mirror`

840a853c to 6e9e51e6, which 6322d442 took out. Its oracle had no excuse for a second writer, and drew stray readers. It failed 5 of 1,000 fresh seeds, and 785829589 lost a line to a save that was cut short.
Its test of needless conflicts passed only with the limits widened from 5% and 15% to 15% and 20%.

| A lone writer, in 240 saves | Conflicts or overruled saves |
|---|--:|
| The editor stays open | 0 |
| With a backup running | 15 |
| With `grep` | 29 |
| Opens the file again each time | 29, or 12%, where 1018d544 has 2.3% |
| No inotify | 23 |

f860899c to d7c96994 add rotation, which held in eight set-ups of real logrotate, access lists, and a fix for that seed. But 18 fresh seeds then failed, mostly with doubled lines.
They also give an import an id, so that a save from a backup runs once. That lost an entry when two copies got the same line, probably within one tick of the clock.

## Settling by preview

3aeb2672. A choice is worked out apart from its side's quotation, or withheld, and `asides.rs` and `sequels.rs` go. 68 of 73 simulated tests pass.
In seeds 193 and 311002899 of `--crossings`, a choice still deletes a line that only one side added. Only 147 of 311 conflicts offer two choices. Its routes, command and page have never run.

## Replaying a laptop's own changes

041cd4d2, for a laptop that leaves a thief. It adds a kind of slot, so it needs a new folder format and kept folders.

## A newcomer to an old fleet

e45b8dd1 lets a large ledger wait behind the fetch of old streams. The whole suite has not run on it.
