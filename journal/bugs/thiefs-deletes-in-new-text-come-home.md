# A thief's deletes in a ship's new text come home

- Class: wrong
- State: open
- Found by: an independent test of recent fixes
- Cases: none
- Test: `known_issue_a_thiefs_delete_in_a_ships_new_text_comes_home`

**How it shows.** Under a thief's council a ship writes "Do not open", and the thief deletes "not ". After the return the fleet reads "Do open", with no conflict. A new document that the thief has wiped stays out.

**Cause.** Only the text that the old data shows is read. A marker has no text, and history may never have had it.

**So far.** `status` and the manual promised all that the ship wrote, and now say what is missing. A warning from markers alone would miss those that cleanup has taken.
