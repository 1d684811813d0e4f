# A crew waits two minutes for each claim that replaces an outdated one

- Class: promise
- State: mended
- Found by: the fuzzer, in voyage 944319245
- Cases: none
- Test: `no_delete_ashore_outdates_a_claim` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** As `LATE`: a crew in full contact with the council showed its old copy, without the shore's edits, for 314 s. Nothing was lost.
It had read a claim on its edits in a short contact eight minutes before. Its next claim was granted at once, and nothing was issued under it: why was not traced. Another crew's claim came 71 s later.
Its own next came 121 s after that, and [had not foreseen a move](deletes-ashore-put-off-a-return.md). The last came after 121 s more.

**Cause.** `ClaimTimer` spaces claims by half the time since the first, up to two minutes, so that one claim serves many documents. Time out of contact counts, and so does anyone's claim on some of the same edits.
The gap also holds for a claim that only replaces one which could not be used. Only a document that is open is spared. In the script the edits wait 246 s after the last delete, and 6 s if it is open.

**What was tried.** No fix was built. A claim for the same documents as the last could skip the gap. But each claim restarts feeds throughout the fleet, and there was no time to measure that.

**The cure.** A claim [forecasts nothing](../reports-from-receipts.md), so no delete outdates it.
