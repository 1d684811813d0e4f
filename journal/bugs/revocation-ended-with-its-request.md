# An accepted revocation was dropped in silence when its request ended

- Class: security
- State: mended
- Found by: an independent test of the page
- Cases: none
- Test: `an_accepted_revocation_outlasts_its_request_and_a_restart` in `crates/daemon/tests/processes/orders.rs`

**How it showed.** With the council out of reach, the page said that a revocation could not be cancelled. Its tab was closed, the council came back, and the laptop went on writing.

**Cause.** The motion lived in the HTTP handler, and the engine retracts one that nobody waits for.

**Fix.** An order to remove, retire or revoke is synced to `orders.json`, and a task of its own asks until the council decides, also after a restart. Status warns of it
until then, and of a refusal that no request was there to hear. Names are still held against the council's roster first. The API still answers 504 `undecided`.

**Cost.** Two synced writes for each order. One that has timed out now takes effect later, also under a restored council, and cannot be cancelled.

**Tried.** Keeping the motion in the protocol's store was rejected on paper: an order by name is no motion until the council has answered once.
Voters, the policy and restorations are not kept. A late one could overrule a newer choice, and their timeouts promise nothing.
