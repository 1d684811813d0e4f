# Along a long chain of slow links, cleanup stops

- Class: promise
- State: open
- Cases: `wire-long-chain`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** 24 laptops in a chain, at 1.5 s a link, made two checkpoints in three hours (simulated).

**Cause.** Suspected: a campaign lasts less than the round trip between voters.

**Tried.** Nothing yet. A campaign's time could go on doubling.
