# An old copy, and one vote sent again and again, filled the link that a voter was catching up on

- Class: promise
- State: mended
- Found by: `make test`, once seals took fewer bytes and its run had another history
- Test: `two_voters_that_lose_what_they_had_cut_go_on_and_clean_up` in `rigs/lab/tests/simulated/scenarios.rs`, for as long as it keeps that history

**How it showed.** Of two voters on links of 12 kbit/s, one had lost its disk. After a quarter of an hour in contact it was still joining. Nothing was lost.
Three of five seeds failed, and one of the five did at d8b544b4.

**Cause.** The council could decide nothing until that voter had caught up. The other took the silence for a reason to send its old copies, as plain records, and all the rest waited behind one of those.
It also answered two polls in every half minute with the same ragged vote of 6 kB, a quarter of the link. Only a voter that was itself behind held such a vote back.

**Fix.** Each row has those above it too. `two-lost-disks.toml` at 12 kbit/s, simulated:

| | Seeds that pass | Seed 1 |
|---|--:|---|
| Before | 2 of 5 | Still joining, with 299 kB of the council's messages |
| An old copy's changes go through the link's coder | 3 of 5 | Ends with markers, 234 kB |
| A ragged vote is also held back while a thin voter is being sent documents | 6 of 8 | The same, 77 kB. The old copy still takes 275 kB. |
| With a quorum in contact, an old copy waits until 90 s after a catch-up | 8 of 8 | Passes, with seven minutes to spare |

**Cost.** If such a council is silent for another reason, stranded edits can reach another site up to a quarter of an hour later, while that link is behind. An old copy still goes whole, and cannot be called back.
