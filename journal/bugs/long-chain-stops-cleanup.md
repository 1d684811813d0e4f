# Along a long chain of slow links, cleanup stopped

- Class: promise
- State: mended
- Found by: the audits of 0d7b917
- Cases: `wire-long-chain`
- Test: `voters_along_a_long_chain_of_slow_links_elect_a_leader_and_keep_it` in `rigs/lab/tests/simulated/elections.rs`

**How it showed.** 24 laptops in a chain, at 1.5 s a link, made two checkpoints in three hours (simulated).

**Cause.** The council's waits assumed that voters are a few links apart. A candidate began its next campaign before the votes of the last could come.

**Fix.** A routed message says how many links it has crossed, and each wait grows by 2 s for each beyond six to the farthest voter (`Turn::detour`). For links that are slower than that,
a campaign's time goes on doubling after every eight failures, to six minutes.

**Cost.** In a deep tree, a leader that is silent and seems in contact is replaced that much later.

**Independent reading.** Read, and its case run again. Only waits change. Nothing was found.
