# Six storms in 5,000 failed, and one seemed to lose an edit on a damaged disk

- Class: lost
- State: mended
- Found by: `driftline-lab fuzz --first 2579584924 --seeds 5000`, at 9e573b87
- Test: `every_kept_history_passes` in `rigs/lab/tests/simulated/fuzzer.rs`, and those of the bugs below

| Seed | What failed | Cause |
|---|---|---|
| 2579587306 | A saved edit is on no peer at the end. | Nineteen blobs vanished at once on a peer that was cut off, and one had the edit's only copy. The loss was reported. [The judge took a spent log for a second copy](../changed-checks/spent-logs.md). |
| 2579587084, 2579589000 | A peer shows an edit, and answers its retry with `edit-lost`. | [An old copy outlived its changes](old-copy-outlived-its-changes.md). |
| 2579589378 | A delete is reported `exact`, where the judge wants `unchecked`. | [A case that was opened again revived an old verdict](reopened-case-revived-an-exact.md). |
| 2579587974 | An old or empty disk acknowledges a checkpoint after a give-up, and does not show one of its edits. | [The judge](../changed-checks/storms-with-folders.md). |
| 2579588384 | A newcomer gives no true reason for its wait. | [Its own bug](newcomer-waits-with-no-true-reason.md). |
