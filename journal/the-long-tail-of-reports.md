# The long tail of reports, order and damage

## The problem

About one fresh seed in 19,000 failed on a report, the order of the text or damage (4 of 75,000 at `28d556f`), and nearly each in another way.
At that rate 200,000 in a row cannot pass, and each kind shows too seldom to be mended by waiting for it. All figures here are simulated.

## How we looked

| Option | |
|---|---|
| Mend each seed as it comes | Needed, but a sibling of a kind that shows once in 100,000 seeds costs a million to find. |
| Rebuild reports around one durable record of findings | It would remove the special cases for stranded changes. But a finding would then be final before the edit is issued, and `already-gone` would outlive a rival that is revoked. Not built. |
| **Also run a fuzzer that only does returns** | Chosen, as a throwaway. It has a steady council and one or two documents. It waits until a returning peer's state has changed one to six times, and then crashes, damages, removes, retires or revokes that very peer. |

That one found five failures of five kinds in its first 27,500 seeds, and a sixth with more damage. One of them the ordinary fuzzer found too.

A second one, aimed at crews, short visits and revocations, did no better than the ordinary fuzzer: one failure in 32,000 seeds, of a kind that was known by then.

## Faults of the peers

Each has a scripted test that fails without its fix.

| Seen | Cause | Now |
|---|---|---|
| Two characters changed sides, unreported (3678920554, 1257983109). | A refresh applied a thief's delete, and put a later insert before its targets. The delete was then dropped. The claim was older than the refresh. | In a refresh, a delete's targets stay as anchors. |
| `moved`, of an insert that need not have moved (2022844870, 1257982015). | An insert that the fleet had seen passed what others had typed in its gap. One that followed it, and was issued first, did not. | An insert passes that text if anything seen stands on its left in the gap. |
| No report (682096131). | A removed peer compacted its journal, in order to send a shipmate a base. Only the background compactor knew not to. | Every compaction keeps what is owed a report. |
| `exact`, after a second removal (682090373). | What the first return had found counted only if the fleet lacked the edit at the *last* removal. | It always counts. |
| `exact`, after a second removal (4081114598). | The look itself passed over edits that the fleet had by the last removal, if the peer had read of that first. | It goes by the removal that its return ended. |
| `exact`, of an edit that did nothing (2022859525). | Its outcome depended on the way that it came home, and damage had taken the receipt that a second report needs. | It is always `already-gone`. |
| A thief's empty document on some peers only (3606344464). | Damage had it fetched as an empty base, which looks like that of any empty document. | The peer creates it for all, as it did when the creation was lost. |
| A peer held a checkpoint whose documents it lacked (3831949588). | It had one base of a lost cut. The leader had never heard of the others, and so owed nothing. | Nobody is told that it holds a checkpoint which a write-off has passed. |
| A delete was never finished. | Its note went by the document's number, and was dropped when more damage took the name. | It goes by the name, and nothing drops it. |
| A revoked laptop showed its old text for good. | It read of its revocation in the turn that mended it, and such a peer never let go of an old copy. | It does, if nothing of its own is in it. |
| Deleted text came back (1131574825, 1901212986). | After damage, changes from several lists were sorted within each stream alone. That could put a delete before its target, which it then dropped. | Loose changes are put in causal order. |
| A saved edit was called lost, and its retry was turned down. | The peer had lost its ledger, and got an older one from a shipmate. The edit was in a newer base. | Such a receipt waits until the ledger has reached that base. |
| Saved edits were handed back as text, with no damage at all (3235265203). | A stranded change came back, was hidden by a preview, and died again. The list then had both versions, and neither could be issued. | The newer replaces the older, and every merged list has each change once. |
| A client's delete on an older `base` did nothing (1139676671). | Another delete of that text was withdrawn while the base was damaged. The text came back with the new base, which was taken only to add edits. | The client is told to read again. By reading, the same goes for a base that passes a write-off, which has no test. |
| A preview was older than its base. | A newcomer did without a document of which it had a preview. | The preview goes, as with any base. |
| `already-gone`, of a delete that nobody else had made (3529619545). | Its author was retired with only a preview, and took the missing markers for others' deletes. | Like a damaged copy, a preview is not judged by. |
| Two characters changed sides, unreported (4043249084). | What stands before dead text is given up, and its dependents with it. What stood before *those* was not. | It is repeated until nothing is added. |
| `moved`, of an insert that kept its place (3074285991, 3074340409). | Its claim forecast a move. The fleet's copy changed before the re-issue, and the forecast stood. | The carrier claims again, truly. That happens in about one seed in 1,500. |
| The same, six times in 212,500 seeds at `d15adc8`. | [Merging a shipmate's old copy](a-crew-in-mid-return.md) began with a refresh, and compared the result with that. Nobody had been shown it. | One step, compared with what the user saw. |
| `moved`, of an insert that kept its place (304282778). | It passed text that a thief had deleted before it was typed, and that came back when the thief was revoked. | Text that was deleted then is no neighbour. |
| `already-gone`, of a delete that a shipmate had carried. Found by reading. | Another change died while the document was a preview, and the delete was judged by that. | It gets a second look when the markers have come. |
| Two characters changed sides, unreported (3132955400). | A refresh put an insert before text that a thief had deleted, and that came back. | In a refresh, any marker whose delete is not settled can be an anchor. |
| `moved`, of an insert that kept its place (1302725220). | It had changed sides with text that only its carrier's old copy had, and nobody was shown that. | Only an old copy that is shown is compared. |

## Faults of the checks

| Seen | What the check had missed | Now |
|---|---|---|
| `exact` was called false (682097234). | A shipmate's delete was on the disk, but the peer crashed before it had said so. | The first poll of a start is noted too. |
| A retry was wrongly turned down (2022853925). | The creation of a document passed for the first try of a delete. | Only what was issued during that request does. |
| A needless `moved` (4005902617). | A crash took the count that said there had been a patchwork. | Counts need no disk. |
| A needless `moved` (3831957843, 248301842). | It looked three characters to the left for the text that the edit hangs on. | It follows the anchors too. |
| A needless `moved`. | The insert did arrive beyond its neighbour, and both were deleted in the same poll. | It also looks at the text as it was on that arrival. |
| No report (4005907792, 1019374542, 3606321116). | Damage took the stranded entry from which the report is made. A later version was readable, so nothing counted as spoilt. | That report is excused. The edit is not. |
| A refused edit was in the text (2022859966). | The fleet was judged two seconds after a shipmate delivered it. | Retired and revoked peers get time to read the ledger. |
| No rest while a member was away (682092009). | All others who had part of the cut were retired or revoked. | That fleet is judged once the member is back. |
| A lost edit (3831947139, 2720337287). | The peer ran on after the damage. A later change leaned on the hole, or the last sound copy was in an old log. | The disk is read again at the next start. |
| A report of an edit that no member holds (1600679879). | Damage had taken it, and its other holder was retired or revoked. | It was true when it was made. |
| A needless `moved` (18125400). | The insert passed text that its carrier had shown between two changes of one poll. | It knows what the carrier deleted just afterwards. |
| A needless `moved` (1720034400). | The order that it left was saved in a poll that crashed, and shown after the start. | The first poll of a start reads old copies. |
| `exact` was called false (2894575886). | Cleanup had passed its author a second time, which excuses that. The peer read of it and caught up before the check looked. | It goes by what was acknowledged before that poll. |
| `exact` was called false (764933574). | A crewmate's delete came just before the news of the return, in the same poll. | That poll counts as aboard. It has no script. |
| `exact` was called false (1719645920, 1719833442). | A crewmate's delete had come with an old copy, and was in no journal. | That counts as aboard. |
| Two characters changed sides, unreported (2732946175). | After damage an insert is placed by its anchor alone. Its own request had deleted that, and the next character passed for it. | Such a pair is judged only if there was no patchwork. It has no script. |
| `exact` was called false. | A delete made on a lead was issued again without its target, just after the admission. The check took it as first made. | It takes the version that the cut has. It has no script. |
| A needless `moved` (2572154883). | The insert did pass its neighbour. The check took that for deleted, by a delete that never reached the fleet. | What the carrier still had to delete was there. It has no script. |
| A wrong text (1302727213). | A lead that was given up shows the first version of changes that have been issued again. | It is then an old copy like any other, and is not audited. It has no script. |

Two rules were too loose. An edit that one blow had spoilt, and that had come back, needed no handing back when a second took its document's name.
And a report of the first blow did for the second. Both are now judged by the last blow that spoilt the edit. At first a blow that only
threatened the reports counted too, and failed a running peer that had kept them all (514650237).

## Suspicions from the audits

- `revoke --site` passed over that site's retired keys, whose tickets still work. It now takes them.
- `retire` of a revoked peer said that it was done, as though its edits would be carried. It is refused, and so is `remove`.
- A document that is damaged just as its peer catches up is looked at when it is mended, perhaps after cleanup. The peer could hold back its row until
  then. But one document that nobody can supply would stop cleanup for the whole fleet, to spare a delete from being called `exact`. It is a stated limit.

## Wrong guesses

- That most of these were faults of the peers. Half were of the checks, and most of those came of looking only after a poll or only at the moment of damage.
- That the two reports of empty edits were the same triviality. One of them lost a real finding, and would have for any delete.
