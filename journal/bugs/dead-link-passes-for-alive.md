# A dead link passed for alive for minutes, and old text for fresh

- Class: wrong
- State: mended
- Found by: the audits of 0d7b917
- Cases: `modem_that_held_packets_makes_a_dead_link_pass_for_alive`, `naps_make_a_dead_link_pass_for_alive`
- Test: `a_silent_link_is_stalled_within_a_fixed_time_whatever_its_round_trip_and_lag` in `crates/protocol/src/network/session/liveness.rs`

**How it showed.** After a modem had held packets through an outage, or a laptop had napped nine times, the next outage went unnoticed for over four minutes.
In fuzz seed 1521941640 of 0d7b917 it was sixteen, and status gave no reason for the edits that waited.

**Cause.** A stall was declared after twice the longest round trip and twice both lags, with no ceiling. A heap of late answers compounded the
round trip, since its cap was for each sample. Each nap counted as a slow turn, and doubled the lag.

**Fix.** A link that has acknowledged nothing for two minutes is stalled, whatever the estimates say. Of answers that come far closer together than their packets
left, only the first is a sample (`a_heap_of_late_answers_does_not_inflate_the_round_trip`). A gap that counts as a sleep is no slow turn (`naps_do_not_pass_for_slowness`).
A link that works only one way is resumed on trust once, so there the bound applies twice.

A first try let the round trip grow no faster than time passes. That learnt a steep failover too slowly, and failed `typing_overtakes_bulk_that_had_set_out_before_a_failover`.

**Cost.** A peer whose turns take over two minutes now counts as out of contact between them.

**Independent reading.** Read for a working link that stalls, with no finding: each new acknowledgement starts the two minutes again.
