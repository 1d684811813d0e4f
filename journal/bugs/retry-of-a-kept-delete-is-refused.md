# The retry of a delete that a write-off has kept is refused

- Class: promise
- State: mended
- Found by: an independent tester of the fix for retries after a write-off
- Cases: `giving_up.py retry_of_a_kept_delete_is_refused`
- Test: `the_retry_of_a_delete_that_has_outlasted_a_write_off_is_called_saved` in `rigs/lab/tests/simulated/mending.rs`

**How it showed.** On real peers at 67d3942e, a write-off took a paste and kept a later delete. The delete's retry was not answered as saved, though a retry is promised its first ids.

**Cause.** It is the stated cost of [refusing what is in doubt](write-off-went-unreported.md), and new with that: the case holds at 14b8a757. A receipt does not say what its edit deleted.
The false "saved" was worse, since this answer changes nothing, and tells the client to read the document.

**Fix.** A receipt now has its edit's targets, and the retry is "saved" unless some of them are back. A stub has none, so after a lost disk such a retry is still in doubt.
