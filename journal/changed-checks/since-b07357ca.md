# A second reading of the checks that changed since b07357ca

An independent reader went through the diff up to 596d6e4a, and ran nothing. So the remedies are untried.

## Weaker

| Check | What it now lets pass | The reason | To make it strict |
|---|---|---|---|
| [`overload`](users-hold-back-in-an-overload.md) | Its users hold back, so no scenario has clients that send ahead without bound. Without that the full run did not settle in time. | Half sound. That `busy` fails is stricter, and the time limit rested on shed load. But the workload changed. | Keep it, and add a copy of `overload-quick.toml` with no `overload = true` and `settle = "10m"`. |
| [An undone delete](an-undone-delete-beneath-an-old-copy.md) | `unchecked`, whether an old copy is shown or not. | Sound, but the waiver is wider than it. | Let `Inspector` tell `shows_old_copy`, and demand that in the waiver in `Fleet::due`. |
| [Delivery at rest](emptied-bytes-wait-for-members.md) | One peer of another site that does not list a once emptied blob turns the check off, though others count. | Sound for that peer alone. | In `check_the_end`: all of them `is_elsewhere`, and any of them `counts`. |
| The attachments' `crossings.rs`. Not declared. | Half of the seeds are judged only after `rest()` has tidied the tables. | None is given. | Judge, call `rest()`, and judge again. |
| `judge_text` in `fuzz/logs.rs`. Not declared. | Any white space at the end of a log with one entry, in the old runs too. | Sound only for a first text with no last line break. | Drop the `trim_end`, and add the break only if the text equals `FIRST_TEXT.trim_end()`. |

## New checks with a wide excuse

- **`damage` still excuses a blob for good,** on every peer, since `spoiled` never shrinks. That now holds only in `check_what_is_called_safe`, and excuses no loss. To narrow it, keep `(peer, blob)`, drop the filter, and let such a copy count in `is_elsewhere`.
- `is_excused` takes any line of a peer that is not in step, and outlasts a new addition of those bytes. It should leave out `State::Emptied` and whatever is `owed()`.
- `--fences` waives "a side is missing" for every conflict, crowded or not. The usual runs keep that check.

## As strict, or stricter

- [A restore with no plans](a-restore-with-no-plans-brings-no-attachment.md), [a week by the clock](a-week-by-the-clock.md), the other rows on emptied bytes, and the removed ship's test, which must now pass. No case in `rigs/cases/controlled` has changed since it came in.
- [A rival takes the path](a-rival-takes-the-path.md). But the heir may always keep its other name too, where its comment allows that only if the same bytes were put there.
- The removed unit tests of overload asserted the rule. `a_recall_of_an_older_edit_leaves_the_reach_of_the_last` still holds a recall behind an edit. Nothing demands any more that a ping overtakes edits.
- The real lab's last look. Past 16 documents it judges a preview as before, which can fail a sound peer.
- Not declared: the paste test no longer demands that other words over an unseen delete are accepted, since they are now refused on purpose. The attachments' oracle draws other stories from its seeds, of 200 steps for 150. Two kept histories were renewed.

## [That no rule can tell](../no-line-goes-to-a-report.md)

It holds for what `mirror` observes: the two stories give the same notices and bytes, so any rule treats them alike. The same goes for `is_a_choice`.

It does not show that the loss cannot be mended. To keep the line in both stories loses nothing, and passed the strict judge. Its price is needless conflicts: 18% of the saves of a writer who reopens the file, for 4%.
That is a trade which was declined, so the bug is rightly listed as open.

## Since then

The crossings of attachments are judged both before and after their rest, and `fuzz --logs` excuses only the first text that has no last line break. Both are as that reader asked.
So is `make real-flood`, though it is too long for `make test`.
Nobody has read [kills put off no base](kills-put-off-no-base.md) or [a stall takes time](a-stall-takes-time.md).
