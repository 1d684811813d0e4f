# `append` dropped its waiting lines when its terminal was closed

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: `append_drops_its_lines_at_a_hang_up`
- Test: `an_append_hands_its_lines_back_at_a_hang_up_unless_it_is_to_outlive_that`

**How it showed.** With the peer stopped, lines that waited were neither saved nor printed.

**Cause.** SIGHUP ended it at once.

**Fix.** It stops as for SIGTERM, unless it was started with SIGHUP ignored, as by `nohup`.
