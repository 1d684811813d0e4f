# A peer that was damaged twice did not report the loss of a shipmate's stranded edit

- Class: promise
- State: mended
- Found by: the fuzzer, in seed 877331314, on 4b91c4b4 with changes to claims and hubs that first acted 2,000 s after the damage
- Test: none. The seed passes at 4b91c4b4 with this fix alone.

**How it showed.** `peer-2 lost … in log to damage, and reports no loss`. Peer 1 made a stranded edit, and peer 2 had it 1.5 s later, when damage took that commit. Within 23 s the author's disk was damaged twice, and peer 2's once more. So no disk had the edit.

**Cause.** The checker was wrong, and peer 2 had lost nothing. It got the edit again after the first damage, ran on through the second, was retired, and still showed the edit in its old copy half an hour later.
The checker takes a running peer's version for what it has, and a stranded change is in no version.

**Fix.** A peer owes no report of another's change that it still shows at the verdict.
