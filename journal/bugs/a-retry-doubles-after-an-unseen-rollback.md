# A retry can double its edit on a disk that has gone back

- Class: wrong
- State: partly mended
- Found by: an independent reading of the project's record
- Cases: none
- Test: `a_bare_retry_on_an_old_disk_waits_for_a_neighbour_that_is_bringing_its_first_try` and `an_old_or_damaged_hub_takes_bare_edits_while_a_camp_sends_it_another_document` in `rigs/lab/tests/simulated/holding_back.rs`

**How it shows.** It takes a rollback that the peer has not noticed, or an edit that names no run. The double is reported, unless 200,000 edits have followed.

**Cause.** The receipt went with the newer disk, and the stub that stands in for it comes back with the document. An old disk opens its API as soon as it has met someone, so a script that retried at boot met just the moment between.

**Fix.** A disk that may be old, or has lost writes, answers a bare edit with an unknown id as an empty disk does: with `joining`, while a neighbour is sending that document or has yet to say.

**Cost.** That is an exception to "a save waits for no other machine". It holds only for bare edits, which none of our clients sends, and never without a neighbour.

**The first form refused too much.** An independent test of the fix restored a hub while a camp sent it a paste of 5 MB. Bare edits to every document got 503 for as long, since only a parent says which documents it is sending.
A backlog that may be of any document now counts only for half a minute after the first contact. A restored hub's reads likewise no longer wait for a child that keeps typing, once the roll call is done.

**What is left.** A first try that takes longer than that to come from beneath, or from a parent while other documents are open too. The retry then doubles it, with a warning and a report. And a rollback that leaves no sign, and an old disk with nobody in reach who has the first try. In each, [another history leaves the same bytes and needs the edit to take effect](../a-known-id-never-runs-again.md#what-no-program-can-mend).
`a_retry_that_comes_before_its_first_try_is_back_is_told_so_and_reported` shows the last.
