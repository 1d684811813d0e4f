# A folder is `leaving` for ever once the only base has dropped one

- Class: hang
- State: mended
- Found by: an independent test of folders and metered links, on real peers
- Cases: none
- Test: `a_camp_drops_a_folder_though_the_only_voter_has_chosen_few` in `rigs/lab/tests/simulated/camps.rs`

**How it showed.** The base dropped `fuel`, which it keeps as the only voter. A camp's `crew` was then still leaving after ten minutes, and cost it every edit.

**Cause.** A drop needed a voter that has chosen everything, and there was none.

**Fix.** Then most of the voters will do. A voter whose disk has everything gives its word as a keeper, since it can drop nothing itself without another's word.

**Left.** The camp's `reach` stays `this-peer` there, which says too little: the roster does not tell whether that voter has got every folder.
