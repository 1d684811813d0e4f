# An edit that the first release made at sea merges with no conflict shown

- Class: wrong
- State: mended
- Found by: upgrading two real peers by the manual, with a correction unsent on one
- Cases: none
- Test: `an_unsent_edit_that_meets_a_correction_is_a_conflict` in `crates/daemon/tests/upgrade/opening.rs`

**How it shows.** A ship on d614c6e3 makes "55" of "45", and is upgraded before it has sent that. The shore has made "48" while in contact. Everyone then reads "58", and no conflict is listed.

**Why.** A seal is made when its edit is saved, and the first release made none. The conversion makes none either.

**Fix.** The start that converts a folder seals each of the peer's own edits that no checkpoint has and no seal covers, from its journal and its stranded list, in the same commit.
It uses what a gateway does for a shipmate (`seals/afterwards.rs`). No rival can have come from an upgraded peer by then, since the two versions do not talk.

What the first release had merged itself stays as it merged it: a seal describes the text at the upgrade.
