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

**Independent reading.** Read for a peer that could not return: each change to its roster makes it ask anew, and a sponsor passes that on once the old request is decided. On real peers a ship that was put back to
its first removal returned from its second. A crew was removed 24 times among cuts and kills of ship, sponsor and voter, and was home after each of 8 rounds. Nothing was found.
