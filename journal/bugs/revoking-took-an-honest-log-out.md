# Revoking a lost laptop took its honest log out, and the operator was not told

- Class: lost
- State: mended
- Found by: an independent trial as a user
- Cases: none
- Test: `what_is_brought_back_reads_as_it_did_aboard_though_holders_restart` in `rigs/lab/tests/simulated/revoked_edits.rs`, and `web/tests/revoked.test.ts`

**How it showed.** Three entries of a voyage had reached a shipmate. After `revoke`, the document was gone. The preview had spoken only of markers, and the text was only in the shipmate's report.

**Cause.** A revocation kills all that no checkpoint holds, as it must: nothing tells the owner's edits from a thief's. Only the holder was told.

**Fix.** The preview says what goes. Each holder lists what it dropped in the fleet's notes, operators are warned, and `revoked-edits bring-back` has the holders make the edits again, by the claims that put text back after a write-off.

**Not chosen.** `--keep-until TIME` would trust the thief's clock, and must be given before the operator knows what there is. Sending the text with the list would spread a thief's text to every disk, past folders and erasures.

**Limits.** The operator sees sizes, and the text only on the holder. A read-only holder cannot write the notes, so what only it had stays in its report. Renames are only reported.
