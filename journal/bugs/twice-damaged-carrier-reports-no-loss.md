# A peer that was damaged twice did not report the loss of a shipmate's stranded edit

- Class: promise
- State: open
- Found by: the fuzzer, in seed 877331314, on 4b91c4b4 with changes to claims and hubs that first acted 2,000 s after the damage
- Test: none

**How it showed.** `peer-2 lost … in log to damage, and reports no loss`. Peer 1 made a stranded edit, and peer 2 had it 1.5 s later, when damage took that commit. Within 23 s the author's disk was damaged twice, and peer 2's once more. So no disk had the edit.

**Cause.** Not traced. The checker did not fault the author's own report. It is not known whether the second damage took peer 2's record of the first, or the checker asks too much of a carrier.
