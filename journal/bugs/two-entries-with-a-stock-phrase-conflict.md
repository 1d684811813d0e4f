# After a log is trimmed, two people's new entries conflict if they share a stock phrase

- Class: promise
- State: open
- Found by: an independent test of the fixes
- Test: `known_issue_two_entries_with_a_line_that_one_has_trimmed_from_the_log_conflict`

**How it shows.** One deletes Monday, which had "No ice in sight today.", and adds Thursday with that line. Another, apart, adds Friday with it too. That entry is a needless conflict. No text is harmed, and entries by `append` are exempt.

**Cause,** by reading. It came with the marks for moved lines in ca587413: `moves::disputes` takes the two copies for two moves of the deleted line. That fix stays, since it marks deleted steps that came back unseen.
