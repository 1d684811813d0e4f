# Holding only some folders

**Question.** A camp needs one folder of twenty, and paid for all: 116 MB a day in `camps`. How can a peer hold part of the documents, when a cut, a row and a version all speak of every change?

**Decision.** Streams, cuts and rows stay as they are. A peer's version lists ids that it has never seen, and [ten rules](../docs/protocol.md#folders) keep others from going by them.
That changes no format but for two small slots and four messages, and a fleet of full peers runs the same code as before.

## Options

| For | Options | Taken, and why |
|---|---|---|
| What is numbered | A stream, a cut and a row for each folder. Or one of each, as now. | One. A row for each folder multiplies the ledger by the number of folders, on every link, and a move between folders would cross two orders. The price: a camp that is away holds up cleanup in all folders. |
| Joining | A state of its own, with its own requests, retries and restarts. Or a list of the folder's documents from a neighbour, each then marked incomplete. | The list. Mending already fetches an incomplete document's whole base, survives crashes and changes of parent, and refuses edits meanwhile. Only the list is new. Three places had to tell "arriving" from "damaged". |
| Who chooses | The site, in the ledger. The site, by gossip. Or each peer, with the gateway carrying its shipmates' folders. | Each peer. In the ledger a camp could not drop a folder without the council, and every choice would cost all 1,500 peers bytes. Gossip needs a rule for two laptops that disagree. The price: the choice is made on each laptop. |
| After a change | Tell each neighbour, and correct what the link has assumed. Or end all links. | End them. A link keeps what its other end holds, is owed and was promised, and each of those would need a correction. A new link costs a few kB, and folders change by hand. |
| Relaying | A partial peer carries for children at other sites too. Or it is a leaf. | A leaf. Otherwise one full child makes a camp pay for everything, and the camp cannot refuse. The price: two camps meet only through a full peer. |
| A document that is moved | It changes folder for replication too. Or it stays with the folder that it was created in, and is joined singly. | Singly. Names are themselves edits, so two peers disagree for a while on where a document is, and replication must not depend on that. One that is moved out goes on costing. |
| A dropped document | Delete all of it. Or keep its small record. | Keep the record. The receipts of the peer's own edits hang on it: with it deleted, the fuzzer found edits whose authors were never told their outcome. |

## What the fuzzer found

`driftline-lab fuzz --folders` draws joins, drops and moves into its ordinary storms. The first 100 seeds had 49 failures, and a later 200 had 31. Then the draws were widened, and 70 of 400 failed. With the cures below and the checks that changed, 10 of 400 failed, and 6 of those are since mended.

| Fault | Cure |
|---|---|
| A drop waited for ever, for the voters' rows to reach the newest checkpoint. Rows are not recorded for a checkpoint that has no news. | It waits for the last one that had news. |
| A gateway joined and dropped a folder again and again. A shipmate's subscription came before its word of what it seeks, and in between nobody needed the folder. | Both come together, needs are kept for three days, and nothing is dropped within ten seconds. |
| A document that was slow to arrive was taken for stuck, and so for damaged. It was also named to neighbours as missing. | Arriving is told from damaged. |
| A joiner was not sent the documents that had been given up. | They are in the list. |
| A peer dropped the only other copy of a change whose author then lost its disk. | A neighbour must have taken all that the peer's journals hold. |
| A peer that had moved to another site took a former shipmate for its parent, was turned away, and came back within a second, for ever. The move was never agreed. | It stays away for five minutes. |
| The last peer with every folder was removed. | The council refuses. |
| A write-off took a peer's own edit in a folder that it had dropped, and it said nothing. | It reports a loss that it cannot name. |
| A peer was fetching a folder's documents when a write-off took one of them altogether. It was sent an empty base, and listed a document that nobody else had. | The sender says that there is no such document, and the joiner forgets it. An empty base alone cannot say so: all of a real document's text may have been deleted. |
| A full peer had gone back to an old disk. Its partial shipmate held the newest checkpoint, and none of its edits. All were in contact, so no reason was given for delivery. | With a partial member in contact, a peer that lacks the cut gives the lost cut or the council's trouble as the reason for delivery too. |

## Checks that changed

Each but the last applies only to a peer that lacks, or has lacked, some folder.

- Two peers are not sure to link if only a partial peer joins them. So "in reach" leaves such a path out.
- A peer is not asked for a document outside its folders, and fails if it has one.
- Once it has dropped a folder, it no longer answers for others' changes there. It still answers for its own.
- After a write-off it may say `unchecked` of an edit in a folder that it lacks, and may report an unnamed loss.
- Damage does not count on a partial peer for the copy that it spares. When advice is to bring two peers together, the lab adds those that hold everything.
- A revoked peer must report only the write-offs that it has read of. It was held to all, though a revoked key [is told nothing](../docs/protocol.md#retiring-and-revoking) once it has read of its revocation.
  In seed 16 it had read to entry 236, and the write-off was entry 367, eight hours later. The check of the reported text already went by how far the peer had read. A retired peer is still held to all.
  Ordinary storms take the only voter's disk only if another member holds its checkpoint, and that one then has every edit. A partial member counts for that too, so with folders the edits can be lost.

## Figures

`driftline-lab run scenarios/camps.toml`, one run at 7ccededc: **8.7 MB a day** at the median camp, where it was 116 and must be 8. So the run fails its gate. The dearest camp takes 20.5 MB, and `delay_p99` is 6.9 s.
The ledger, which all folders share, takes 0.6 MB of it. The rest has not been split into edits and headers, and nothing has been tuned.

## What the fuzzer found later

Of 1,480 fresh seeds at d8b544b4, 19 failed. With most of the cures of a6b8b414 and stricter checks, 56 of 10,120 did. Many of the cured had one root: a voter that has chosen few folders and still holds all, which
[the tree](bugs/voter-with-few-folders-links-with-no-camp.md) and [the council](bugs/partial-voter-held-up-a-drop-or-a-removal.md) each took for partial. A folder also left while its base was ahead of the held cut (seed 796570475). It now waits, and no scripted test shows that.

[A write-off beside a partial holder](bugs/write-off-takes-what-a-partial-peer-holds.md) has since been mended. So have [some advice](bugs/advice-to-reach-a-partial-peer.md) and [the untraced](bugs/untraced-failures-with-folders.md).
