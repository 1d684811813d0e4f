# Six storms in 5,000 fail, and one loses an edit on a damaged disk

- Class: lost
- State: open
- Found by: `driftline-lab fuzz --first 2579584924 --seeds 5000`, at 9e573b87
- Test: none

None is traced to its cause, and each may be the product's fault or the judge's.

| Seed | What fails |
|---|---|
| 2579587306 | A saved edit is on no peer at the end. Damage took the edits on both sides of it, its anchor among them, while its author had no parent. That author later had two old or empty disks. |
| 2579587084, 2579589000 | After damage, a peer shows an edit, and answers its retry with `edit-lost`. |
| 2579589378 | After damage, a delete is reported `exact`, where the judge wants `unchecked`. |
| 2579587974 | An old or empty disk acknowledges a checkpoint after a give-up, and does not show one of its edits. [One like it](untraced-failures-with-folders.md) looked like the judge's fault. |
| 2579588384 | A newcomer gives no true reason for its wait. |
