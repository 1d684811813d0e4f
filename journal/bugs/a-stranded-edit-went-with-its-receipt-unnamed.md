# Damage took a stranded edit and its receipt, and no loss had its text

- Class: lost
- State: open
- Found by: `driftline-lab fuzz --bad-disks`, seed 9170203, at dc5297b0 and since
- Cases: none
- Test: `known_issue_damage_takes_a_stranded_edit_and_its_receipt_and_no_loss_has_its_text` is expected to fail

**How it showed.** As "has gone with no delete, report or loss". A laptop that was cut off in mid-return was damaged four times in 72 seconds. The last hit zeroed the only copy of a stranded edit, and the receipts.
So the edit could not be saved. But at the end no loss had its text, and none said that unknown text had gone.

**Cause.** A hole among stranded changes is reported with the text of the old copy as that was last saved (`repair/startup.rs`). An edit that was made since is not in that, and only its receipt would name it.
Here the loss had "opuBCAyzIJK", and the edit had appended "L". So the user is told of damage to that document and to the records, but not that more has gone than the text which is handed back.

**To try.** Report `unknown` too if the hole may lie beyond the changes that the old copy counts. There was no time to build that.
