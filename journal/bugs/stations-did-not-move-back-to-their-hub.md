# A fleet that had left a slow hub stayed beneath a thin station

- Class: promise
- State: mended
- Found by: a run of 16 real peers that all return at once
- Cases: none
- Test: `stations_move_back_to_their_only_hub_soon_after_it_has_recovered` in `crates/protocol/tests/network/slow_peers.rs`

**How it showed.** A hub stalled for up to 47 s. The stations left it for one of their own, and all traffic stayed at that one's 352 kbit/s to the end of the run.

**Cause.** By reading, and by the test. A gateway moved back only to a hub whose lag was over. A lag is remembered so that a rare stall is not taken for a failure: one of 32 s takes some 45 minutes to end.

**Fix.** A peer says that it has recovered once it has had no turn of 2 s for half a minute and twice its longest. Stations then move back to a hub, and stay. Timeouts still allow for the whole lag.
The half minute doubles with each relapse, so a hub that is slow only while it has children is tried ever more rarely.

**Not chosen.** To forget a lag sooner would bring back the moves among slow peers that it ended. Never to leave a hub for a station would tie the fleet to a hub that stays slow.

**Cost.** A byte in each offer. A station that is in the middle of a transfer still finishes it first.
