# Without a peer that held every folder, the council could not be restored

- Class: promise
- State: mended
- Found by: an independent reading of the limits
- Cases: `last_copies.py only_camps_are_left`
- Test: `a_camp_restores_the_council_and_a_new_base_gets_every_folder_that_a_camp_had`, and the two after it in `rigs/lab/tests/simulated/dropping.rs`

**How it showed.** The only full peer is lost with its key. A camp's `restore-council` was refused. The camps kept their text, but nobody could join, and cleanup had stopped.

**Cause.** The peer that restores stands for the whole cut. A camp's ids include those of folders that it has never seen, so its write-off would have taken those without a trace.

**Fix.** A camp may restore. While it is the only voter and lacks folders it holds no newer checkpoint, and so can join the folders of the other camps. If a full peer returns, nothing is lost.
A second `restore-council` writes off the rest. That write-off names the whole cut, so any peer that turns up with another folder [puts it back](../putting-text-back.md).

**Tried.** At first the camp went on holding its own new checkpoints. Then no other camp could list its folders as of those, and their text came back only by being typed again.

**Cost.** That still happens to a camp that held an older checkpoint than the one that restores. Cleanup waits until the write-off.
