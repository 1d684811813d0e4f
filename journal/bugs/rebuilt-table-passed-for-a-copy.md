# A lone voter that had rebuilt its own table took it for a copy, and waited for an operator

- Class: promise
- State: mended
- Found by: the audits of 0d7b917
- Cases: `give_up_of_a_large_document`
- Test: `neither_chores_nor_damage_make_a_copy` in `crates/node/src/disk/tests/copies.rs`

**How it showed.** The story `lone_voter_damage` broke F1: after damage to one document, nothing was decided until `restore-council`.

**Cause.** What is sound of a damaged table goes into a new file, and a copy is known by that file's time of birth.

**Fix.** If the table was the peer's own before it was opened, the note follows it to the new file. If the peer stops before that, the next start knows the new file
by the old one, which was set aside just after it was made. And since [the table has hashes](old-page-is-believed.md), a blob that is lost is known by name, and no longer puts the council's records in doubt.

**Cost.** None.

**What is left.** A lone voter still waits for an operator if it has lost a commit, the council's records, or a blob together with its hash. No program can avoid that. What is lost
may have admitted a peer and made it the voter, which nobody in reach need know. That disk looks the same as one that lost nothing of the kind, and to go on would fork the fleet.

**Independent reading.** Put single old pages into a table without parity. [One could pass for current](old-page-is-believed.md), which is mended.

Another read the rule for a stop after a rebuilding. A clock that steps back, two rebuildings and a file system without links all end as a copy, which is safe. But the rule had
[taken the last doubt from a table whose parity did not follow it](rebuilt-table-lost-its-doubt.md).
