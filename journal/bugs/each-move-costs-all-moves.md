# After a folder is renamed, each move into it costs 165 kB

- Class: promise
- State: partly mended
- Found by: an independent test of folders and metered links, on real peers
- Cases: none
- Test: `a_move_into_a_folder_that_was_renamed_does_not_send_all_its_names_again_and_again` and `nor_does_it_if_they_compress_badly` in `rigs/lab/tests/simulated/camps.rs`

**How it showed.** A metered camp held a folder of 2,000 documents that had once been renamed. Each document that was moved into it cost the link 165 kB, against 3 kB in any other folder.

**Cause.** A selection names each moved document. It crossed whole three times: as what the camp sought, as the part that was listed, and in the next subscription.

**Fix.** The first two now name only what is new, and a long selection is compressed. The same moves cost under 30 kB each.

A selection is compressed in parts of about 8 kB, so one more name changes few of the chunks that the neighbour has kept.

**Left.** A subscription that is too short to go in chunks, which is 20 kB at most, still names them all. A peer ends its links when its selection changes, so a difference from the last one would need state on both disks.
