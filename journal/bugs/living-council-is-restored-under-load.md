# On a starved machine, a council that was alive was restored

- Class: wrong
- State: mended
- Found by: the check from outside, seed 923911695 with folders, at 799f2bb8. Seed 647466721 did the same at b400a554.
- Test: `an_operator_that_is_removed_from_a_slow_fleet_waits_for_its_admission` and `voters_whose_disks_are_so_slow_that_their_links_fail_are_not_given_up` in `rigs/lab/tests/simulated/proof.rs`

**How it showed.** As `M3/removal-explicit`, and it breaks M7. With the fleet at rest, an operator gave a needless `restore-council`, which must be refused. It was carried out.
All nine peers logged the new epoch within 35 ms, so nothing forked, and no edit was lost.

Seed 3 of `make promises-short` broke the same check at d24509e6, and at 1018d544 in one run of four at a load of 100 to 280 on 32 cores. That run was traced, and both the check and the product were wrong.

**The check.** Two operators had each asked to remove the other's side, at 25 s. Neither request was answered, and such an order outlasts its request. The check took the fleet to be at rest at 87 s.
The orders were carried out at 100 s and at 138 s, probably so late because [each new leader waited three times its lag](a-voters-removal-waited-for-old-lag.md).
The second came within the check's last steps, and any new epoch there fails it. The fleet is now at rest only once [no order is undecided](../changed-checks/since-1018d544-rest-and-orders.md).

**The product.** That second order removed the very peer that was to ask for the needless restoration. A removed peer can ask no voter, so its only sign of life is its own admission.
It waited a flat 90 s for that, in a fleet whose own waits had grown with its lag, and then restored the council. Each round of a removed peer now lasts three times the lag longer, as the leader's waits do.

**Cost.** Among the slowest peers, a removed operator can listen for an hour. With no lag, or with nobody in reach and none of its own, nothing changes.

**Tried.** In 168 simulated fleets, a member asked again and again for a needless restoration, under sudden delays, pauses or slow syncs of 3 to 44 s. Within 15 minutes only syncs of 22 s or more on every disk got one, in 11 fleets.
In the two that we read, the voters kept dropping out of the operator's contact. We guessed that late answers to early questions were counting as rounds, and numbered the questions. Nine of the 11 were restored all the same, so that is not kept.

**Traced again.** We drew 216 simulated fleets of three to nine peers, with syncs of 3 to 70 s on every disk, on the voters', or on all but the operator's. **108 were restored.** There were three causes.

- Only a removed peer's rounds grew with the lag. A member's silence counted in rounds of 10 s as soon as it had no quorum in contact.
- A lag counted only for links that work, and those are the first thing that a starved fleet loses. A peer with none forgot even its own.
- A peer that waits for its disk sends nothing, and two or three syncs in a row can take over 90 s.

**Mended.** A peer now remembers the most that anyone has lately been late (`network/slowness.rs`), also by answers that came too late to be of use. Every round is three times that much longer. That left 16 of the 108.
And a peer whose packets have waited 2 s for its disk tells its neighbours and its callers so, in a packet that promises nothing. **None of the 216 is restored now.**

**Cost.** If the voters are really lost just after they were slow, the restoration waits up to nine minutes longer. While most voters' disks hang it takes an hour, unless those peers are stopped.

**What no peer can tell.** Voters that send nothing at all for 90 s, with no sign of slowness before, look the same as lost ones. So do voters behind a link that is down. The manual says so.
