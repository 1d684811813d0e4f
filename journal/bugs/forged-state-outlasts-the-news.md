# What a revoked key had planted in a ship's ledger outlasted the news, and kept the ship from acting on it

- Class: security
- State: mended
- Found by: an independent reader
- Cases: none
- Test: `nothing_that_a_revoked_key_dates_ahead_outlasts_the_news_or_goes_home_with_a_ship` in `crates/protocol/src/ledger/tests.rs`

**How it showed.** An independent reader forged the last ledger before an expulsion, for a ship that had not heard. That makes no fork. With one line of the
roster dated far ahead, the true revocation left the roster's index where it was, and a peer looks at whom it trusts only when that moves. The line would also have gone
into every update that the ship passed on. With the key planted as a voter, the ship refused the true ledger as forged, for good.

**Cause.** An update brings the parts that have changed since its reader's index, and nobody checked the dates of those parts. Only the settings came again with an expulsion.

**Fix.** An update is malformed if any part is dated after its own index. The news of an expulsion also brings the voters
(`voters_that_a_revoked_key_planted_on_a_ship_go_with_the_news`).

**Cost.** A few bytes in each update that has an expulsion.

**Tried.** A forged name, site or address stays on that ship until its peer's line next changes, and so does a forged claim. The ship passes them on to peers that have read
less than the forgery, newcomers included. On paper, each expulsion could
bring the whole roster, some tens of kilobytes to every ship, and a camp with short calls on a thin link might then never read of it. And a claim that has been acted on cannot be taken back, so it took [signed states](ledger-is-not-signed.md) to close this: one key can no longer plant anything, unless it is an operator's or the only voter's.

**Independent reading.** By reading only, for an honest ledger that is refused. Every part is dated by the entry that changes it, and an update that is not newer returns before its dates are checked. Found nothing.
