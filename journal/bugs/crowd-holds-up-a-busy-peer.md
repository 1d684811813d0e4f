# Silent connections held up a new client of a busy peer

- Class: promise
- State: mended
- Found by: an independent tester of the core, on real peers
- Cases: `crowd_holds_up_a_busy_peer`
- Test: `the_owner_does_not_wait_a_turn_for_each_stranger_in_the_queue` in `crates/daemon/src/http/server.rs`

**How it showed.** On a slow disk, three runs of `driftline-promises` broke `crowd-shuts-nobody-out` (X3): a new client had no answer in 8 s. It took more silent connections than a peer keeps, and someone typing.

**Cause.** The server gave way after each stranger that it evicted. It shares its thread with the engine, so each of up to 128 connections ahead of the owner's could cost a commit.

**Fix.** It gives way once it has evicted an eighth of the strangers. So a newcomer still has about eight turns to show its token, and with few strangers nothing changes.

**Cost.** Up to 64 evicted sockets stay open until the next turn.

**Independent reading.** The case holds on a loaded machine. By the code, a peer has at most 576 such sockets open, and a connection that has shown its token is still never evicted. Nothing was found. An endless flood was not tried.
