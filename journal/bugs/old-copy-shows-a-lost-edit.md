# A damaged peer's old copy shows an edit that it has reported lost, and so a retry stands twice there

- Class: wrong
- State: mended
- Found by: the fuzzer, seed 3559096559 at 67d3942e. It fails at 14b8a757 too
- Cases: none
- Test: `an_edit_that_only_an_old_copy_still_has_is_not_lost` in `rigs/lab/tests/simulated/damage.rs`

**How it showed.** A removed peer with stranded edits saved another, and then damage took both the base and the journal of that document. It reported the edit as lost, and answered its retry with `NoSuchEdit`, though it still showed it.
In the script the retry takes effect, and the text stands twice on that peer until it is back in contact. Then it stands once.

**Cause.** An edit that is clear of the stranded text goes into the journal, and is also drawn into the old copy. The loss is true, since nothing issues it from there. With a sound base, a refresh takes it out of the old copy within seconds.
With a damaged one there is no refresh.

**Tried.** Nothing in code, for lack of time. To answer "saved" would be false, since the first try never reaches the fleet. A fix would strand the edit from the old copy.

**Mended since.** The old copy keeps each such change whole. So a start that finds the journal damaged strands those that it lacks, and the edit is not lost at all.
