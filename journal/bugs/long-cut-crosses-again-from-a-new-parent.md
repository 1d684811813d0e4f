# A long cut crosses again from each new parent

- Class: promise
- State: mended
- Found by: `a_cut_that_outlasts_a_contact_crosses_once`, when real keys gave it another history
- Cases: none
- Test: `a_long_cut_does_not_cross_again_from_a_new_parent` in `rigs/lab/tests/simulated/transfers.rs`

**How it showed.** A ship on 2 kbit/s had fetched a cut of 15 KB over several contacts. Its next call went to another peer at the same site, and it needed as many again.

**Cause.** A cut was coded against [a log of cuts that both ends keep](transfers-begin-again.md), one for each neighbour. The new parent has only the newest and the stable cut, and the ship has neither.
No progress is lost: each parent's log goes on where it was, so the ship pays once for each parent.

**Fix.** The logs are gone. The two ends [compare their cuts by ranges of streams](../old-streams.md), and what has come is kept for any neighbour.
