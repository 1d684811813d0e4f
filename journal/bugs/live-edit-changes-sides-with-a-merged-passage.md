# An edit changed sides with a passage that its author had seen, and neither was reported as moved

- Class: wrong
- State: partly mended
- Found by: the fuzzer's voyages, in seed 782801175
- Test: `a_live_edit_is_reported_once_stranded_text_that_its_author_saw_has_passed_it` in `rigs/lab/tests/simulated/evidence.rs`

**How it showed.** As `ORDER`. Peer 5 had typed a passage at the start of a document, which died. Peer 7 merged it into its old copy, to the left of text that the shore had typed in the same gap, and then made an ordinary edit within the shore's text.
Peer 5 issued the passage again at the gap's right end. Peer 7 gave notice of a new order. Nothing was lost.

**Cause.** Peer 7's edit was never stranded, so it has no report. Peer 5 gave no notice, so it seems never to have shown the other order, and its passage had no anchor to lose.
This is close to the limit on [two concurrent inserts](../notices-of-a-new-order.md), but here one of the authors had seen both. A merge and a re-issue would have to choose the same end of a gap.

**Options.**

| Option | Verdict |
|---|---|
| All holders choose the same end. | Not built. The end depends on whether the fleet has shown the passage, and holders that are apart know that differently. |
| Strand every edit that stands in text which the passage's author may lack. | Not built. A bystander's edits would wait for the council again. |
| Report every own edit that a notice names. | Not built. One passage would give reports to hundreds of keystrokes that were typed without it, and a compacted edit has lost its text. |
| Report those that were made in sight of the passage. | Chosen. |

**Mended.** An old copy keeps its peer's live changes that were made on it, or that followed a dead change in the journal. It had kept the first kind until the next refresh only. If a notice names one, that gets a report.

**Left.** An edit that was compacted before the passage was withdrawn there has only the notice. That takes a cut which has the edit and lacks the passage before it in the journal. No seed has shown that.

Voyage 1954965086 failed in the same way at b400a554, and passes with one such report.
