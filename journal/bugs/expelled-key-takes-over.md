# A revoked or retired key came back as an operator, through a ship that had not heard

- Class: security
- State: mended
- Found by: the audits of 0d7b917
- Cases: `revoked_key_takes_over`, `retired_key_takes_over`
- Test: `an_expelled_key_never_returns_whoever_relays_its_ledger` in `crates/protocol/src/ledger/tests.rs`

**How it showed.** A changed program added an epoch to the true ledger, in which its key returned. It showed that to a ship, and the ship
carried it home.

**Cause.** A peer believed whoever was in good standing *before* an update, and let any line of the roster change to anything.

**Fix.** Every update from a neighbour is replayed (`ledger/succession.rs`). Seals are worked out again, and now cover who is an operator.
Standings must follow from the epochs, and keys never change or repeat. No update is taken from a key that it expels, and each expulsion
sends the settings again, over any planted ticket.

Refusing alone left honest ships attached, again and again, to an honest expelled peer with the newer roster. So a peer that knows of its
expulsion offers nothing, and attaches only to those who know too.

**Cost.** A ship no longer hears of an expulsion from the expelled laptop. If that is the only peer it can still reach, it needs `join
--find-again`. The seals are new. A liar can still fork the one ship, since nothing is signed.

**Independent reading.** Forged the ledger from just before the expulsion, which [outlasted the news](forged-state-outlasts-the-news.md). Found no way, by reading, for the key or an accomplice to return.
