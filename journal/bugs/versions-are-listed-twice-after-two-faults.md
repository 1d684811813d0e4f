# Versions were listed twice after damage and a failed `open`

- Class: wrong
- State: mended
- Found by: the oracle of history
- Cases: seed 9316732
- Test: `versions_are_listed_once_though_damage_and_a_failed_open_come_together`

**How it showed.** Some versions were listed again, after later ones. Each text had been shown, and none was lost.

**Cause.** Damage took the document's progress from the intake. The recorder looked for the newest chapter on the shelf only when it had the next to write. If the shelf could not be opened just then, it told the whole journal again.

**Fix.** A start that finds the intake damaged looks at once. If a shelf fails to open, it tries again while the notes wait. A sector that is unreadable for a while can still have changes told twice, and the list then leaves out the second telling.

**Cost.** Such a start reads all the shelves, on history's own thread.

**What failed.** Taking those changes for a gap whenever the shelf fails to open. After any torn write, that cost the versions of documents which had no chapter at all.
