# After a one-way outage, a parent never sends on a metered link again

- Class: hang
- State: mended
- Found by: `driftline-lab fuzz --first 189406681 --seeds 1`, which `--shrink` takes to three steps: a removal, a one-way cut and an edit
- Cases: none
- Test: `every_kept_history_passes`, with `rigs/lab/histories/metered-one-way-cut.txt`

**How it shows.** For over 90 s a metered link carries packets only towards the parent. Afterwards the child takes it for sound, and its edits arrive, but it is sent nothing:
no edits, no ledger and no message of the council. In that seed the child was one of two voters, so no checkpoint or claim was decided, and another peer stayed `rejoining`.
The checker says "lost", since the child lacks saved edits at the end. The other peers have them.

**Cause, read from the code and the shrunk trace.** Since 6189462f, the end that accepted a metered session stops probing after 90 s of a stall (`Liveness::take_urgency`). A stall ends in three ways, and all are then closed:

- A new packet is acknowledged. But a stalled session numbers only its probes.
- Any packet arrives, once. The child's packets used that up while the other way was still cut.
- A packet arrives after over 9 s of silence. An idle child's keepalive would do, but this child, a voter, seems never to be silent for so long.

The parent still acknowledges, so the child sees no reason to look for another.

**Who can meet it.** No fleet with default settings: one of the two sites must be metered, by `--metered`, a budget, a schedule or a pause. The usual thresholds are no protection, since these times are constants.

**A wrong guess.** Segments were suspected, since "long journal left in place" recurred every two minutes. That only follows from the lack of checkpoints. The shrunk history makes no segment.

**The mend** is for a stalled end that has stopped probing to answer each packet that it hears with one probe, in `Liveness::hear`. A silent site is still sent nothing.
With it, that seed and its shrunk history pass, and so do 98 of the 100 seeds from 172126811. The other two, 172126829 and 172126884, have no metered site.
Each fails with the very same trace without it, and their causes have not been sought.
