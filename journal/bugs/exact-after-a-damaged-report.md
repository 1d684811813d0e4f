# An edit that had moved was called `exact` after damage had taken its report

- Class: wrong
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `a_report_that_is_damaged_is_made_anew_from_its_receipt` and `a_provisional_exact_does_not_become_final_when_damage_takes_its_correction` in `rigs/lab/tests/simulated/unsaid.rs`

**How it showed.** One fuzz seed in 5,000, once damage excused less: "Exact … though the fleet had deleted its anchor", after a hole in the author's journal and one in its reports.

**Cause.** An edit that is typed on an old copy needs no claim, so only its report said that it had moved. The hole in the journal stranded the new version, and that was reported afresh.

**Fix.** A hole among the reports is noted there, with the ids of the edits saved so far. A later `exact` of one of those reads as `unchecked`, unless it was final already.
The entry that makes reports final also says which are not `exact`.

**Cost.** The disk's format. After such damage, edits that were still to be reported are never `exact`.

**Independent reading.** In the simulator, a provisional `exact` survived while its correction to `moved` was lost, and so became final. That is mended too.

**Independent reading.** Of that last fix, by reading alone: each caller that makes reports final passes only the edits that it has just called `exact`, and a later settling takes nothing back. Nothing was found.

**Since.** From f599a43b on, a damaged report is made anew from its receipt.
