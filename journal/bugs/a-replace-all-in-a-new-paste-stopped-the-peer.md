# A replace-all in a large paste, soon after it, stopped the peer for 18 s

- Class: hang
- State: mended
- Found by: an independent test of the core
- Test: `so_does_a_replace_all_in_what_was_just_pasted`

**How it showed.** 8 MB were pasted, and 10,000 places in them were replaced while the paste's seal was pending. That took 18 s of the peer's one thread, and 0.5 s a minute later.

**Cause.** `Sealing::before` looked up all the places of the paste once for each patch. Ten times the rows took 54 times the steps.

**Fix.** It finds them once for each seal, and searches that list.
