# An operator's own large claim lets it restore a council that lives

- Class: wrong
- State: mended
- Found by: an independent tester of the council's later fixes
- Cases: `known.py large_claim_hides_a_living_council`
- Test: `an_idle_council_is_not_restored_while_the_request_is_on_its_way` in `crates/protocol/src/council/tests/membership.rs`

**How it showed.** On real peers, a removed operator came back at 3 kbit/s with 80,000 deletes, of which a random half found nothing left. While it was `rejoining`, with three sound and idle voters in contact,
`restore-council` was accepted after about 100 s, and the fleet forked. With 20 deletes it was refused. It is older than the listening: 9b56c233 does the same.

**Cause.** By reading: the request travels in one batch with the claim, or behind it, and that takes more than 90 s to cross. An idle council has no news meanwhile, and [only news](council-restored-while-it-lived.md) puts a restoration off.

**Fix.** The council's life no longer has to be shown by the request. A leader that is asked by an operator who has read all that it has commits an empty entry, which is news.
And while a quorum is in contact, a round counts only if a majority has answered, so questions that wait behind the claim count for nothing (`council/quorum_probe.rs`).

**Cost.** An entry every 10 s until the refusal comes. Voters that stay in contact and answer nothing, as only a changed program would, put a restoration off until they are cut off.

**Tried.** With a first form of this fix the case still failed, after 990 s on an overloaded machine. Old questions, asked before the last entry, made no leader prove itself, and their answers counted.
An answer now says whether its sender has read further than the question had.

**Independent reading.** With that, the case has now held, in one run. On real peers, a restoration that was needed still went through for a removed operator beside three copies, and beside two voters whose disks took no writes.

The case held again in the run of all cases at 70f61a0e.
