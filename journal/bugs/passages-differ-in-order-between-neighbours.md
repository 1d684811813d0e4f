# Two peers in contact show passages in different orders

- Class: promise
- State: open
- Found by: the fuzzer, in voyage 689341489
- Test: `known_issue_two_peers_in_contact_show_passages_in_different_orders` in `rigs/lab/tests/simulated/fuzzer.rs`, which replays the seed

**How it showed.** As `APART`, between two peers in contact. Their texts have nearly the same characters, with two passages in another order. The voyage ends there, so it is not known whether they come to agree. It fails at 88f13e35 too.

**Cause.** Not traced. No fix has been tried.
