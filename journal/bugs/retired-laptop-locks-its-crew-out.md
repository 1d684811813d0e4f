# A retired laptop keeps its removed shipmates from returning

- Class: hang
- State: mended
- Found by: the audits of 0d7b917
- Cases: `retired_laptop_locks_its_crew_out`
- Test: `a_laptop_that_is_retired_in_mid_return_does_not_keep_its_shipmate_out` in `rigs/lab/tests/simulated/retiring.rs`

**How it showed.** It was retired while it fetched a base, and stayed on. After 20 minutes its shipmate was still removed.

**Cause.** A site's removed peers take turns at a host, and a turn lasts while its link is in a transfer. That feed keeps a base which will never be sent.

**Fix.** A peer leaves its parent when it reads of its own expulsion (`network/upkeep.rs`), which ends the link, its feed and its turn. That came with [another fix](expelled-key-takes-over.md), and the test fails without it. A changed program could still keep the link.

**Cost.** None.

**Reopened.** The fix relies on the retired laptop to leave. With a changed program it keeps its link, and so its crew's turn, against X3. That is known only from reading.
The host now ends a turn itself, once it no longer trusts that key (`Turn::lasts`). No changed program has been run against that.
