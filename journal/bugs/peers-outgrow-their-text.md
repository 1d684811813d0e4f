# With everyone in contact, a whole peer took more than four times its text

- Class: promise
- State: partly mended
- Found by: runs of the simulator at scale
- Cases: `memory-in-a-return`, `memory-among-700-sites`
- Test: `what_is_kept_for_reports_takes_under_a_hundred_bytes_an_edit` in `crates/protocol/src/reports/receipts.rs`; `among_700_sites_a_hub_has_more_children_than_fit_its_memory_only_if_nobody_else_can_relay` in `crates/protocol/src/network/overlay/plan.rs`

**How it showed.** `memory_multiple` has a bound of 4. It was 17.4 on a laptop that returned with 70,000 edits, and 7.9 on a hub among 700 sites (simulated).

**Cause.** We sampled the allocations of the heaviest peer.

- In the return, 25 of 36 MiB were a map of its receipts, which is kept between the looks that make reports.
- The hub had 174 children, and the coders of their links took some 60 of its 73 MiB.

**Fix.** Those receipts are kept as they are stored, with a sorted index, and the return stays within the allowance. The plan gives a site over 80 children only if the others could not carry the load, and the 700 sites then have 0.44, with a peak of 39 MiB where it was 100.

**Cost.** A report decodes its receipt. In a fleet with over 80 sites for each hub, some are one hop further away.

**Not tried.** By our arithmetic, beginning the coders afresh after a surge would leave a multiple near 5. Sharing one [was taken out](../one-coder-for-a-hub.md).

**Left.** A hub still takes every site that nobody else can feed. The returning laptop still peaks at 89 MiB for the moments in which it issues its edits again, which the gate does not sample.
