# A lone voter waited for a restoration that it did not need

- Class: hang
- State: mended
- Found by: the fuzzer (seed 8077709), and an independent tester of the council's fixes
- Cases: none
- Test: `a_voter_that_was_put_back_unnoticed_is_named_in_the_roster_before_it_is_left_alone` and `a_moved_lone_voter_that_is_emptied_may_restart_while_it_waits_for_a_member` in `rigs/lab/tests/simulated/lost_council.rs`

**How it showed.** A voter was put back from a copy, and seconds later the others were removed. On real peers, a lone voter that had once been moved was emptied, and restarted while it waited for a member.
Each asked for `restore-council`, since [only the named folder goes on alone](copy-of-a-voter-went-on-alone.md).

**Cause.** The leader went by the folder that the voter had spoken from before it was put back. And after a restart, an emptied folder that the roster did not name yet passed for a copy.

**Fix.** The leader first has that voter acknowledge an entry. A folder remembers that it began empty, until it is named.

**Cost.** One more entry before the council shrinks to a voter that does not lead, and a byte on the disk.

**Independent reading.** On real peers, a moved lone voter was emptied, and for minutes met only a peer that had been cut off before the move. It went on with no restoration once the rest were back,
both when the council had shrunk to it since and when it had been alone before. One run of each. The leader's extra entry was only read.
