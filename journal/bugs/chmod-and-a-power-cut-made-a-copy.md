# `chmod -R` and a later power cut made a sound disk a copy

- Class: hang
- State: mended
- Found by: an independent test of the core
- Cases: an idle lone voter on ext4, with the cut 20 s or 150 s later
- Test: `a_chmod_beside_an_idle_peer_and_then_a_power_cut_make_no_copy`

**How it showed.** The voter waited for `restore-council`.

**Cause.** After a power cut the tally may lag, so a start goes by the logs' change times, and `chmod` moves those. The tally stayed open for as long as the peer ran.

**Fix.** After five to ten quiet seconds the tally is synced and closed, as at a stop. A start then needs no times.

**Cost.** Two syncs of the folder for each such pause. One of them comes before the next save.

**Left.** A `chmod` after the last commit, with a cut within those seconds. Nothing tells that from a restore in place that keeps the files' other times.
