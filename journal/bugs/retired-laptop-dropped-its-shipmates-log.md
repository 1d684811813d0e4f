# A retired laptop silently dropped a shipmate's log that it alone had

- Class: lost
- State: mended
- Found by: an independent tester of the operator's tools
- Cases: `retired_carrier_drops_its_mates_log`
- Test: `a_laptop_that_is_shut_out_goes_on_showing_its_shipmates_log_and_names_it` and `a_laptop_that_is_shut_out_keeps_a_revoked_shipmates_log_as_a_report` in `rigs/lab/tests/simulated/last_copies.rs`

**How it showed.** A ship was given up for lost, and retired. One laptop turned up with a dead shipmate's entries. When it heard of that, they left its text and its export, with no report and no warning. Only `doctor --salvage` had them.

**Cause.** A peer that was out for good did not show others' dead changes, since it would never get them back. And it reported only its own. A revoked carrier did the same, and both dropped a revoked author's text without the report that a member makes.

**Fix.** That exception is gone: it shows the old copy for good, as it does for its own changes. It reports a revoked author's text. `carries_for` now works on such a peer, and `status` says to export.

**Cost.** It cannot deliver the entries, since nothing that it says is believed: someone must copy them from the export. If others deliver them, it goes on showing them where they were.

**Independent reading.** On real peers, with the carrier retired or revoked and the author in each standing: an append, a delete, a new document and a reply to the carrier's own edit were all shown and exported, or a revoked author's text reported once, also after a restart.
But a revoked laptop's deletes stayed in the old copy too, and [could take the log](retired-carrier-keeps-a-thiefs-edit.md).
