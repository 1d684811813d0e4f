# A restored backup lacked attachments that were named like litter

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: `restored_backup_lacks_attachments`
- Test: `a_backup_restores_attachments_that_are_named_like_litter`

**How it showed.** An export had `firmware.v1.2.zip` and `plc-program.bak`. `import --replace` in a new fleet left them out as a packed log and as litter, and ended with 0.

**Cause.** A walk spared a file that had a document's base, and knew nothing of attachments' records.

**Fix.** It spares both.
