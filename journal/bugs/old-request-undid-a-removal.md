# A ship's old request to return undid a later removal, while the ship was switched off

- Class: promise
- State: mended
- Found by: a tester of the core
- Cases: none
- Test: `a_request_to_return_that_was_held_up_undoes_no_later_removal` in `crates/protocol/src/ledger/tests.rs`

**How it showed.** A removed ship asked a hut that had no council in reach, came home through the shore, and was laid up and removed again. When the hut's link came back, the ship was a member, and held up cleanup.

**Cause.** The hut kept the request for as long as its stalled link to the ship lasted, and a request did not say which removal it answered.

**Fix.** It names the newest epoch that the ship had read, and does nothing about a later removal. A ship that is still in contact reads of that, and asks again.

**Cost.** A byte or two in the request and the motion.
