# Under a flood of edits, their author's memory kept growing

- Class: hang
- State: mended
- Found by: an independent test of overload
- Cases: none
- Test: `a_flood_of_scattered_edits_leaves_one_copy_of_their_deletes` in `rigs/lab/tests/simulated/conflicts/costs.rs`

**How it showed.** One socket sent small scattered edits to four texts of 4.8 kB, as fast as they were read, with all in contact. After 315 s the author's heap had 693 MiB, and another client waited 18 s.
Its neighbours stayed under 60 MiB. 0.10.0 had 333 MiB after 280 s, having saved half as many edits.

**Cause.** A pending seal keeps a *trace* of what its edits have deleted, to know a rival that had not seen them. When a passage was divided, each part got a copy, and parts that met joined theirs.
A trace forgets what a checkpoint has, but its neighbours then handed that back. So every seal of the text came to hold every delete.

**Fix.** A long trace that is about to be copied goes to one pool for its document (`seals/crossing.rs`). Each part answers for all of the pool, so no proof of a crossing is lost.

| The author's heap, simulated, at 200 edits a second | Before | After |
|---|--:|--:|
| `scenarios/flood.toml` | 8.8 MiB | 3.8 |
| The same with twice the text, for twice as long | 21.8 | 4.0 |

The tester's own script was not kept, so the 693 MiB were not repeated. Giving each part only the deletes within it would need their markers, which a view sheds under just this load.
