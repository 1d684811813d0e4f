# A third reading: the checks changed since 6a32a1cf

By a reader who wrote none of the changes. The verdicts are model-labelled. They come from the diff of every existing test, and only the proof was tried on real peers.

## Weaker

| Check | How | Verdict |
|---|---|---|
| The checker's last look at reports | It allows `unchecked` for any delete that is written off. It does not ask whether the text was deleted again, as its comment says. The check after each poll allows that in fewer cases, and skips a start. | Too wide. It should demand that no target stands. Scripted tests pin `absent` and `unchecked`. [It now does](written-off-deletes.md). |
| The page's random colleague | For a paste in one patch, the record believes the peer's change. So a paste that dropped a word would pass, in half of the replacements. | Since mended for a paste that crosses nothing (7f782e9a). One that crosses another change is still believed. |
| The same, for `base-too-old` | A refusal passes if any covered character goes within the wait, also after the refusal. | Accepted. The API allows the refusal. |
| `a rival whose wording has yet to come`, and three neighbours | Undo need no longer work until the mark has both wordings. | Accepted. The old demand was a guess, and new cases demand that the text stays. |
| `bothTypeOver` | It waits for both wordings, so no browser test presses undo before they come. | Accepted, for the same reason. |
| The story `upgrade` | Either wording passes from either release. | Accepted. Each names the version as the cause. |
| `Voyage::sitting` | A word between two white spaces of a paste counts as written. | Accepted. Its typist did write it. |
| `scenarios/short/costs.json`, **in no list** | In `huts`, the limit of `delay_p99` rose from 10.4 to 11.7 s, of `delay_p50` from 4.2 to 4.6 s, and of allocations by 7%. In `return`, that of bytes rose by 4%. | The two delays themselves fell. Those allocations rose by 5% and those bytes by 3%, and the commit explains only the gains. Memory's limits fell by 12 to 27%. |
| The same file's `peak`, with lasting marks | The limit of bytes rose from 10.9 to 12.5, and of allocations by a third. That of `delay_p99` fell. | A real cost, and listed. With seven seeds at 10.2 to 10.8 bytes, a rise of 15% in those would now pass. |

## Stricter

| Check | Why |
|---|---|
| The oracle of settling | Its exception is gone, a side must be its own author's, and floors keep it from passing with no choices. |
| `a_side_with_thousands_of_scattered_later_keys_is_read_in_good_time` | It demands both whole choices, in the same time. |
| `fuzz --crossings` and `--corrections` | They keep every play and rule, and add more. |
| The known issues that must now pass | Same cases. The shipmate's has a power cut in place of a pause, and is judged at every moment. |
| `offered`, in the mirror's judge | It counts reports by document and copy, and puts each back. One corner is wider: a report excuses a recurring line that nobody has read. |
| `Ask::is_met_by` | What is left out must be among what was replaced. It counts characters, and not their order. |
| Searches of a disk, and `losses.rs` | They see into compressed frames. |
| `unsaved.test.ts` | It has the one patch of 1018d544 again. |

## As strict

| Check | Why |
|---|---|
| `a correction by hand leaves both wordings in the panel` | It demands another result, just as exactly. The old one undid a later correction. |
| `stranded_edits_are_reissued_as_the_model_does` | The model follows the new rule, and still allows one anchor. A scripted case pins the text. |
| `spoil_one`, in `fuzz --parcels` | The read comes before the state is noted, and before the parcel. Whatever the parcel changes still fails. |
| The tour's story | It waits for the frame that it types into. |
| The Fleet page's tests, and `render.test.ts` | Same facts, in other places. |
| In no list: the count of rejected edits, the model's bounds, the layers, and `t0` of a story's socket | The count has the same sum, and the others only add. |
| `a_documents_socket_does_not_wait_for_an_old_disk_to_catch_up`, and F2 in the judge | Both are as at 6a32a1cf again. So **the judge does not see** that a socket gives an old disk's text at once. |

## The last proof of [the old disk](../bugs/old-disk-passed-for-current.md)

**It is accepted for a word that has left no trace in reach, and rejected as a reason to close the bug.**

- The second row is sound, if no disk in contact has any trace of the word. The proof says "has had", but the peer itself had it.
- The third row needs S6 to cover `confirmed`. A crew that restarts at sea already stays unconfirmed for want of silent members. So confirming there is a sensible choice, and no necessity.
- **Its cases leave a gap.** The two histories are alike if nobody knows the id from "a cut or a version". The next sentence covers only a cut. A version, or an edit that names the word, is covered by neither.
  `has_proof` asks only half of the voters, and a peer that lacks folders goes only by the checkpoint.
- The sentence about cuts is a claim about the program, and names no test. It held in three trials of one run each, below.
- Sockets still break F2, which no proof covers.

In each trial the only voter and a second peer had shown a word, which was then cut. The second peer was put back from a backup, and both were read for 1,000 s on their clocks.

| The voter's disk | Who knew the cut | What came |
|---|---|---|
| Emptied | A camp without that folder | The write-off after 52 s, and only then `confirmed`. |
| Damaged at the word | The voter | The write-off and `confirmed` after 76 s. No confirmed text came before it. |
| Put back too | A camp without that folder | No write-off, and nobody was confirmed. The voter answered as unconfirmed after four minutes. The second peer still got 503 at the end. |
