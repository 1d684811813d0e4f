# An old disk was confirmed by a peer just as stale, and answered before it had caught up

- Class: wrong
- State: partly mended
- Found by: the check from outside
- Cases: none
- Test: `a_copy_at_sea_cannot_tell_whether_it_is_old_and_vouches_for_nothing`, `known_issue_a_copy_among_stale_shipmates_gives_its_old_text_after_four_minutes`, `a_copy_gives_a_watcher_its_old_text_no_sooner_than_a_reader_and_an_editor_at_once`, `a_copy_waits_for_what_it_had_shown_from_a_member_that_is_no_voter`, `a_copy_waits_for_a_distant_members_backlog_however_long_that_takes`, `an_old_disk_and_a_stale_shipmate_do_not_confirm_each_other` and `a_disk_that_is_rolled_back_without_a_trace_is_not_confirmed_by_a_stale_shipmate_that_runs` in `rigs/lab/tests/simulated/old_disks.rs`

**How it showed.** In the stories `old_disk`, `lost_cut` and `lone_voter_copy`. A restored laptop and a shipmate that had been off confirmed each other, and so did
three restored voters. With members in contact, a restored disk served its old text.

**Cause.** Any neighbour with nothing to send confirmed a peer. Reads waited only once the peer's own row had come back, and then only while a feed ran.

**Fix.** Each neighbour says what it can vouch for (`replication/witness.rs`, `peer/readiness.rs`). Confirmation begins with half of the voters on disks that
are no copies, or with every member, and spreads from there. A copy remembers that it is one until it is confirmed, and holds back reads while anyone is in contact,
or was in the last half minute: without that, `old_disk` 579007050 and 579007052 got an old answer as the tree was formed anew.
Its four minutes begin again with each member that it meets. Before, copies of the voters that had waited them out went on answering for half a minute after a ship had come with everything
(`backups_of_three_days` 767530332; `copies_that_have_given_up_waiting_hold_back_again_when_another_member_comes`). In three more runs, every old answer came before the ship did.

**Cost.** A crew that has all restarted at sea stays `confirmed: false` until its link is back, and so does a restored laptop there. If no confirmed peer is in contact, but
others are, a restored laptop answers reads with 503 for four minutes after it first meets each. Edits do not wait. The formats of the disk and the wire change.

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

**Sockets** got an old disk's text at once. That is mended: a watch waits just as a read does, and the judge holds it to F2.
06ee9291 had done only that, and was taken back, since the page needs a text to write in: `two_voters_that_lose_what_they_had_cut` turned away 6,400 edits where it allows 3,000.
So an editor can now ask for the old text by name, with `even_if_old`. The page does once it has typing to save, or its user presses a button that says what the text is.

**The first seconds.** Until its first call is answered a peer is alone, and an old disk that is alone answers. So a script at boot, or an open tab, got old text with the fleet in reach.
Its API now opens when it has met someone, or after five seconds (`an_old_disk_gives_its_first_calls_time_before_it_answers_alone`). Refusing reads for that time failed seven simulated tests that read a lone copy at once, as the API promises that they may.
A program that embeds the node does not get this wait.

**A word that only a member with a backlog has.** The third reading doubted `has_proof`, and was right. A ship and a camp that is no voter show a word while both are cut off. The ship is put back from a backup, and all come into contact.
The ship was confirmed in 3 s, without the word, which lay behind 30,000 letters on the camp's link (12 of 32 trials: all with such a backlog at 4 kbit/s, and half at 24).
An old disk now waits while anyone warns of a backlog, for four minutes at most. It waits half a minute for such a warning if a member of that kind is in contact, since with 10 s the warning came too late.
An empty disk waits so only to be confirmed. Its reads did too at first, and a joining laptop then showed nothing for half a minute (`a_joining_peer_turns_down_the_retry_of_an_edit_that_it_lost_and_takes_it_later`).

**The proof for a confirmed text that lacks what was once shown.** Let an old disk answer without a word that it showed before. Where is that word at that moment?

| The word is | What a program can do | Ours |
|---|---|---|
| 1. On no disk | Nothing: see below. | It answers. A loss that a cut knows of is first written off, which is announced. |
| 2. Only on disks that are out of contact | Choose how long to wait. | It answers, and has the word when its holder is back (`a_copy_at_sea_cannot_tell_whether_it_is_old_and_vouches_for_nothing`). |
| 3. On half of the voters, or on a linked shipmate | Fetch it first. | It does. `confirmed-without-what-it-had` in the judge fails anything else. |
| 4. Only on other members in contact | Choose how long to wait, or wait for each member's whole backlog. | It waits for [each member's whole backlog](../old-disks-call-the-roll.md). |

*Row 1.* Take a second history in which another word of the same length was typed in that place, and the same disks were lost. Ids, cuts, versions and the edits that name the word are the same in both, since none has its letters.
So this covers every trace, which the earlier proof, with a history in which nothing was typed, did not. A stub or a digest has at most a hash of them, and among the texts that are longer than a hash some two have the same.
A program therefore gives the same text in both histories, and that cannot have both words. By F1 it must answer and be confirmed in the end. A trace allows it only to say that something is missing.

*Row 2.* Take a second history in which the silent holders have sunk. Nothing in contact differs, whatever traces it has. That is row 1, in which S6 forbids waiting for them, so a text without the word is given in both.
Only the flag could differ, since a program might never say `confirmed` while any member is silent. That would change no text that it gives, and one sunk ship would stop every restore and first import in the fleet.
`confirmed` is documented as having caught up with members that can vouch, which are half of the voters. It is true in that sense, and `fresh` is the claim about what is on its way.

*Row 4 has no such proof.* The disk has forgotten what it showed, so it cannot tell that word from any other edit in a backlog. But a program could wait until each member in contact has sent all that it had, and would then never be wrong.
In a fleet of hundreds of ships that is the longest backlog of any, which is hours, for each laptop that is restored. We first chose four minutes, as for stale shipmates. It now waits. What is left of this bug is rows 1 and 2, an emptied disk's reads behind a distant backlog, and the first seconds of a program that embeds the node.

The judge excuses only row 1, character by character (`is_destroyed`). The proof of rows 1 and 2 is model-labelled. [A second reader](../changed-checks/since-5d386a62-last-reading.md) accepts it, and found a breach of row 3.
