# A rolling log of 5 kB filled its author's memory

- Class: promise
- State: mended
- Found by: an independent test of the core
- Cases: `rolling_log_fills_the_memory`
- Test: `a_rolling_log_takes_no_more_memory_as_it_goes_on` in `rigs/lab/tests/simulated/conflicts/costs.rs`

**How it showed.** A client appended a line and deleted the oldest, 40 times a second, with all peers in contact. The author's heap grew by over 2 GB an hour.

**Cause.** Each delete went on with the last one's pending seal, so that never proved prompt, and its `Trace` had every line ever deleted. Each new seal of the edit got a copy, and up to 2,000 are pending.

**Fix.** A trace goes only to the seals at its own passage. One of more than 64 stretches forgets, at each checkpoint, the deletes that the checkpoint has.
In the simulator the heap after 6,000 edits went from 138 MB to 7 MB.

**Cost.** None that was measured. With no checkpoint, the one trace grows by 16 bytes an edit, as the journal does.
