# An old disk was confirmed by a peer just as stale, and answered before it had caught up

- Class: wrong
- State: partly mended
- Found by: the check from outside
- Cases: none
- Test: `a_copy_at_sea_cannot_tell_whether_it_is_old_and_vouches_for_nothing`, `known_issue_a_copy_among_stale_shipmates_gives_its_old_text_after_four_minutes`, `an_old_disk_and_a_stale_shipmate_do_not_confirm_each_other` and `a_disk_that_is_rolled_back_without_a_trace_is_not_confirmed_by_a_stale_shipmate_that_runs` in `rigs/lab/tests/simulated/old_disks.rs`

**How it showed.** In the stories `old_disk`, `lost_cut` and `lone_voter_copy`. A restored laptop and a shipmate that had been off confirmed each other, and so did
three restored voters. With members in contact, a restored disk served its old text.

**Cause.** Any neighbour with nothing to send confirmed a peer. Reads waited only once the peer's own row had come back, and then only while a feed ran.

**Fix.** Each neighbour says what it can vouch for (`replication/witness.rs`, `peer/readiness.rs`). Confirmation begins with half of the voters on disks that
are no copies, or with every member, and spreads from there. A copy remembers that it is one until it is confirmed, and holds back reads while anyone is in contact,
or was in the last half minute: without that, `old_disk` 579007050 and 579007052 got an old answer as the tree was formed anew.
Its four minutes begin again with each member that it meets. Before, copies of the voters that had waited them out went on answering for half a minute after a ship had come with everything
(`backups_of_three_days` 767530332; `copies_that_have_given_up_waiting_hold_back_again_when_another_member_comes`). In three more runs, every old answer came before the ship did.

**Cost.** A crew that has all restarted at sea stays `confirmed: false` until its link is back, and so does a restored laptop there. If no confirmed peer is in contact, but
others are, a restored laptop answers reads with 503 for four minutes after it first meets each. Edits and the page do not wait. The formats of the disk and the wire change.

**Tried.** Three parts of the promise cannot be kept.

- *An old disk in contact never gives an old answer.* With only a stale shipmate in reach for weeks, it either answers or breaks the promise that reading needs no link. It waits
  four minutes, and then answers unconfirmed. So F2 and S6 cannot both be kept, and `backups_of_three_days`, whose ship stays away for longer, breaks F2 in every run.
- *A confirmed text has all that this peer and another had shown.* In `lost_cut` three disks are lost together, with text that only those three had. Nobody can bring it
  back, and they must be confirmed in the end. So 7 of 12 runs still break it. In the three that were traced, no surviving peer had shown any of what
  the confirmed texts lacked.
- A disk that is rolled back beneath the file system is, byte for byte, a restart. A running neighbour that is just as stale confirms it, until a newer ledger comes.
  `known_issue_a_disk_that_is_rolled_back_without_a_trace_is_confirmed_by_a_stale_shipmate_that_runs` shows it.

**Independent reading.** In 37 runs of `lost_cut` no old answer came while in contact, the seeds that had given one included. Those earlier runs, as far as their logs were found, came before
the half minute was added, and left no record to trace. 16 of the 37 had a confirmed text without what it had shown. By the code, a socket still gets an old disk's text at once, as unconfirmed.

**The cure.** After any start, a neighbour's word [counts only with half of the voters in contact](../old-disks-without-guessing.md). That ends the third case above. In the other two the newer text is on no disk in reach, and no program can mend that.

**What is left, and its proof.** [A council of copies now waits](council-of-copies-answered-with-old-text.md). A restored laptop among unconfirmed shipmates, or an only voter's copy, still answers with old text after four minutes, against F2.
Take two histories. In both, a laptop is put back from one backup, on a ship whose link stays down. In the first nobody has typed since the backup, and in the second the shore has.
Every disk, packet and clock aboard is the same, so any program gives the same answers in both. If it ever lets the crew read in the first, as S6 demands, it gives old text in the second.
Its only choices are how long to wait, and what to claim. It claims neither `confirmed` nor `fresh`, so the answer is as true as that of any ship out of contact. The first test above runs both histories. The proof is model-labelled.

A second reader has accepted that proof. It found [two cases that it does not cover](../changed-checks/since-1018d544-second-reading.md).

**Sockets** get an old disk's text at once, marked as neither `confirmed` nor `fresh`. That is not mended.
06ee9291 and 11063c55 made a watch wait as a read does, and were taken back. The page needs a text to write in, so its user could not write for the rest of an outage.
`two_voters_that_lose_what_they_had_cut` then turned away 6,400 edits where it had 1,140, and allows 3,000. It also broke the promise that sockets never wait.
A cure must let the page write without presenting the text as an answer, such as a wait of a few seconds while newer text is arriving.

**A confirmed text that lacks what was once shown, and its proof.** Let the peer be confirmed without a word that it showed before its disk was lost or put back. Where is that word now?

| The word is | Then |
|---|---|
| On a disk in contact | It must be fetched first. That is a fault, and the judge's `confirmed-without-what-it-had` fails it. |
| On no disk | Take a second history, in which the word was never typed, and the same disks are lost or put back to the same backups. |
| Only on disks that are out of contact | Take a second history, in which it was never typed, and the same members are silent. |

In the last two rows, no peer in contact has had the word. If none has had a cut or a version with its id either, all their disks, packets and clocks can be the same in both histories, so any program answers alike.
In the second history nothing is missing, and the peer must be confirmed in the end: by F1 in the second row, and by S6 in the third, since only cleanup may wait for a silent member. So it is confirmed in the first too.
If one of them does know the id from a cut, the peer is behind, and is not confirmed until the word has come or has been written off, which is announced.

The judge excuses only the second row, character by character (`is_destroyed`). Sixteen fresh runs of `lost_cut` had no other breach. This proof is model-labelled, and has had no second reader.
