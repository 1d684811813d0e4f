# The council held six seats, and three sites of five decided nothing

- Class: hang
- State: mended
- Found by: an audit of d614c6e3, on real peers
- Cases: none
- Test: `a_council_never_has_six_seats_and_so_outlives_two_sites_as_a_ship_takes_its_seat_back` in `rigs/lab/tests/simulated/council.rs`

**How it showed.** A ship got its seat back before its stand-in had left. Its site and the stand-in's then went dark, and the three voters that were left were no majority of six.

**Cause.** A swap added a voter first. The newcomer's fence then deposed the leader, and a new leader waits before it drops anyone.

**Fix.** [A full council gives up a seat first](../council-stalls.md#six-seats).
