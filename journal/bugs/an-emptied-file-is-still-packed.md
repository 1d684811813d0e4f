# A file that is deleted for good goes on filling parcels

- Class: promise
- State: mended
- Found by: an independent test of parcels
- Cases: `emptied_file_is_still_sent`
- Test: `a_file_that_is_no_longer_asked_for_leaves_the_packs_and_no_mail_passes_8_mib`

**How it shows.** Its pack is lost, the request is cancelled, and the trash is emptied. Each later pack still has its bytes.

**Cause.** `review_leaving` kept an enclosure until it had a receipt.

**Fix.** Each pack is told what the site is still owed, and drops any other enclosure, also from the disk. The files that shared a long bundle with it begin again.
