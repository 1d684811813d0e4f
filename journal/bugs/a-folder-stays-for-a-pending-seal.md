# A dropped folder stays on the disk, for a seal that is never published

- Class: hang
- State: mended
- Found by: `driftline-lab fuzz --folders`, seed 1289 of an earlier build
- Cases: none
- Test: `a_damaged_slot_of_seals_keeps_no_folder` in `rigs/lab/tests/simulated/folders.rs`

**How it showed.** The folder was out of the lists, and was `leaving` for ever. So it went on costing its edits. Nothing was lost.

**Cause.** A folder is not dropped while a seal is pending in it, and any slot of seals was taken for one. But damage can leave a slot with no seal, and nothing publishes or deletes that.
The test shows this way to the fault. Seed 1289 passes now, but seeds have shifted, so it is not known that it went the same way.

**Cure.** Only a seal that is pending keeps a folder.
