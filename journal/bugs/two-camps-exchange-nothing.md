# Two sites that hold only some folders exchange nothing without a full peer

- Class: promise
- State: open
- Found by: a reading of the manual against the promises
- Cases: none
- Test: `known_issue_two_camps_exchange_their_folder_with_no_full_peer` in `rigs/lab/tests/simulated/camps.rs`, which is expected to fail

**Cause.** No member joins a partial peer at another site, since that parent would have to fetch its child's folders over the satellite.

**Left to try.** A link of last resort that carries only the folders that both hold, as a removed crew's does. Nothing has been tried.
