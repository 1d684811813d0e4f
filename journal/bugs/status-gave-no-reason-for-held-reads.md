# Status gave no reason for refusing reads after a move

- Class: promise
- State: mended
- Found by: an independent tester of the operator's tools
- Cases: none
- Test: `a_peer_whose_fleet_was_moved_says_why_it_holds_back_reads` in `crates/daemon/tests/processes/chores.rs`

**How it showed.** After a whole fleet was moved, an operator's peer that was no voter refused reads, and its status did not say why.

**Cause.** Only a voter names what the council waits for, and nothing spoke of reads.

**Fix.** Status has `reads_wait`, and the command says why and for how long.

**Cost.** None.

**Independent reading.** A real newcomer and an emptied disk, each catching up over 64 kbit/s, never said that their data was a copy. Nothing was found.
