# Two judges from outside became one

By the author of [the merge](../one-judge.md), who wrote none of the product. The old ones are `rigs/promises/src/judge` and `rigs/stories/judge.py` at b400a554.

Where both judged one promise, the new rule fails on whatever the runs' judge failed on, in every record. It fails `strictly`, which is in the stories only, on whatever else theirs failed on.

| The runs' judge | The stories' | Now, in `rigs/judge` |
|---|---|---|
| `facts`, `views`, `folders` | `read_*`, `requests` | `facts`, `network`, `roster`; `rules/texts`, `requests` |
| `memory` | `continuity`, `catching_up`, `survival` | `continuity`, `catching_up`, `survival` |
| `order`, `bounds`, `notices` | `order`, `notices` | `order`, `bounds` |
| `reports`, `exact` | `reports_owed`, `reports_true` | `reports`, `outcomes` |
| `markers`, `reach`, `search` | `markers`, `memory`, `honesty` | `cleanup`, `reach`, `search` |
| `roster`, `revocation` | `membership`, `revoked_edit` | `membership`, `revocation` |
| `absence` | `progress`, `at_rest`, `folders` | `progress`, `folders`, `faults` |

## Weaker

| Check | Why |
|---|---|
| A footing goes by the checkpoints that its author held, not those that it had read of. | [Both were wrong](../bugs/provisional-report-gives-another-reason.md). This was changed after a story had failed on it. |
| In a run, a notice whose passage is cut short by "…" also tells of what the text had between its ends. | The product shortens long passages. The stories took any such notice for any pair, so there it is stricter. |
| After a write-off or a wrecked disk, a character that went with its author's disk counts as gone, for `moved` and `already-gone`. | The stories excused any lost disk, and the runs none. `worse_damage` 177125197 has such a true report. No run wrecks a disk. |
| In a story, `changed-sides` is true if any two texts disagree. | The runs' rule. The stories compared each text only with the one before it and the last. But they took any deleted neighbour as well, and that has gone. |
| In a story, the first text on a new disk is not compared with the last on the old one. | It still is with the last text of all, and in the one order. That leaves only characters that were reported `exact` and deleted later. |
| A search during which its camp chose fewer than all folders need not find. | The old check was wrong too: it looked only before and after. In seed 776116977 a camp dropped a folder and added it again within one search. Changed after that failure. |

## Stricter

| Check | How |
|---|---|
| **Delivery within one side, with `--folders`** | A camp is owed each folder that it has chosen and does not call `arriving`, and the first peer's edits are owed even if that is a camp. No camp chooses meanwhile, since a drop would otherwise end nearly every wait. |
| A camp's search | It must also find what it leaves out of its list, if a read serves that in a chosen folder and none is arriving. |
| A camp's `shown: false` | Every answer is recorded. The judge excuses one by the record of choices, as in the stories. |
| Reports under `/names`, with `--folders` | They are judged: each must refuse a rename to that name by an expelled peer. The first draft did not know their wording, and failed a true one in seed 776116966. |
| A camp as the operator | It removes, retires and invites as often as any other peer. It is passed over only to vote alone, or to restore the council. |
| The runs | Cuts are combined, so markers, `reach` and `confirmed` are judged on both sides of each. A marker is owed for what only a socket showed. A disk that is lost later excuses nothing before. A report with an unknown id fails even after a lost disk, and so does a delete's with any text. |
| The stories | They get all of the runs' rules: an insert's bounds, the reason for each `moved`, provisional reports, each hit of a search, and that any part of an edit vouches for all of it. An old disk is held to what its backup had. |
| `rigs/networks` | A stop must be clean. |

## Otherwise changed

- Breaches have the ids of the list in both rigs. [The tables](../../rigs/promises/README.md#the-promises) give them. Tags that only named the circumstances, such as `-after-damage`, have gone.
- The 34 unit tests of the runs' judge are in `rigs/judge/tests`, with the same names and cases, on four peers in place of nine. They now demand the tag too.
- The planted bug `gone-called-exact` had come to show as a false `unchecked`, which passed as `reports-true`. It is now planted where the outcome is worked out, and must be caught as `R4/false-exact`.
- Peers in Python all run with `--until-stdin-closes`. No case's steps or demands have changed.
- In the simulated tests, `Fleet::seat` stands for the two calls that about 130 of them made, and two tests of `mending` call the helper that they had a copy of.

## An independent reading

A reader who wrote none of it compared the judges rule by rule, and on 29 doctored records. They found four things weaker that the first draft of this list had missed or excused. All are mended, and the reader then found it **as strict**. The rules for renames and for a search during a drop were corrected after that.

- Any plain delete could be called `moved`.
- A member whose last list of reports went unanswered owed none.
- One unrelated notice with "…" excused every change of order in its document.
- `running.json` was deleted before each start, so no run started on a stale one.
