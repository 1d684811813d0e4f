# A quiet day in a rotated log gave its oldest archive a false conflict

- Class: wrong
- State: mended
- Found by: an independent test of the fixes to rotation
- Cases: none
- Test: `the_empty_archives_of_quiet_days_move_up_like_any_others`

**How it showed.** Nothing was logged for a day, so an archive was empty. When that became the oldest, it was refused "as after a save on a full disk", and the next day's archive made a conflict there.

**Cause.** The oldest archive loses its lines once it has the text that a newer one has left. No file can be seen to have left an empty text.

**Fix.** An empty archive counts if the log has been begun anew, another of the series has just been moved, and either that one was empty or this path has another file now.
