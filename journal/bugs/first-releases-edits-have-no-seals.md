# An edit that the first release made at sea merges with no conflict shown

- Class: wrong
- State: open
- Found by: upgrading two real peers by the manual, with a correction unsent on one
- Cases: none
- Test: none

**How it shows.** A ship on d614c6e3 makes "55" of "45", and is upgraded before it has sent that. The shore has made "48" while in contact. Everyone then reads "58", and no conflict is listed.

**Why.** A seal is made when its edit is saved, and the first release made none. The conversion makes none either.

**What would mend it.** The conversion could replay the peer's own uncut edits and seal them. Until then, [the manual](../../docs/upgrading.md) says to read those places.
