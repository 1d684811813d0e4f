# While no checkpoint had any text, an emptied disk passed for a sound one

- Class: wrong
- State: mended
- Found by: an independent test of the core
- Test: `an_emptied_disk_knows_that_it_is_one_though_no_checkpoint_has_any_text` in `rigs/lab/tests/simulated/holding_back.rs`

**How it showed.** A fleet had written all its documents away from the council, and a laptop lost `data/`. For the whole catch-up it gave short lists and 404s.
It called the retry of a saved edit "not saved", so the edit was sent again and stood twice.

**Cause.** The sign of an emptied disk is that its own row is ahead of the checkpoint that it holds. That was asked late in a poll, and a checkpoint with no edits is held at once.

**Fix.** It is asked at each reading of the ledger, before any checkpoint is held. Both of the tester's cases then held on real peers.

**Cost.** None.

**What is left.** A newcomer stops joining once it holds a checkpoint. Until it has caught up it can then list too few documents, as any unconfirmed peer can.
