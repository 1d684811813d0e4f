# Versions are listed twice after damage and a failed `open`

- Class: wrong
- State: open
- Found by: the oracle of history, seed 9316732
- Test: `known_issue_versions_are_listed_once_though_damage_and_a_failed_open_come_together`

**How it showed.** Some versions were listed again, after later ones. Each text had been shown, and none was lost. No time resolves to the second listing.

**Cause.** Damage took the document's progress from the intake. The recorder then looks for the newest chapter on the shelf, and that could not be opened just then. So it told the whole journal again.

**Why it is open.** No fix was tried. To write no chapter until the shelf opens would lose the versions of a compaction meanwhile, which is worse.
