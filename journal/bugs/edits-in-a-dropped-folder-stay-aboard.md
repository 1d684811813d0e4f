# A returning laptop's edits in a folder that it has dropped do not come home by themselves

- Class: promise
- State: mended
- Found by: an independent test of recent fixes
- Cases: none
- Test: `edits_come_back_from_a_dropped_folder_and_without_the_thiefs_deletes_in_them` in `crates/daemon/tests/processes/captures.rs`

**How it shows.** Under a thief's council a laptop writes in a folder and then drops it. After the return, those edits are only in a shipmate's old data.

**Cause.** Each laptop brings only its own key's text, from its own data.

**Fix.** The laptop [replays its own saved changes](../replaying-saved-changes.md), whose record outlasts the folder. It holds the folder again until they are made.
