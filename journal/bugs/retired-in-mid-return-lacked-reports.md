# A laptop that was retired in mid-return had no reports for the edits that a shipmate had carried

- Class: promise
- State: mended
- Found by: `fuzz --voyages`, seed 4106000198 at 5d386a62
- Cases: none
- Test: `a_peer_that_is_retired_when_only_one_document_has_caught_up_reports_what_a_shipmate_had_carried` in `rigs/lab/tests/simulated/reports.rs`

**How it showed.** A removed laptop came back, and was retired three seconds later. Its edits that a shipmate had brought home were in the fleet's text, but got no report. No text was lost.

**Cause.** The refusals leave out an edit that its document holds in a cut, since a look is to judge that one. But its case was opened only when the peer came to hold a whole checkpoint.
Here one document had caught up and another had not, and a retired peer gets no more.

**Fix.** The refusals open the cases that they leave to a look.
