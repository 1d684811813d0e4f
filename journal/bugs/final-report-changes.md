# A final report changed, or became provisional again

- Class: wrong
- State: mended
- Found by: not recorded
- Cases: none
- Test: `a_final_report_stays_final_through_another_return` in `rigs/lab/tests/simulated/evidence.rs`

**How it showed.** At its author's next removal, a final `exact` was provisional again. An `exact` was final though a delete of its anchor from two seconds
before had not been seen. A final `moved` became `refused` if its author was revoked, and a retired laptop's final `refused` became `exact`.

**Cause.** Nothing recorded that a report was final: that was worked out from what its whole document waited for. And the only look was at the first checkpoint
after the admission, whose cut may lack the fleet's newest deletes.

**Fix.** Each edit has a last look once its document holds a cut that has it. The log records that, and no later entry counts. Any outcome is provisional
until a cut has its edit. A retired laptop's `refused` is provisional for good, since it cannot know that no shipmate will bring the edit.

**Cost.** Each document of a return is loaded once or twice more. The reports' format.
