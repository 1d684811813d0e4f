# `import` kept every document in memory

- Class: crash
- State: mended
- Found by: an independent test of the limits
- Cases: `import_fills_the_memory`
- Test: `documents_that_are_filled_one_after_another_keep_within_the_budget_and_leave_when_idle` in `rigs/lab/tests/simulated/outages.rs`

**How it showed.** With 256 MiB, a peer died after 930 of 2,000 files of 100 kB. With no cap it still had 208 MiB after five idle minutes.

**Cause.** A view was weighed when it was built, and a new document's is empty. A review that began a view's purge asked for no later review, so idle views stayed.

**Fix.** Each insert adds to the weight. A poll makes room once the unwatched views have gained a quarter of the budget. Any unwatched view asks for another review.
