# Every wait says why

**The problem.** In most of the faults of ordinary administration, `status` said that all was well. After a `chmod` the
council decided nothing, and status said "Nobody is known to hold it up". Each notice had been written in the daemon, for
one case, by guessing at the protocol's state from outside: `awaited_voters` repeated half of the rule by which a voter
confirms, and got the other half wrong. A new way to wait was silent until someone met it.

## The options

- **A notice for each known case.** Seven more would have covered the faults that we knew, and none that we did not.
- **Checks that return their reason.** `Confirmation::has_enough` was a `bool`, and became `Result<(), Reason>`. The reason
  is then the check's own, and cannot drift from it. But most waits are no check at all: a petition that is never
  proposed, or a link that is made and lost for ever. This would have found none of the faults below.
- **Judging by the outcome.** Cleanup waits if this peer holds an edit whose markers it may not discard yet, and a motion waits if it has
  no decision. That cannot miss a wait, but it has nothing to say about one.

We took the last two together. The outcome says *that* work waits, and a function with no `None` must say why. If no check owns
up, the cause is `UnderWay`, with a number that changes as the work advances. Status shows that as a stall after two
minutes, and the fuzzer fails on it after ten. Each cause has a remedy, and each has a sentence, by exhaustive matches.

Waits are worked out when someone asks, and timed by the driver every 5 s. A poll pays nothing.

## What the fuzzer found

After a quarter of its storms it mends nothing, waits for ten minutes, and holds each status against what it knows. Then it
does what the advice says, and only that. Before this it had always healed everything at once, and withdrawn every motion
that was still open, which hid all of these. The first 1,500 seeds had 15 failures, four of them the check's own.

| Seen | Cause |
|---|---|
| Two operators each remove the other's side, and neither is ever agreed. | The leader took everyone in both petitions to be leaving, so nobody could take a seat. |
| A removed group that still takes itself for the majority never hears of it. | Only its root looked for others. Now any of them answers a knock from a newer roster, and a "majority" with at most half of all peers searches from every peer. |
| A removal that leaves nobody in contact waits in silence. | It was right to wait. It now says for whom. |
| A peer that has moved changes its parent every few seconds, until the move is agreed. | The roster called one of them a site-mate, and the link did not. |
| A lone voter that has moved says `another-site` of an edit on its own disk. | Its seat still counted for the old site. |
| Two copies of a folder get nothing done, and neither notices. | [They took each other's link](addresses-and-mistakes.md). |

Longer runs then failed about one seed in 2,000, in these ways.

| Seen | Cause | Now |
|---|---|---|
| Two members each say that the other is behind. | Both had answered, and a restarted voter kept the council from recording it. Only that voter could see so. | A blocker gives its own reason, which names the voters. |
| An advised removal is never decided. | An earlier removal waited for a successor, and a petition is decided in order. A return that would have brought the successor could stand in the same queue. | The sender keeps such a motion out of its petition. |
| Two copies that have noticed go on changing the roster. | Each overwrote the council's answer to the other, so both motions stayed undecided and were repeated. | A copy that knows retracts its profile. |
| One copy never gets to use a link, and neither notices. | A parent counted only starts whose link had carried a packet. | Sixteen joins count too. |
| Two copies under different parents write 140 entries in five minutes, unnoticed. | Each lost its link before it read its own decision, and so had no proof. This was 1 of 1,200 scripted timings. | A start's tokens are consecutive, and eight decisions with other tokens mean a copy. |
| A newcomer says for ever that one document is on its way. | Its only neighbour had not read of it, and so never said what it owed. We had mended that for delivery, and not for a join. | It names that neighbour. |
| A crew is cut off in the middle of its return, and each says that the work is under way. | Each took the other for a source. | With nothing on its way, it names the voters that are out of contact. |
| Rival removals have one voter seated and unseated for ever. | Seating it brought an election. The new leader heard the nearer rival first, and dropped the voter at once, since it had not answered yet. | Only a voter that is out of contact is dropped before the leader has settled. |
| Two voters elect nobody for ten minutes. | They were 2.1 s apart, and stood 2 s apart, so they split the vote 25 times running. | The gap doubles with each failure. In 20 simulated elections at 3.5 s apart, the worst wait for a motion fell from 1,600 s to 66 s. At 7 s apart a campaign still times out for ever. |
| A restarted lone voter goes on naming a peer that has been connected to it. | That peer was removed, and so could not answer, and need not. | It names the silent members alone. |
| A voter cannot be removed while a named voter is away. | The absent one kept its seat, and those who would stay were no majority. | It gives up its seat for the removal, and takes it again when it is back. |
| A peer says for ever that one document is on its way from its parent. | The parent's own parent had not read of it, so never said what it owed, and that was passed down as a debt. We had mended this twice, each time in one caller. | Such a neighbour has no word on freshness at all, for any caller. |
| A member never hears that its only neighbour was removed. | Each took the other for its parent in turn, every few seconds, and on 2 kbit/s the ledger took longer. | An offer from a child with another roster waits until the ledger has crossed. |

Sixteen and eight are counts, not proofs. Sixteen later gave a false alarm, and [a proof](addresses-and-mistakes.md#copies-of-a-folder) has taken its place.

Four were the check's own. It called a wait silent whose true cause had ended two seconds before its last look; it now looks
on for as long as status takes to call a stall. And it asked whether a member had read of a newcomer before it had started that member.
It took motions that were refused and put again for one that waited; it now follows each request.
And it gave two copies five minutes from their start to leave the roster alone, though a copy of the tree's root took longer than
that to reach the council once. The five minutes now count from the first change. Until one of them is stopped, such a copy brings an
election about twice a minute, which we have not mended.

One silent wait was for nothing at all. Tidying passes a damaged document by, and looks again only at the next checkpoint. A
repair that arrived after the last one, with its markers, kept them for ever, and status saw nothing left to wait for. A repair
now brings a look of its own. In another seed the fleet never came to rest, and was right not to: a voter's ledger was damaged while
it ran, the council shrank to it, and at its next start it asked for a restore. The fuzzer's operator only heeded that
from one that had been the only voter when it was damaged.

The simulated operator once waited in vain for a damaged document, whose only good copies were on removed peers, before restoring
the council that could let them in. The advice now says that this takes the council, and the operator restores first.

One fork was the simulated operator's. It restored a lone voter's copy at once, while a peer that had joined since was cut off.
The advice says to let the copy catch up first, and now it does. A real operator who skips that step forks the fleet too.

## The long tail

About one seed in 15,000 still failed over a wait. A trace now ends with where each peer stands, whom it could reach and what it
waits for, which gave most causes at a glance. Each row has a scripted test that failed first.

| Seen | Cause | Now |
|---|---|---|
| With every link at 2 kbit/s, two voters take the lead from each other for ever. | A checkpoint of 20 kB took 80 s to reach each voter. The leader's answers waited behind it, so it was deposed, and the next leader sent it again. A relay dropped whatever came while it was congested, and so most votes. | The wait for a silent leader grows by the time that the checkpoint needs. A voter that no longer leads says so, so that wait seldom matters. A link queues no message twice, and is congested for each sender and receiver apart. |
| Voters 7 s apart keep no leader. | Every timeout was shorter than the round trip. | A measured round trip beyond 2 s counts as lag. A late pre-vote is ignored once the leader has answered. |
| A voter cannot be removed while refused motions keep coming (three seeds). | Each new entry put off the leader's question to a voter that had lost its place. That voter never counted as able. | Entries do not put it off. |
| The only voter cannot be removed while the one named to follow it is away (two). | The seat was kept for the named one. | Another member stands in. |
| A peer that was retired unawares never finds the fleet (three). | Its group looked like the majority, so only the root searched, and the fleet looks for nobody that is out for good. | Every peer searches while its tree lacks the council's quorum. A tree that has a working council has the newest roster. |
| A removed peer changes sponsors every 22 s, or a newcomer goes between two that never heard of its ticket (three). | A guest left a host outside the majority for any other, and each move began its round of hosts again. | It moves only to a host with the council's quorum or a newer roster, so the moves end. |
| Not seen, but found by reading: two members can talk, and neither tries. | One was in the fleet. The other was cut off, not its group's root, and had the first as removed. | Every peer of a minority looks for the removed. |
| Two newcomers, or a damaged peer and one that cannot mend it, each say for ever that documents are on their way (three). | A feed said how many documents it owed, and not whether it had any to send. | It says that too, and status then looks further. |
| A voter is unseated and seated again every 100 s, and never removed. | The motion travelled with a claim of 30 kB, and reached each new leader only after that had given the seat back. | A removal waits for its sender's claim, and then travels light. |
| The last member says that the cut may be with removed peers that are already connected to it. | Its disk was a copy, so it could not admit them. | It names only those whose contact would help. |
| Three of four voters are in contact and elect nobody. | Two were below their floors, and each gave its floor up every other minute, during which it could not vote. The third needed both. | A voter keeps its floor while it hears from a candidate that reaches it. |
| A lone voter waits for ever to hold the cut. | Damage took entries that only it had read. Its documents were from a later checkpoint, so nobody's copy could mend them. | That proves its ledger old, and it asks for a restore. The damage was from before it became the only voter, so the ledger is now also written afresh at that moment. |
| A removed peer is never let in again, though its sponsor has the council. | It heard from a crewmate that it had returned and been removed again. Its second request came while the first was still open at the sponsor, which took it for a repeat. | The request is kept until the first is decided. |
| A ship does not leave a dead parent, though others answer. | A storm had left that link's round trip at 56 s, so an offer had to stand for 86 s. Four equal offers took turns at being asked after, and each lapsed. | The oldest of equals is asked after, and need stand for 90 s at most. |
| Cleanup gives no reason while members come and go at 2 kbit/s. | The council's messages waited behind transfers of minutes, and status did not say so. | It does, if they are coming to this peer. They are no faster. |
| A leader gives up its seat and gets it back every 22 s, and is never removed. | The motion's sender was four hops away, and the new leader waited only 5 s for it. | For 30 s a new leader neither seats its predecessor nor drops a spare voter. The second half was found by the test of the first. |
| Peers with empty disks change hosts every 20 s, and never get the ledger (two). | A host offered a guest the council's quorum, but then took it for a member, and told it that most members were away. So every other host looked better. At 2 kbit/s the ledger had hardly begun by then. | Offers and news both say whether there is a quorum, whoever listens. |
| A removed peer goes back and forth between its old crew and the fleet, and never reads that it was removed. | On a narrow path the ledger paused for 0.8 s, always at the same place. A parent that does not take a peer for a member leaves it an orphan, so its crew's offers had stood long enough already. | A parent that owes it a roster is kept until it has stalled. |
| Two peers can talk, and each waits for the other to be its parent. | One had restarted, and the other still probed their old link. The first sent no reset, since it was asking to join, and a new parent's packets may overtake its welcome. Joins that ride on solicitations never end. | A stalled link's probe always gets its reset. |
| Two voters at 2 kbit/s elect nobody for an hour. | Four shipmates each repeated a claim of 3 kB every 11 s, so every vote waited behind a minute of those. | A claim waits as long as it takes to cross, and twice as long after each repeat. |
| A restarted voter deposes its leader every four minutes, for ever. | The entry that would have brought it to its floor took two minutes to cross, and it gave the floor up after 100 s. | It waits twice as long each time. |
| A ship never catches up from a peer at 2 kbit/s whose other children are cut off. | Their probes filled the uplink, and bulk got only what was left. | Probes of stalled links take turns with bulk, unless live data is waiting. |
| Three removed peers hold the cut, are connected, and are never let in. | Their sponsor had first asked to remove the only voter, which nobody without the cut could succeed. Their returns stood behind that. | A voter's removal lets guests go first. |
| A newcomer follows its advice, and still reaches no member. | All the peers that it knew had left, and only a member answers a newcomer. | The advice says that one of them must return first. |

Two more were the check's own. It took edits for undelivered that had come in a base, ahead of the other documents. And it blamed two
copies of a folder for a change to the roster in which another peer recorded its rate.

For the first row we weighed doubling the timeouts after each fruitless term, which needs no knowledge of rates. By our reckoning it
takes five terms to reach the 320 s needed, each of which sends the checkpoint again, so we did not build it. The rate comes from the
roster; one that is too high brings the old behaviour back for that checkpoint.

Making the rare common paid better than more seeds: a private copy of the fuzzer that always follows advice, with more
administration, damage, newcomers or thin links, failed 4 of some 17,800 seeds over waits, which gave two of these rows. The simulated
`delay_p99` of `peak-short` was 2.22 s before the first six rows and 2.24 s after (means of four seeds, which range from 2.06 to 2.42 s).

## Wrong guesses

- We timed each cause afresh whenever it appeared. A link that flickered then swapped "no quorum" for "under way" twice a
  minute, and the stall was never shown. Timing the work alone would call every return from an outage a stall. So a cause's
  time now pauses while another has its place.
- Our first fix for rival petitions heeded only one that names a voter. Once that voter was unseated, no petition named one, and
  it was seated again: 200,000 entries in ten minutes. The second failed when a new leader heard the two in the other order.

## What it does not do

A peer sees only its own state. If the voters are in contact and do not decide, another member can only say so, and name
them. Sending their reason along would take a message that we have not added. A newcomer that has a parent says only "no contact" of a member
that has not read of it, though a direct link would not help. The advice to restore a council that is
out of contact is never followed by the fuzzer, since the old one might be alive.

A fleet whose links all carry 2 kbit/s, and whose cut names thousands of starts, needs minutes to open each link. If members come and
go meanwhile, a return can take longer than the fuzzer's ten minutes with nothing at fault. Each start adds ten bytes to a cut and twenty to
a claim, and with 2,000 of them either takes minutes to cross one link. Of seeds forced to have such starts, such links and the ten minutes' check, 8 of 150 failed. Two of those went
round for ever: the voter's floor above, and a policy that removes after 80 s a member whose catch-up takes longer, which we have not mended.
By our reckoning the fuzzer draws such a failure once or twice in a million seeds.
