# The retry of a delete that a write-off has kept is refused

- Class: promise
- State: open
- Found by: an independent tester of the fix for retries after a write-off
- Cases: `giving_up.py retry_of_a_kept_delete_is_refused`
- Test: that case

**How it showed.** On real peers at 67d3942e, a write-off took a paste and kept a later delete. The delete's retry was not answered as saved, though a retry is promised its first ids.

**Cause.** It is the stated cost of [refusing what is in doubt](write-off-went-unreported.md), and new with that: the case holds at 14b8a757. A receipt does not say what its edit deleted.
The false "saved" was worse, since this answer changes nothing, and tells the client to read the document.

**Fix.** None has been tried.
