# To delete a text with many conflicts took gigabytes

- Class: crash
- State: mended
- Found by: an independent test of the core
- Cases: `deleting_a_text_with_conflicts_takes_gigabytes`
- Test: `to_delete_replace_or_restore_a_text_costs_the_same_for_each_of_its_conflicts` in `rigs/lab/tests/simulated/conflicts/costs.rs`

**How it showed.** One delete of a manual of 2 MB with 600 conflicts took the heap from 20 to 1,149 MiB. With 3,000 conflicts it stopped the peer for 13 to 17 s.

**Cause.** For each conflict, the edit copied and listed all of the deleted stretch, and read all of the document's seals to work out the sides. The restore that followed then tried each note at each sentence.

**Fix.** Many conflicts inside one stretch are *swept*: each leaves its note, and the stretch is read once. Sides are worked out from the seals around each conflict (`seals/nearby.rs`), for readers too.
Notes of one length share each checksum (`seals/searching.rs`). More than 1,024 conflicts in one delete leave [one note](../a-budget-for-seals.md) for all.

**Cost.** Text that is typed in the place of swept conflicts, and shares a word with the old, gets one mark with no wordings. It used to get one for each conflict, with up to 64 kB of each side.
