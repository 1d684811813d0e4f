# One flipped bit lost an order, all people, or the certificate

- Class: promise
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `small_files_have_no_spare`
- Test: `orders_people_and_the_certificate_outlive_a_flipped_bit`

**How it showed.** A kept order to revoke was dropped, every device was shut out, and `doctor` said "All is sound".

**Cause.** `orders.json`, `people.json` and `lan.json` came later than the spares, and were never added to their list.

**Fix.** Each is written with a spare. A folder that has none gets them at its next start.
