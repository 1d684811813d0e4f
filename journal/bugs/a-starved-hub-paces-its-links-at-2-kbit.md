# A starved hub takes its own delays for slow links, and paces them at 2 kbit/s

- Class: hang
- State: mended
- Found by: `three-days.toml` on 30 hosts, at 16 edits a second on a clock 150 times as fast
- Cases: none
- Test: `a_starved_hub_does_not_take_its_own_delays_for_slow_links`, `a_starved_hub_sends_at_most_twice_what_a_truly_slow_link_carries`

**How it showed.** A hub's `status` gave 2 kbit/s for a dozen links of 352, for hours. Their stations never caught up, and held up cleanup.

**Cause.** Its packets left long after they were stamped, which passed for a queue. It sent for only a part of each long turn, and took what arrived for the link's rate.

**Fix.** Congestion control allows for the sender's own lag, once that is 1.5 s.

**Cost.** Such a hub sends about twice what a very thin link with a short queue carries. [The journal](../the-push-at-the-removal.md#links-at-2-kbits) has the numbers.
