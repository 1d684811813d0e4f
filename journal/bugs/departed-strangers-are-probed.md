# Strangers that had left were probed for most of an hour, and that stopped the edits of a site

- Class: security
- State: mended
- Found by: the audits of 0d7b917
- Cases: `strangers_that_have_left_stop_the_edits`, `strangers_that_have_left_are_sent_megabytes`
- Test: `strangers_that_have_left_are_sent_next_to_nothing_and_lose_their_links` in `crates/protocol/tests/network/guests.rs`

**How it showed.** 32 keys sent 111 kB and left. A station then sent them 6 MB in two minutes, and its own edit did not leave.

**Cause.** The link of a guest was probed as a member's is, ahead of all data, and never ended. A revoked key could likewise have the whole
ledger sent for each greeting.

**Fix.** The session of an untrusted key has a credit (`network/session/credit.rs`), which only its own packets fill. All that it is sent
waits its turn on the uplink. Its link ends after five minutes of silence, also if it was a member's once.

**Cost.** A ledger reaches a retired or revoked laptop more slowly: 100 kB took 61 s, simulated at 700 ms and 10% loss. A newcomer that is
cut off for five minutes asks again.

**Independent reading.** By reading only. A newcomer trusts its host and dials, so its own probes refill the credit after any loss, and it is trusted before it is sent a ledger. Found nothing.
