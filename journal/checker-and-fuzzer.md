# A checker that can fail, and a fuzzer that gets there

**The problem.** Peers that agree can agree on a wrong text, and a fuzzer that passes may never have come near the danger.

## Judge at the end, with a replica that sorts

A replica that follows the run would have to be shared by all threads, in causal order, and take edits back out as peers
do. That is the protocol's logic again. Instead each peer's record is only written, and the judging is done afterwards,
one document at a time. Then any set of changes can be built from nothing: sort the inserts by key, and each goes
straight after its anchor. Withdrawing is leaving a change out, and a re-issue is picking another version. Changes wait
as bytes, so 70 million fit. Judging all of `churn`, 626,380 edits, took about ten seconds on one core.

## The first fuzzer was too fair

We measured it by dropping one rule at a time, and counting the seeds that then fail.

| Rule dropped | Storms, of 150 seeds | With squalls, of 300 |
|---|--:|--:|
| `steady-clock` | 143 | |
| `sync-first` | 108 | |
| `hold-before-purge` | 5 | |
| `visible-anchor` | 3 | |
| `voter-confirms` | 2 | |
| `dependents-die` | 0 | 17 |
| `claims-remembered` | 0 | 4 |
| `ledger-first` | 0 | 2 |
| `fresh-claim` | 0 | 1 |
| `barrier`, `fresh-votes` | 0 | 0 |

Storms had looked thorough: 82 of 200 seeds re-anchored edits. But a battered council decides little, and the courtesies
keep members' edits alive, so the races around dying edits almost never ran. Squalls keep the council well and move only
the ships. `barrier` has a script instead. Its first version passed without the rule, because a document that nobody
watches applies its journal before it purges.

Waiting out the 48 hours after a removal on virtual time was the first plan. Two such seeds took over 15 s of a run in
which most took 40 ms. So the wait became part of the fleet's policy, and the fuzzer sets it to zero.

## What it found

- Peers that were removed unawares, but were a majority of their own old roster, never looked for the fleet again.
- A peer with an old ledger would not believe a contact that had joined since.
- The old disk of a lone voter forked the ledger.
- A restored disk that had missed a return made no reports for it.
- A return and the next removal in one ledger entry left that removal's edits unreported: about one seed in 4,000.
- Two voters traded the seat for ever, because the policy found the leader silent: one seed in 100,000.
- A peer whose roster showed every present member as removed never asked any of them.
- A joining peer polled without pause. No promise covers that; the fuzzer's own profile gave it away. It is now a check.

## Where the checker was wrong

- It believed the witnesses of a commit that failed. A lone voter can decide a checkpoint in such a commit, and another
  under the same number after its restart. Now the next start says whether the commit landed.
- It wanted a report for an edit saved before a removal and only retried during it. It now goes by when the edit was made,
  and also wants one for every edit that only its author had on returning.
- It compared an edit with the next read, but other changes may follow in the same commit. It now compares at the edit's
  own change, and holds the read against all of them.
- It counted an edit as lacked by the fleet when the reader of its author's return had got it in that same commit.

Once we blamed the checker wrongly. A delete on an old `base` did nothing, because its character had been withdrawn and
had come back. We called that new text, and excused it. But the user's delete was lost, so the peer now refuses such a
base, and the excuse is gone.

## What a seed costs

By 28d556f a seed took 155 ms of processor time, and half of that was the looks after each poll. Most polls change nothing, yet each had the checker
compare all that the peer holds with all that had ever arrived, work out afresh which edits to ask `reach` about, and lock the disk a dozen times.
The checker now keeps those answers until their inputs change, and still asks the peer the same questions. 500 seeds took 59 s where they had taken 84, with the
same output. A build for the native processor with a profile of 120 seeds took 41 s, where a plain release of the old code took 72.

## A second reader

A fault test that is wrong may only be replaced by one as strict, and someone else must check that. So a second reader, who
wrote none of this, went through the diffs from 75517be on. Where reading left doubt, a fault was planted. Figures are from
1,500 simulated seeds, from 881200000.

| Change | Was the old rule wrong? | What could still slip through | Now |
|---|---|---|---|
| A report stands if its edit was spoilt and no member holds it (0ab1210, d2a0100) | Yes: it was true when made. | **A silent loss.** While a revoked peer had the edit, no report of the loss was due either. With the ship's losses wiped from the evidence, the run passed. | Narrowed: that report is due. It has a test. |
| No judgement without the absent member if part of the cut is only there (c671db6) | Yes: nobody could deliver it. | A cut that no other disk ever had, which is the council's fault. | Narrowed: another disk must have had that part. Its seed, 682092009, still passes at that commit. None of 761 other judgements was skipped. |
| Order is excused by a reconstructed old copy, and no longer by any damage (a834cb4) | It was too lax. | A peer that reconstructs without cause excused itself, by its own count. | Narrowed: it takes both. It is still off for the whole fleet, in 443 of 2,261 judgements. |
| The ledger's tests stopped checking its invariants (2a8582d) | In one test: a garbled update can pass for a true one, and then the roster contradicts the history. | A broken invariant in any of the others. | Back in all but that one. |
| More reasons for `moved`: a re-issue's anchor, the text on arrival, the whole passage (5999115, 79ff482, de60dd6) | Yes: texts were only read between polls. | Some false `moved`. With every `exact` called `moved`, the rule catches 2,211 without the three, and 2,208, 2,080 and 2,063 with each in turn. Before a834cb4 it caught 1,575. | Kept. Counting the text on arrival only for sides caught 2,066, which was not worth a branch. |
| A hole spoils others' later changes (de60dd6) | Yes: that limit is stated. | Another's change that is dropped for any cause, in that document and before the next start. Its author still answers for it. | Kept. It excused something once. |
| The disk is read again if its peer ran on without its head (6a326eb) | Yes: the first reading counted old logs. | Any edit of a document whose journal has a hole as well, also one far from the hole. The loss must be reported. | Kept, though wider than its cause. It needs both heads and a journal damaged under a running peer. |
| No report is due from a destroyed stranded entry (c671db6) | Yes. | The order of that peer's other edits, as after any lost report. | Kept. |
| `exact` is not refuted once cleanup has passed a return (0ab1210) | Yes: the markers are gone. | Nothing new: cleanup that passes a member fails by itself. | Kept. |
| The verdict waits for retired and revoked peers to read the ledger (c671db6) | Yes: it came 2 s after a delivery. | A wrong report that mends itself meanwhile. | Kept. 30 of 2,261 verdicts waited, none for the whole ten minutes. |
| A wait has 140 s more if its reason has just ended (54864c5) | Yes: `status` has two minutes. | A reason that comes and goes, with gaps under 140 s. | Kept. None of 1,494 looks used it. |
| A clone's five minutes count from the first change of roster (97277a3) | Yes: no promise says when a copy reaches the council. | A first change as late as the tenth minute. | Kept. This did move a limit after a failure. The elections that such a copy brings are [still open](waits.md). |
| Each motion waits by itself (2b1d12e) | Yes: a refusal is an answer. | Nothing: one that is refused for ever fails the calm. | Kept. |
| The operator connects before restoring, restores before waiting for a document, and restores a damaged lone voter (54864c5, e7a8923, fa746d7, c34be4f) | Yes: it did not do as `status` advises. | It no longer restores on advice while cut off, so only scripts try that. | Kept. |
| A retry's first try is what was issued while it was sent (c671db6) | Yes: a creation passed for one. | Nothing: a failed commit's changes are noted at once. | Kept. |
| An edit that was once spoilt need not be handed back (a834cb4) | No. | That text. | Its authors had mended it (79ff482). |
| "It purges what it lacks" was dropped (87e3f0d) | No: the peer was wrong. | | Its authors had put it back (8ef6163). |
| The store's fuzz target draws only copies that are a start of the log (befb790) | Yes: a disk in memory keeps only the copy's length. | A copy that differs and has good checksums. | Kept. |
| The paste on a narrow path became another test, and then a shorter paste with less time (86684f1, 1c6d626) | No: both first cases pass. | A link that does not come up on a narrow path, or a paste of 1,100 bytes at 2 kbit/s. | Both are back, beside the new one. |
| Two lost disks must lose a cut at 12 kbit/s, and no longer at 24 (572f525) | Yes: the catch-up now ends in time, so nothing is lost. | Nothing: the run at 24 must still pass. | Kept. This did change a workload. |
| A repaired base's markers are looked for every millisecond (fcb2790) | Yes: they now go within a second. | Nothing: with the fix taken out, it fails. | Kept. |
| An edit has had time to leave only at the slowest rate that its link ever has | It knew no changes of rate. | In a scenario with a `link` event and a lost disk, an edit that a faster hour could have saved. | Since replaced (e3baa4e). No scenario had both. |
| Dialling through an outage is held to 20 kB, and no longer to 250 datagrams (3c61ede) | It counted small echoes as whole handshakes. | More datagrams, all small. | Kept. |
| An edit that a whole document shows has been delivered, though the peer's version does not name it (5dcad22) | Yes: the promise is that it shows. | A version that lags without a reason. It must still catch up for the fleet to rest. | Kept, by reading alone. |
| Another peer's new profile is not put down to a clone (5dcad22) | Yes: peers now record the rates that they find. | A change of the clone's, undone within the same 5 s as the other's. | Kept, by reading alone. |
| An edit has had time to leave at the rate that its link had at the time (e3baa4e) | It was too lax, as said above. | Nothing new: no rate is below the slowest, so whatever was due still is. | Kept, by a third reader, as are the rows below. All by reading alone. |
| Only a proxy will do: nothing else is passed on, where nothing but TCP was to be offered (742789f) | By its author's account: it counted the router's own packets. That version was never committed. | A ship that wastes its own network on UDP. None of that can reach the link. | Kept. |
| A real link has its rate before its first packet (1dd20f0) | Yes: the rig began at one byte a second. | Nothing: no bound or workload changed. | Kept. |
| A proxy that refuses a password is named by where it is set (c8ef6eb) | Yes: it demanded an address that could hold part of the password. | Nothing: the diagnosis is still demanded, and a new test looks for the password. | Kept. |
| After a failover an edit may wait 110 s, or up to 660 s at 2 kbit/s (79b1dfa) | There was none. | The bounds are what was measured and a margin, so they only keep [a stated limit](../docs/network.md#limits) from growing. | Kept. |
| Five more bytes in a handshake failed the test of sharing with TCP (7820241) | No: the pacer was mended. | Nothing: that test is as it was, and a new one tries ten moments. | Unchanged. |
| Damage to the reports of losses no longer demands a newer report (8f9810c) | Yes: a report that had survived did not count. | A destroyed report that is not made again, if another that may be about that document has survived, and is no older than the blow to the edit. | Kept. It is laxer than 79ff482 in that spot, and as strict as the rule before that. It has no scripted test. |

The rest is stricter, or draws more, or only saves time. No other test had a limit, a workload or a seed eased.

## A fourth reader

Someone who wrote none of the product read every change to the checks and the tests from 970f692 on. Figures are simulated. To weigh an excuse, each true
report was also judged as though it had the other outcome, in 1,500 seeds from 771300000.

| Change | Was the old rule wrong? | What could still slip through | Now |
|---|---|---|---|
| What a damaged peer goes on to withdraw is no longer spoilt (c73b5e9) | Yes: it had read those edits after all. | Their reports, which the damage had excused and nothing asked for again. | Narrowed: they are due (3d94c28). |
| A delete may have come aboard in a shipmate's old copy, or in the poll that read of the return. Cleanup may pass a peer in one poll (51d6d65, 7e46bc4, ac28556) | Yes: the checker looks only between polls. | A false `exact`. Of 22,320 it refutes 7,880, and 7,899 without all three. An old copy's word also outlived its disk. | It goes with the disk (3d94c28). The rest is kept. |
| An insert has moved if it passed text that its carrier deleted in the same batch (d15adc8) | Yes: the carrier had shown the two together. | A false `moved`. It refutes 3,043, and 3,095 without this. | Kept. |
| The first look after a start counts as a text that was shown (35c4763) | Yes: the crash had swallowed the news of it. | Nothing: it is a real text. | Kept. |
| No loss of a disk is drawn that revives the majority of a former council (381f155) | Yes: that fork is [a stated limit](../docs/council.md#the-limits). | A majority of known copies, which is promised to wait, is left out with it. That is 65 of 5,150 losses. The check from outside tries a whole council of copies. | Kept. |
| The operator connects everyone if the member that is waited for has not read of the peer, or has left (1e96efb, 0419884) | Yes: contact with that member alone cannot help. | Advice that is not enough. For the first case only the manual says so, and `status` does not. It came to 2 of 564 such waits. | Kept. |
| A crew is those who know their site (0355d52), and its sync is judged only if all are alike, whole and undamaged (e0c9242) | There was none. | A quarter of the voyages, all within stated limits. | Kept. |
| A stranded edit is spoilt though an old log had it for a while (f426293) | Yes: the flipped bit was in that entry. | Another edit of that document that only the old logs still had. The loss must be reported. | Kept. |
| Handed-back text is spoilt only if its own report is (bab87d1) | It was too lax. | Nothing new. | Kept. |
| A test of a thin uplink became one of a catch-up, with ten minutes for one (ff47ca1) | No: the first case passes. | An edit that takes minutes beside stalled links. | It is back, beside the new one (3d94c28). |
| The test of a tree of low degree went (6e32130) | In part: a tree of two layers needs 12 children, where it allowed 9. | Sites of two peers, which no other test of that shape had. | It is back, with 12. This did move a limit, with the design. |
| Six sites that share an uplink have no addresses (6e32130) | Yes: they would now relay for each other, and share nothing. | Nothing: the bounds are as they were. | Kept. |
| A copy need not be noticed from 40 joins alone (00eaa7d) | Yes: queued joins passed for a copy. | Nothing: the new test asks it of four turns with no other packet. | Kept. |
| A motion behind a transfer says so only if the document is open (f2f9559) | Yes: otherwise it now passes, which a new test demands. | Nothing. | Kept. |
| `churn` may lag by 14 days, and no longer 10 (2195ced) | The goal was changed, and no code with it: members in good standing come first. | Four days of lag. | Kept. |
| A delete in a cut is taken in its last version | Yes: a cut has no other. | Nothing. | Kept, by reading alone, as are the rows below. |
| After damage, an insert is not held to its left neighbour if its own request deleted its anchor | Yes: it was placed by that anchor alone. | The order of such an insert, only in a run with a reconstructed old copy. | Kept. |
| A text on arrival keeps what its carrier deleted just afterwards | Yes: the earlier delete never reached the fleet. | A false `moved` past such text. | Kept. |
| A wait has ended if its peer is out for good | Yes: nobody looks for such a peer. | A retired or revoked peer that goes on stating the wait. | Kept. It has no scripted test. |
| A real fleet is founded with the addresses that its peers will have (a072e18) | Yes: the lab's wrong guess made every peer change the roster as a run began. | What such a change costs, which no real run now shows. | Kept. Bytes of real runs before and after it cannot be compared. |
| The check from outside lets a `provisional` report be wrongly `exact` (1592cc3) | The report was: it claimed more than a peer can know, and now says so. | One that stays provisional for long, though not to the end. The page does not show the mark. | Kept. This reader made it, and another checked it. |
| A crew of four must hear of its removal in under twice the time of one peer (5822b79) | There was none. | Nothing: no other test or check changed with it. | Kept. |

## Does it catch the old bugs of backups?

Each fix was taken out by itself, and fresh seeds were run.

| Taken out | Mode | Seeds that fail |
|---|---|--:|
| Telling histories apart by their terms and cuts | `--backups` | 14 of 600 |
| A council of copies waits for a newer ledger | `--backups` | 0 of 2,400, and 7 of 300 once a forgotten return was drawn |
| Knowing a retry by its stub | | 38 of 150 |
| Reporting the text of a give-up | | 14 of 100 |
| Reporting text that a write-off takes from a peer that has it | | **0 of 650**. It hardly draws that, and it is left to scripted tests. |
| A row proves a revert only if it is from this start's time | | 11 of 60 |
