# Changed checks since 286ce816

By a reader who wrote none of them, nor any of the product. The verdicts are model-labelled. They come from reading, except where a run is named. The last commit read is 2a8e42cb.

## Wrongly weaker

| Check | What now passes |
|---|---|
| [A copy that comes late](a-copy-that-comes-late.md) | Seed 578, whose stall of ten minutes is not traced. |
| [A successor's reports after an erasure](reports-after-an-erasure.md) | A shortened report, if any document that was given up has been erased or emptied. |

## Weaker at first, then mended and read again

| Check | What had passed | Now |
|---|---|---|
| [Three excuses of the random days](random-days-excuse-only-a-second-writer.md) | A typed line that goes though the save has it | Each is as narrow as its reason. |
| `two_camps_exchange_their_folder_with_no_full_peer` | 30 s for an edit, where the expected failure had 15 | 15 s, and 30 only in its new metered case. |
| [A correction in text that was put back](known-issues-of-conflicts.md) | A false conflict that goes at some time | It must be gone ten seconds after rest. |
| A voter that wrecks every election | Its expected failure had gone, though a revocation alone still fails. | It is back, beside the test that also gives `restore-council`. |

## Weaker, with a reason

| Check | Was the old one wrong? | What now passes |
|---|---|---|
| Two double clicks are tried only in Chromium | Yes, by its author's probe: Firefox's driver sends single clicks. | A fault of a double click that only Firefox has. |
| `text_that_was_brought_home_stands_once_when_a_member_carries_it_in_too` has moved to the simulator | No reason is recorded. | It demands the same text, and one more. But its carrier no longer restarts, and the real command is not used. |
| `a_step_that_both_add_in_different_places…` | No. It is the cost of offering no side that relies on a twin. | That side is shown in part, and cannot be chosen. The demand is as exact. |
| [A verdict behind a refusal, and an erasure in a successor](reverts-refusals-and-successors.md) | Yes: both blamed a sound peer. | Just those cases. |
| [A ship names no unproven newcomer](strangers-are-rationed.md) | No. It is the cost of a fix. | A ship's `status` that does not say why nothing passes. |
| `a_box_can_be_unticked_after_a_colleagues_entry` | No. It was new, and that part of its fix was undone for undoing a correction. | A needless conflict. The text is exact, and the entry still may not double. |
| [Two waits in the bill's tests](the-bills-tests-under-load.md) | Yes: both raced. | A few probes from the hub, and a late end of metering. |
| [The random days](random-days-excuse-only-a-second-writer.md) | They lose a wide excuse, and gain three narrow ones. Run against an old `mirror`, they caught all that they had caught, and more. | A repeated change that takes another editor's line in the same folder. |
| [A power cut at a give-up](a-power-cut-at-a-give-up.md) | Yes: it blamed a sound peer. | Just that case. |
| [Reports after an emptying, or on a peer that has lacked folders](reports-after-an-erasure.md) | It demanded the secret. | A report with less text, or on such a peer none. |
| [Two people undo once their conflict shows](undo-waits-for-the-conflict.md) | It demanded a guess. | An undo before the mark that does nothing. |

## The two [that were wrongly weaker](since-df0ec23d.md)

| Check | Is it strict again? |
|---|---|
| Crossings | Yes. Each seed is first played with no further edits, under all rules. A metered seed whose change arrives is still left unjudged in its second play, but some must be held back. |
| `busy` under overload | Yes in `headroom` and `headroom-steps`. `overload-quick` demands 10,000 saved edits, about one in 20 of those offered, so it catches only a fleet that nearly stops. `overload` has no least number. |

## As strict, or stricter

| Check | Verdict |
|---|---|
| A thief's guests | The old one could meet the name in another line. The line that it now forbids is printed whenever any guest would be taken, and the next assertion proves its wording. |
| `access.test.ts` | As exact, for an entry that now ends its line. |
| Later holders, and the ship's loss in `emptying.rs` | Stricter. Only stranded text may move, each character once, and the loss is exact. |
| `import_fills_in_a_part_of_another_form` | Stricter: the same text, and a warning too. |
| `rigs/each-alone` | The same tests run. It was run on a mock: a failure, an abort, a name that matches nothing, an empty list and a listing that fails each fail it. |
| [Waiting for an erasure](waiting-for-an-erasure.md), [a start's free port](races.md), files that tests close with a lock | The old ones raced. The demands are the same, or more. |
| `a_stale_save_beside_a_copy_is_no_rotation` | The same text, after a second look. It now always meets the open file that it had met by chance. |
| [Three reverts](reverts-refusals-and-successors.md) | As exact, with a line that used to be lost. |
| Random write-offs | Each seed first plays its old story, draw for draw, and then one with readers. |
| Other expected failures that are now plain tests | They demand the right result on the same input. |
| The layers of the protocol | `retyped` has moved down a layer. There is still no circle. |
| `it_takes_two_voters_clocks_to_end_a_ticket` | It went with its fix, which was undone. The bug has an expected failure. |
| [Four tests of strangers](strangers-are-rationed.md), and set-ups that are now shared with new expected failures | Their inputs, limits and demands are the same. |
| Undo beside a colleague's typing | Stricter: the text must also outlast four series of redos. |
| The simulator's judge of waits | Stricter. No lack of contact excuses an edit that is missing within one side of a partition. |
| `known_issue_a_few_invented_words_stay_unmarked` has another seed | The old seed is mended, and is kept in a plain test. |
| The planted patches | Only their context has changed. |
