# Changed checks: syncs, folders, age and segments

By a reader who wrote none of it, from adb94106 to bbfb2024. The differences were read for the lab's checker, fleet, host, fuzzer and simulator, the stories' judge, the `Makefile`, and the
simulated tests that existed before. The ledger's and the council's unit tests and the page's tests were not read, nor were most new tests. Nothing was built, and no fault was planted.

## Can an edit be shown, counted or acknowledged, and then be lost?

No way was found in the store, the gate or the engine. What a client hears waits for all earlier writes. A row, a vote and a subscription each wait for a promise, and custody for its sync.
A link's acknowledgement no longer means a sync, and [dropping a folder](../bugs/folder-dropped-on-an-unsynced-copy.md) goes by one. Apart from syncs, [`reach` is false](../bugs/reach-counts-a-folder-that-is-arriving.md) while a folder arrives.

## Wrongly weaker

| Check | What can pass | What would restore it |
|---|---|---|
| `reach`, with folders. **Not listed.** A peer is credited with its whole version, which has ids that it never saw. | Any false `another-site` that rests on a partial peer. One such fault is in the product. | For `another-site`, credit only the changes of documents that the peer has. `everyone` can keep the present credit. |
| Folder storms end at seed 59, since 67 failed. | What that seed showed. A failing seed was cut, which the rules forbid. On a build of about 7ccededc, 67, 1002 and 1101 all pass, probably because new moves have shifted them. So nothing shows [that bug](../bugs/write-off-in-a-dropped-folder.md). | Seeds 0 to 99 again, and a scripted test of the write-off. |
| Five rules of folders are dropped only in the model. | The model has its own copy of each, so no test drops the product's. Two have stories that are named for what they guard: `leave-when-cut` and `leave-unstranded`. For `serve-only-held`, `resubscribe` and `forget-ids`, nothing shows that 60 storms would notice. | `the_story_needs` around those two stories, and one story for each of the rest. |
| `are_sure_to_link`. The list says that it leaves out a path through a partial peer. It leaves out **every pair of a full and a partial peer**. | A camp that waits without a reason beside its only base, until the storm's calm. | Count the pair if the partial peer has no other in reach. |
| A storm's client calls all finish their syncs in the same poll, and a peer answers for an edit only once it is durable. | A `saved` that leaves before its sync, since no such answer is ever held at the gate. A change that a watcher saw and a crash took: only the story `sync_before_showing` looks for that. Scenarios and the real power cuts still have clients that do not wait. | Send some of a storm's edits by `send_append`, and entrust what a watcher has been told. Run `planted/catch`: its patches apply, but it was not run after the store changed. |

## Rightly weaker

| Check | Why |
|---|---|
| S4 allows sending what is on its author's disk. | That is the design. The half about showing, and its judge, are unchanged. |
| A pause, a backup and damage first let syncs finish. | Crashes do not, and a third of the storms have slow syncs. A frozen peer with a sync under way is never drawn. |
| A peer answers only for its folders, and after a drop only for its own changes there. It may say `unchecked`, or report an unnamed loss, after a write-off. | It cannot know more. The manual says so, and a document outside its folders fails the run. |
| Folder storms spare no copy from damage, and their first peer holds everything and is never expelled. **The last is not listed.** | Fair for a storm. But no storm loses the last full peer, where [a fault lies](../bugs/council-restored-while-folders-arrive.md). |
| A damaged segment may wait for a neighbour. A damaged segment or archive may cost text. | They are parts of a base and of a cut. |
| A silent site is out of reach, and the operator resumes it. | The calm ends all silences, and a packet from a silent site fails the run. |
| The typist ends a run that a newcomer rejects. | Only where `joining` is right. |
| R3 does not hold a restore's report against a typed text. | There is none. Any text passes there, so a story should check one. |
| The invariant of pending seals passes over an unlisted document. **Not listed.** | It has no text to be checked against. |
| `site_bytes_per_day` leaves out the settling. | That is its definition. It cannot be compared with older figures. |

## As strict

| Check | Remark |
|---|---|
| A peer is credited with an edit for `reach` only once that is durable. | Stricter than crediting what it holds. Scenarios still credit unsynced edits, and look seldom. |
| The storm asks after the council by removing nobody. | Only the council answers that, and it begins no epoch. |
| `after_a_long_cut` waits for all 1,500 changes. | Its first phase is stricter, and both limits stand. The measured contact carries less, but it is meant to measure the cut. Why the old form began to fail was not traced. |
| Two known issues have become ordinary tests. | Stricter. `every_start_stays_in_memory` has left the open cases without being run. |
| The first checkpoint and epoch come from the founding. | They differ only for a fleet with a past. |
| New moves, pasts, histories and thresholds shift all seeds. | They only add draws. |
| The layers, the format's number in a message, and mypy skipping tests | No demand on the product has changed. |

## Since this reading

Folder storms run seeds 0 to 99 again, and the write-off has scripted tests. The false `reach` is mended, with a scripted test. [A second reader](#a-second-reading) has judged the changes below.

| Check | Now |
|---|---|
| `reach`, with folders | Stricter. In a small fleet, ids that came while their document was lacked count for `another-site` only once it has arrived. Scenarios still credit the whole version. No fault was planted. |
| `are_sure_to_link` | Stricter. A full and a partial peer count if the partial one can talk to no third. |
| A storm's client calls | Stricter. In a quarter of the seeds some appends wait for their sync, and the power goes as the author or a watcher hears of them. The text must be there at the next start, unless that disk was damaged. The fuzzer now notices if `sync-before-showing` is dropped. |
| The operator who follows advice | Stricter. It always brought in the full peers, and now does so only if status says so. It then has ten more minutes. |
| A report in a dropped folder, after a write-off | `unchecked` or `absent` was allowed, and is now demanded. Once the folder is back, the report may return to exactly its earlier verdict, which the judge had wrongly forbidden. If the judge never saw an earlier one, the report is left to the checks at the end. |
| The ten rules | Stories drop nine. Two tries at a story for `leave-unstranded` passed without the rule, probably since the drop's other conditions held it back. It stays with the model. |

### A second reading

By a reader who wrote none of it, from the lab's differences in a6b8b414. Nothing was built or run.

| Check | Verdict |
|---|---|
| `reach`, with folders | **As strict, and more.** It only takes credit away. |
| `are_sure_to_link` | **As strict, and more.** Every pair that counted still does. |
| A storm's client calls | **As strict, and more.** The step is new. It does not look at a disk that was damaged, which was added after three seeds had failed, nor at a document that cannot be read at the next start. Those are left to the older checks. |
| The operator who follows advice | **As strict.** It gives less help than before, and a second wait only where status asks for the full peers. A partial peer that is not awake passes for a full one and is brought in too, which the advice does not ask. |
| A report in a dropped folder | **Weaker but right** once the folder is back, and stricter until then. Only the very verdict from before passes unexamined, or one that the judge had never seen, as after a start. |
| The ten rules, and seeds 0 to 99 | **As strict, and more.** Nine stories and the hundred seeds are there. Still no test drops the product's `leave-unstranded`. |
