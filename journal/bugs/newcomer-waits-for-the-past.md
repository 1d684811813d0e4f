# A newcomer to an old fleet waited minutes for its past, even beside a shipmate

- Class: promise
- State: mended
- Found by: [ten real peers](../runs-of-age.md#real-peers) with the past of `three-years.toml`
- Test: `a_newcomer_fetches_the_past_from_its_shipmate_if_that_runs` in `rigs/lab/tests/simulated/age.rs`

**How it showed.** A laptop that joined on a ship read its open documents after 4.0 minutes, and after 4.8 s in a young fleet. About 9 MB crossed one link of 352 kbit/s, and some edits between other peers waited three minutes.
Nothing was lost.

**Cause.** A peer reads nothing until it has a ledger, whose cut has [every stream](../old-streams.md). Its ticket names members ashore, and it learnt of its shipmates only from that ledger.
The simulator gave a newcomer its shipmates as contacts, and so never showed it.

**Cure.** The host [names them first](../a-newcomer-and-the-past.md). [The first peer of a site](first-at-a-site-waits-for-the-past.md) still waits.
