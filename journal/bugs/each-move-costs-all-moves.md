# After a folder is renamed, each move into it costs 165 kB

- Class: promise
- State: partly mended
- Found by: an independent test of folders and metered links, on real peers
- Cases: none
- Test: `a_move_into_a_folder_that_was_renamed_does_not_send_all_its_names_again_and_again` in `rigs/lab/tests/simulated/camps.rs`

**How it showed.** A metered camp held a folder of 2,000 documents that had once been renamed. Each document that was moved into it cost the link 165 kB, against 3 kB in any other folder.

**Cause.** A selection names each moved document. It crossed whole three times: as what the camp sought, as the part that was listed, and in the next subscription.

**Fix.** The first two now name only what is new, and a long selection is compressed. The same moves cost under 30 kB each.

**Left.** Each subscription still names them all, so names that compress badly cost about ten bytes each.
