# A third laptop never got the markers that one shipmate had lent to another

- Class: promise
- State: mended
- Found by: an independent tester of the fixes for crews
- Cases: none
- Test: `shipmates_go_on_syncing_if_the_link_drops_during_a_preview` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** In 1 of 8 runs on real peers, with three laptops aboard and the link down during a preview, two showed each other's edits and the third hid one's for the whole outage.

**Cause.** It asked the gateway, which sent its own preview before the markers had come there. Nobody asks twice.

**Fix.** A preview that was lent goes again when it gains markers.

**Cost.** It crosses the site's network once more.
