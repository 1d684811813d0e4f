# A machine that was reverted with its memory used ids twice

- Class: lost
- State: mended
- Found by: the audits of 0d7b917
- Cases: `snapshot_with_memory`
- Test: `a_revert_that_leaves_no_sign_keeps_both_texts`, `a_link_alone_can_prove_a_revert`, `a_neighbours_sample_proves_a_revert`, `a_reverted_peer_that_had_only_listened_gets_its_link_back` and `after_a_revert_that_nothing_proves_the_odd_peer_takes_the_others_text_and_puts_its_own_line_back` in `crates/protocol/src/peer/tests/reverts.rs`

**How it showed.** After a revert, "Valve SHUT" was saved under the ids that "Valve OPEN" had. It vanished, or the texts differed for good. With that prevented, the case
still failed 2 runs of 41: the reverted peer said that all were in contact, and nothing passed either way.

**Cause.** The next id was in memory, and so was the generator of new streams. So was each link's session. An acknowledgement of what had never been sent was ignored, as was one that took back what had been acknowledged, and
yet each counted as a sign of life, so such a link stayed up and useless.

**Fix.** New streams are drawn from the system, and a standstill, a sleep or a jump of a clock ends the old ones. The hardware clock has not been tried on a virtual machine.
With no such sign, [the fleet proves the revert](../../docs/protocol.md#a-revert-with-memory): the link ends, the peer's newest edits are stranded under new ids, and those that
the fleet does not have alike are issued again (`recovery/revert.rs`). A peer that starts afresh after a jump hands its streams on, since it may have written before the clock was put right.
The case then held in 60 runs of 60.
A neighbour also keeps hashes of the last 32 changes that it had from their author, and greets the author with those that are not stable (`documents/samples.rs`). One that differs is proof, however little the first life wrote.

**Cost.** One more stream for each sleep or standstill after which the peer writes. One call for randomness in each turn that has requests, and one reading of the hardware clock a second.
One hash for each change at its author and at each of its neighbours, and up to 150 bytes in a greeting.
After a revert, its newest edits wait for a claim. What no cut had at the snapshot [can stand twice](two-lives-lost-the-keystrokes-they-shared.md), also if the peer crashes during the comparison.

**Tried.** Nothing proves the revert if all of these hold: the first life acknowledged no checkpoint, it wrote no more than the second, no old link shows it, and no sample comes before a cut has those ids.
None does if the neighbour has restarted since or is not met again, or if the old link goes on as if nothing had happened.
Nor if the second life's edit has reached a shipmate or a cut first. Ids cannot show it then, since an edit that arrived unacknowledged looks the same. It would take a hash of the contents in every version
and cut, which a base cannot give once its markers are gone. Or each edit would need fresh random ids, and then versions, which have a range for each stream, would grow with every keystroke. So the manual says to leave memory out of snapshots.

**Independent reading.** The comparison [lost text](two-lives-lost-the-keystrokes-they-shared.md), which is mended. No sound peer was taken for reverted in 5,300 fresh fuzz seeds, which now demand that, and none
took back an acknowledgement. Two fleets of real peers saved 19,642 appends through 102 steps of their wall clocks and 71 standstills: each stood once, with no report. No machine was really suspended.
A kill after the proof lost nothing, twice on real peers and at 40 moments in `a_crash_at_any_step_after_a_revert_loses_no_text`.

**A later reading.** The samples took no sound peer for reverted, in 176 random faults on real peers that were typing. A process that was put back after one append kept both texts, as it did before the samples.

**The cure.** We were wrong that a hash needs the markers: the live text and its ids will do. Neighbours [compare those](../old-disks-without-guessing.md). The ids can still be used twice, but the odd peer then takes the others' text, and gets its own as a loss.

**Its lines go back.** A loss report is not the document. So the odd peer now types again each line with a character that the other copy is sure never to have had (`repair/differing.rs`).
Whole lines, since nothing shows where the lives parted, and "50" beside "55" would read "5055". The rest of such a line then stands twice.
A character that the other copy merely lacks stays in the report: the other life may have deleted it, or may have used its id for something else, and after cleanup both leave the same copy.
