# Changed checks from 0275cf87 to b8467928

By a reader who wrote none of them, nor any of the product. Every verdict comes from reading: nothing was run, and no seed was replayed. No existing scenario has changed.

## Weaker

| Check | Was the old one wrong? | What now passes |
|---|---|---|
| [The tests that use `write_off_without_the_author`](text-that-is-put-back.md) | In part: they expect the text to stay lost. They now drop the rule `PutBack`, which no real peer does. | A wrong `absent` or `moved` in these stories once text is put back. Retries have a new test with the rule. |
| [An `emptied` loss](text-that-is-put-back.md) | Yes: a removed peer is owed one. | In the simulator, also one on a peer that was never removed. The outside judge demands a removal, but takes any request to empty the trash, even a refused one. |
| [The doubt on a refusal](refusals-in-doubt.md) | Yes, after a lost disk. | A needless doubt on those refusals, from a peer that has lost nothing. |
| [The seeds of `typing.test.ts`](made-strict-again.md#causes-of-failing-by-chance) | No, but fresh seeds could fail it by chance. | A fault outside its 50 fixed seeds, until somebody runs `make fuzz-page`. |
| The days in a mirrored folder (ff589a21) | Not shown. The commit gives no reason. | A checkout of a file of blank lines is no longer drawn. |
| `a_year_of_the_median_documents_history_is_read` | No. It was a measurement outside `make test`, and was deleted. | A slow or wrong read of a year's history. [The journal](../history.md) still gives its command, which now runs nothing. |

## What the new oracles excuse

| Oracle | Verdict |
|---|---|
| [History](../history-as-shown.md#what-the-oracle-excuses) | Fair: no fault excuses a text that was never shown. One excuse is wider than that list says. After any damage, or once the shelves pass half the cap, no earlier version is owed. So a cap that drops too much would pass. |
| [Files](../../docs/files-internals.md) | Fair for lines that are written once. But once an editor has touched a blank line, a `---` or an `All well here`, every line that reads the same may go, a colleague's too. Their doubling is not checked. That page's "A colleague's line is never excused" is too strong. |
| Crossings | Exact where there is no conflict. But any conflict excuses an undone change: unless both changes lie within a line, its new words need be in neither the text nor a side. Partial sides are not judged, and only a lone conflict is settled. |
| `the_deletions_of_the_first_ship_to_return_to_an_emptied_document_stand` | It also passes if a note that was appended comes to stand before the whole text. |

## As strict, or stricter

| Check | Verdict |
|---|---|
| [Text that is put back unasked](text-that-is-put-back.md) | At first it was weaker: the checker let text go back twice, and the judge took an `emptied` loss with no emptying. Both were mended and read again. The checker counts characters, and not their order. |
| `cross_an_emptying`, and the retry in `homecoming.rs` (e3c4b309) | The first demanded that a deleted word come back. It still demands the exact loss. The retry has moved to a test of 16 runs, which demands the exact text, but no particular answer. |
| [A deleted line](a-deleted-line-beside-a-changed-one.md), [a document that is moved out](a-document-that-is-moved-out.md), [a camp's collisions](collisions-at-a-camp.md), [a council of copies](council-of-copies.md), [a timed-out revocation](a-timed-out-revocation-before-a-restoration.md), [two words of a sentence](sentences-and-seals.md) | Each old one demanded a bug, or relied on one. The new ones are as exact. |
| [The last look beside a preview, and the damaged `Soundings`](sentences-and-seals.md) | As strict. What such a document must show includes all that the peer holds. |
| [A quiet second](a-quiet-second.md), [an emptying by name](drops-and-emptyings.md), `alone_and_damaged` | Only the set-up has changed. The last runs its clock at real speed, so that no compaction takes the edit that it must damage. |
| [An erasure's files](an-erasure-leaves-nothing.md) | The limit of 200 bytes has gone, and every frame is accounted for in its place. History's oracle also searches the files for the secret. |
| `return.test.ts` | The same demand, with a failure that shows the notice. The product was mended. |
| `keys.test.ts` | Stricter: one text, where two passed. |
| [Wine, and a search during a choice of folders](made-strict-again.md), `after_a_long_cut` | Strict again. The first has not been run since. |
| Confirmed previews, a laptop that has moved to a silent site, the exit code of `restore --all`, a flood of echoes, a dropped folder's packets | Accepted. A moved laptop may now talk within its own site. The others are stricter. |
| The simulator's chapters, the recorder's tests, the tests of `unseen.rs`, a long settlement's second copy | Rewritten for new designs, and they still demand exact results. One test of `unseen.rs` demanded [a guess](../bugs/mirror-guessed-what-an-editor-had.md), and has gone. |
| The kept folders of format 10 (7a2c12fa) | Made anew, before that format's release. No test opens one from 0275cf87 any longer. |
