# After a restore, an edit that was typed beside stranded text had no report

- Class: promise
- State: mended
- Found by: an independent tester of the fixes for crews
- Cases: none
- Test: `a_member_that_typed_beside_stranded_text_is_reported_if_its_disk_was_put_back` and `a_member_that_types_beside_stranded_text_on_an_overtaken_disk_is_reported` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** On real peers, a camp typed beside a returned ship's waiting text, out of contact, and was put back from a backup. The fleet had lacked the edit. It arrived, with no report, against R3.

**Cause.** [The report was quiet](bystander-waits-for-a-claim.md). A removal ended that, and a restore did not.

**Fix.** A peer whose disk is a copy, or is behind its own row, tells of every edit that its checkpoint lacks.

**Cost.** After a move of the folder, a bystander's edit that was still waiting is reported as `exact`.
