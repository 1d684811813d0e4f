# With everyone in contact, a document took thousands of times its text

- Class: promise
- State: partly mended
- Found by: the audits of 0d7b917
- Cases: `thin-surge`, `memory-behind`
- Test: `a_small_busy_document_keeps_within_its_multiple_between_cleanups` in `rigs/lab/tests/simulated/scenarios.rs`

**How it showed.** Whenever cleanup lagged, as on a link too thin for a surge, `memory_multiple` passed its gate of 4.

**Cause.** The excess was markers in views. A view shed them only beyond 250,000, where the allowance is gone at about 20,000.
It shed only those within its level's cut, which stalls when the fleet is behind. A preview's view never shed.

**Fix.** At the end of each poll, a changed view of over 224 KiB and three times its text is thinned (`Documents::trim_views`): to the cut that it shows, or
of every marker if need be. A change that names a shed marker builds it again, as before. `a_trimmed_view_of_a_preview_shows_an_insert_at_a_marker_that_the_preview_has`
tests that for a preview, which the fuzzer reaches in 6 seeds of 3,000.

| Simulated, one run each | Before | After |
|---|--:|--:|
| `small-and-busy` | 14.6 | within the allowance |
| `thin-surge` | 95 | 1.66 |
| `memory-behind` | 4,079 | 1.97 |

At d689277 those two give 2.08 and 2.30, and the whole fleet at its mean load, unmetered, 0.70. All three pass. Resident memory on real peers was not measured for them.

**Cost.** Processor time, for thinning and for building views again. [With all the other fixes](../what-the-fixes-cost.md), `memory-behind` takes three times as much. A prototype of this one alone took 2 to 14% more in most scenarios, and up to two and a half times where late edits keep naming markers (simulated, on a busy machine).
A budget holds it to about a quarter of a processor. More views now freeze, until the repair, if their base proves damaged.

**Left.** Once that budget is spent, views stay whole. Old copies and damaged documents never shed. Within a poll a document is still loaded whole.
With a peak of 20 minutes, one whole peer reached 4.14 times its text, which is not traced.

**Independent reading.** Read every user of a view. [Exports](export-from-a-trimmed-view.md) went wrong, and a rebased delete named no shed marker; both are
mended. Old copies and previews held, by reading. A report of deleted text falls back on its old position, as it does after a purge.

**Trimming too often.** It was 43% of the samples of `catch-up-busiest`. A view's open leaves and history can take most of its room, and a large text that was typed key by key the rest, so it was thinned every few seconds.
Its leaves are now packed first, and its room is at least what it took after the last trim, and three quarters of its text. Trimming is then 7%.
