# A peer became `confirmed` while an old copy hid edits that it held

- Class: wrong
- State: mended
- Found by: the fuzzer, seed 1737277057 at 10387992
- Cases: a peer starts beside a shipmate that shows stranded edits, and takes that old copy; the shipmate is then removed
- Test: `rigs/lab/histories/confirmed-beside-an-old-copy.txt`, played by `every_kept_history_passes`

**Cause.** A peer is confirmed in two steps: first but for the documents that others withhold, and then in each of those, once nobody withholds it. Only the first step asked whether the peer itself hides edits. Between the two it had merged its shipmate's old copy.

**Fix.** Both steps ask, by `hides_edits` in `peer/readiness.rs`.

**Cost.** Those documents stay unconfirmed until the peer's own old copies have gone, as `docs/api.md` says.
