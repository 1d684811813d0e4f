# After a lost disk, a write-off in another document makes a retry take effect twice

- Class: wrong
- State: open
- Found by: an independent tester of the fix for retries after a write-off
- Cases: `giving_up.py write_off_elsewhere_doubles_a_retry`
- Test: that case

**How it showed.** On real peers at 2eaeb763 and at 14b8a757, a member appended a line and lost its disk. Another document was written off. The member was confirmed and showed its line, and saved the retry a second time.
The answer had `maybe_saved_before`, and no loss of kind `doubled` was listed. Without the write-off the retry is known by its stub.

**Cause.** `saved_by_stub` passes over a stub whose ids any write-off has (`is_kept`). Those are the ids of all documents, kept or not.

**Fix.** A stub could count while some of its text stands, as [a receipt now does](write-off-went-unreported.md). That would still leave a kept delete, and an edit whose text has gone since.
It was written with a simulated test, but its build did not finish in the time left. So it has never run, and is left out: it has not failed, and is still to be tried.
