# Changed promises, and the checks on real peers, since d614c6e3

By a reader who wrote none of the product. Every difference in `rigs/stories`, in `rigs/promises/src` and in [the promises](../../rigs/promises/README.md) was read. The brief's five promises are unchanged.

## Lines of the list

| Line | Change | Verdict |
|---|---|---|
| T3 | Adds that no peer changes an order without a true notice. Admits that two concurrent inserts may have only that. | **Agreed.** The old sentence stays whole, and both judges still fail a swap that no `moved` explains. |
| T7 | A name is one document until it is renamed or deleted. | **Agreed.** Renaming cannot be had otherwise, and nothing changes for those who never rename. D1 to D4 say what holds afterwards. |
| R4 | Its exceptions went. | **Agreed**: stronger. |
| R5 | Adds `absent`, and the three reasons for `moved`. Its exception went. | **Agreed**, though it is wider in one way: an insert between the very neighbours that its author saw is `moved` if its footing has gone. That tells a true thing, that the whole passage has moved. The outside check now demands the stated reason. The stories' judge takes any true one. |
| R6 | A final report may turn to or from `absent` after a write-off. | **Agreed.** Otherwise it would go on saying `exact` of text that is gone. |
| F1 | Admits that copies on most voters wait for an operator. | **Agreed.** It costs time, where going on could fork the fleet. Editing and delivery do not wait. |
| F12 | Only a newer format stops a peer. `data` runs once too. | **Agreed.** An older format is converted, which F14 promises. |
| A1 | The sentence stays. It admits the exceptions that the manual has. | **Agreed.** Refusing a lost edit's retry is the safer answer. The judge excuses none of them. |
| I2 | The sentence stays. Its exceptions are narrower. | **Agreed.** |

F14, F15, A10, D1 to D4, K1, K2 and I6 are new.

## Checks that others changed

| Check | Change | Verdict |
|---|---|---|
| The stories' R6 | Any change to or from `absent` passed. | **Too wide**: the line asks for a write-off. The judge now does too. |
| The story `imports` | A row that both sides changed need no longer merge, but must be kept and under a conflict. | **Weaker, by design**, and agreed: merging within a line was a guess. But one conflict over the whole table excused every row. It now also demands that no undisputed old row stays, and that an import after the colleague's edit makes no row that nobody wrote. |
| The story `one_sector` | Not changed, and it still aimed at a file `log`, which is gone. | It now aims at the two new logs. |
| `lost_cut`, `backups_of_three_days`, `whole_council`, M7 | An operator restores a council of copies. | **Agreed**, with F1. A council of sound voters must still refuse, and M7 now counts only the copies since the last restoration. |
| `unchecked`, in both judges | Only the author's own deletes excuse it, or the loss of the very disk that saved the edit. They may now be of any possible footing. | **Agreed**: stricter in two ways, and wider as far as R5 is. |
| `moved`, in the outside check | Any character back to one that was three checkpoints old may pass for the footing. | **Agreed.** Nothing outside says which it was. |
| Harm to the last commit, and backups | They follow the new logs and the tally. | **Agreed**: the same demands. |

## Checks that this reader changed

| Check | Change |
|---|---|
| The story `commands` | `../up`, and `case.md` beside `Case.md`, must be refused as new names. They are then made by their identities, and must still come through an export as before. |
| The story `imports` | If the file changes the last row and adds one, while a colleague adds one too, the file's must now come first. Seed 576956833 failed on the old order. The old `import` got that by guessing which of the two lines was the correction. The order is still demanded exactly, `import` names the place, and the manual says so. |
| The footing, in the outside check | Checkpoints that went with a disk no longer count as its author's. In seed 751488564 a peer typed on a backup that was taken just after the anchor came, and the judge took that anchor to be long settled. So it refused a true `footing-gone`. |
