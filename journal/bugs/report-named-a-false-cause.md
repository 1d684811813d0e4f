# The page guessed why an edit had a report, and could be wrong

- Class: wrong
- State: mended
- Found by: an independent tester of the page
- Cases: none
- Test: `a_report_names_its_true_cause` in `rigs/lab/tests/simulated/reports.rs`

**How it showed.** A laptop had typed inside a line by one that was then revoked. It was told that it had most likely been restored from a backup.

**Cause.** A report did not say why it was made.

**Fix.** The peer notes the cause when it strands the edit, or reads of its removal, and the report has it as `cause`.
