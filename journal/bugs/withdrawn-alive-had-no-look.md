# A member's edit that was withdrawn alive was `unchecked`, though cleanup had waited for it

- Class: promise
- State: partly mended
- Cases: none
- Test: none yet

**How it showed.** One seed of `fuzz --voyages` in 1,500. A member's delete was withdrawn with another's dead change, and reached a cut as it was. The member stayed on its old copy for a minute, and
acknowledged that cut meanwhile.

**Cause.** `judge_stranded` looked at a stranded change that is back only if it was claimed, or the fleet had lacked it at a removal. This one had its look when the old copy went, and the markers had gone by then.

**Fix.** It looks at every one, unless damage has stranded it.

**Cost.** None.

**Still open.** The cause was read from the trace. No script shows it, and the seed has another history since, so the fix is unproven.
