# An edit is `exact` though it followed a shipmate's edit that moved without a claim

- Class: wrong
- State: mended
- Found by: an independent test of [a fix for needless moves](move-spread-through-an-edit-of-several-patches.md), with random scripts in the simulator
- Cases: none
- Test: `an_edit_that_follows_an_unclaimed_move_is_moved` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** A crew has heard of its removal. One laptop types on text that the shore deletes, and its mate types on from that while the two are apart. The first comes home, and is told `moved`.
The mate's edit goes along, and is `exact`. No text is lost, and it still stands right after the words that it continued.

**Cause.** An edit that is stranded from birth needs no claim, so `Claims::make` leaves it out of `moved`. And an author takes only a claim's word that another's edit has moved.
A carrier claims again for an unforeseen move only if it holds the follower.

**What was tried.** Claims were left alone, since the last fix that changed what they list gave a false `exact`. Instead `report_restored` was made to judge another's stranded change that no claim lists by its anchor,
and to count its followers as moved if that is gone. That mends the script. It would miss a change that moved by passing other text.
It is not in, because it gave a needless `moved` in two of 2,000 plain seeds from 351360835: 351360952 and 351362231, which pass without it and were not traced. `unchecked` in its place was not tried.

**The cure.** An outcome now [comes from the receipt](../reports-from-receipts.md), which has the footing of the edit's passage. No move is traced through another edit.
