# A pause that was taken on a full disk was gone after a restart

- Class: promise
- State: mended
- Found by: the audit of d8b544b4
- Test: `a_rule_that_cannot_be_written_holds_with_a_warning_until_it_can`, and the story `paused_on_bad_disks`

**How it showed.** `pause` succeeded, and `status` had no problem. After a clean restart the site used its link again, though the disk had room by then.

**Cause.** The order was answered whether or not it could be written. The next try was a minute later, and a stop saved only the usage.

**Fix.** Rules that could not be written are tried again every five seconds, and at a clean stop.

Until then the answer, `usage` and `status` say that a restart would forget the rule. To refuse the pause would have left the site spending.
