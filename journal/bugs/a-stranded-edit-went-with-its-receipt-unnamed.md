# Damage took a stranded edit and its receipt, and no loss had its text

- Class: lost
- State: mended
- Found by: `driftline-lab fuzz --bad-disks`, seed 9170203, at dc5297b0
- Cases: none
- Test: `a_loss_is_told_if_damage_takes_a_stranded_edit_and_its_receipt`

**How it showed.** As "has gone with no delete, report or loss". A laptop that was cut off in mid-return was damaged four times in 72 seconds. The last hit zeroed the only copy of a stranded edit, and the receipts.
So the edit could not be saved. But at the end no loss had its text, and none said that unknown text had gone.

**Cause.** A hole among stranded changes is reported with the text of the old copy as that was last saved (`repair/startup.rs`). An edit that was made since is not in that, and only its receipt would name it.
Here the loss had "opuBCAyzIJK", and the edit had appended "L". So the user was told of damage to that document and to the records, but not that more has gone than the text which is handed back.

**Fix.** If receipts may be missing too, that document also gets a loss of unknown text.

**Cost.** That loss can be needless, where the old copy had everything.
