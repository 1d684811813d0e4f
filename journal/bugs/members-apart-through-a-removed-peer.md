# Two members do not sync through one removed peer

- Class: promise
- State: open
- Found by: a tester of the core
- Test: `known_issue_two_members_do_not_sync_through_one_removed_peer` in `rigs/lab/tests/simulated/chains.rs`

**How it showed.** A removed laptop stood between two members that did not reach each other, with no council in reach. One of them exchanged nothing for 30 minutes. Nothing is lost.

**Cause.** A guest has one host, and a member links to a removed peer only for a newer roster.

**Tried.** Nothing in code. [The crew's tree](crew-in-a-chain.md) joins only removed peers. A second host would have to be left as soon as the two members' trees meet, and a guest is not told who is in them.
