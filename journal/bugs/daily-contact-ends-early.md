# Near its budget, a site ends the day's contact with work left

- Class: promise
- State: mended
- Found by: an independent test of the core
- Cases: none
- Test: `a_days_contact_lasts_until_a_removed_site_has_handed_in_its_edits` in `crates/daemon/tests/processes/bill.rs`

**How it showed.** A site fell silent after 81 seconds while markers were still coming, and so held up everyone's cleanup. A removed ship with no council in reach did so before it had exchanged any edit.

**Cause.** "Caught up" meant that no document was owed. That is so while markers follow a preview, and for a removed peer until it may sync.

**Fix.** It also takes no preview, no return under way, and no folder arriving.

**Cost.** A removed site that cannot be admitted stays for the whole 15 minutes.
