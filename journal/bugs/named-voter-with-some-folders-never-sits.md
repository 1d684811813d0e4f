# A peer with some folders can be named a voter, and never takes the seat

- Class: wrong
- State: mended
- Found by: following the guides by hand, with real peers
- Test: `commands_say_when_a_peer_lacks_folders_for_what_they_do` in `crates/daemon/tests/processes/folders.rs`

**How it showed.** `cy` has joined with `--folders`. `driftline voters ada cy` answers "Agreed". From then on `driftline voters` says
"Still to take a seat, once in contact and caught up: cy", though it is both; it was watched for 75 seconds. Another member stands in, whom the operator did not name.
That could be the ship that the command was meant to keep off the council. A reader is refused with a reason.

**Cause.** For `Motion::SetVoters`, `ledger/permission.rs` asks only `may_sit`. `candidates`, in `ledger/voters.rs`, also asks `holds_all`.

**Fix.** `voters` refuses such a name.
