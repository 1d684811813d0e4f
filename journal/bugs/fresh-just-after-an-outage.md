# When its link came back, a ship called a text `fresh` that lacked the edits of the outage

- Class: wrong
- State: mended
- Found by: an independent test of the core
- Cases: none
- Test: `a_ship_whose_link_comes_back_is_not_fresh_before_the_edits_of_the_outage_have_come` in `rigs/lab/tests/simulated/priority.rs`

**How it showed.** After an outage that the session outlived, `fresh` was true with the old text for 0.3 s at 352 kbit/s, and 3 s at 8. A program that waited for `fresh` nearly always read that text.

**Cause.** A stall only hid the neighbour's last word, that it owed nothing. The first packet brought that word back.

**Fix.** A stall ends the word, and the neighbour is asked again once the link is back, as after a sleep. Shipmates go by [their gateway's doubt](shipmates-fresh-without-a-parent.md).

**Cost.** A round trip after each stall in which nothing is fresh, so edits made in it are sealed, and two short messages each way.
