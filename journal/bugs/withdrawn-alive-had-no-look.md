# A member's edit that was withdrawn alive was `unchecked`, though cleanup had waited for it

- Class: promise
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `a_delete_that_was_withdrawn_alive_has_its_look_before_the_markers_go` in `rigs/lab/tests/simulated/evidence.rs`

**How it showed.** One seed of `fuzz --voyages` in 1,500. A member's delete was withdrawn with another's dead change, and reached a cut as it was. The member stayed on its old copy for a minute, and
acknowledged that cut meanwhile.

**Cause.** `judge_stranded` looked at a stranded change that is back only if it was claimed, or the fleet had lacked it at a removal. This one had its look when the old copy went, and the markers had gone by then.

**Fix.** It looks at every one, unless damage has stranded it.

**Cost.** None.

**Independent reading.** The cause had only been read from a trace. The test is a script of it, which fails without the fix.
