# A report that is made a second time may lack deleted text

**The check.** `has_right_text` in `rigs/lab/src/check/reports.rs`. A damaged author that knows an edit only by its receipt may report what a write-off has left of it.
That was not allowed for an edit that had ever been issued again under an ordinary claim, since such an edit has a report already.

**It failed,** on seed 20 of `fuzz --folders`, once a change to seals had given that seed another history. A paste was issued again after a removal, and reported in full. Others deleted parts of it, and those were purged.
Then damage took its author's ledger, base and reports. The author joined again, passed a write-off that covers the paste, and reported it with the 183 of its 200 characters that were left.

**Why the check was wrong.** The author's disk no longer had the other 17, and could not tell that it had read of that write-off before.

**The change.** The allowance now also holds if damage has hit what that edit's report was made from. The cause must still be the write-off, the characters must be in order, and every one that nobody has deleted must be there.

This makes the check weaker, and was done after it failed.
