# On a busy machine, the tour's typing jumped to the top, and the whole plan became a conflict

- Class: wrong
- State: mended
- Found by: `make test` at f32e1b86, under a load of about 80
- Test: `its story holds through typing, Restore, double clicks and reloads`, and `keys_at_the_end_of_a_fresh_paste_do_not_widen_a_conflict_within_it` in `rigs/lab/tests/simulated/conflicts/marks.rs`

**How it showed.** " Or later." was typed in a new plan, just before the link was cut. Its last three keys stood at the start of the text, and the conflict about one number covered the whole plan.

**Causes.** The stray keys were a race in the test. They touched their author's fresh paste, so one wording had both, and it answered a conflict in the middle of that paste with all of it.

**Fix.** A wording is no side of a conflict that lies within one of its pastes, if every party had that paste.
