# An edit that had just been issued again was said to have reached another site

- Class: promise
- State: mended
- Found by: the fuzzer, in seed 172126884, at 2068f631
- Test: none. The seed passes, with the same history.

**How it showed.** `peer-0 says that … has reached another site, and no disk there has had it`. Peer 0 issued a stranded delete again under its claim. Its parent, at another site, was killed 2 s later, and 0.7 s after that peer 0 said so.

**Cause.** The checker was wrong, and the edit was on the parent's disk. That peer was a voter, and its ledger moved. In one poll it synced, told the author so, and wrote more. The checker credited the edit only once all of that poll's writes were durable, and the kill came first.

**Fix.** When a peer dies with edits that are not yet credited, the checker reads what a power cut would leave of its disk, and credits only the changes that it finds there.
