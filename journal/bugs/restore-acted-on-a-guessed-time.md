# A restore to a time deleted good work, or did nothing and said "Restored"

- Class: lost
- State: mended
- Found by: independent tests of documents, of the operator's tools and of the store
- Test: `history_says_what_was_shown_or_that_it_cannot_tell_and_answers_wherever_it_must`, `a_peer_that_was_without_its_data_at_that_time_says_so_and_changes_nothing`

**How it showed.** After a kill, an upgrade, a backup, a lost `data`, a late join, damage, a full disk, a clock that was once ahead, or 32,000 changes at sea, `restore --all` took out edits from before the time given, or called a wiped document unchanged.

**Cause.** History gave each change one time, and invented one where it had none.

**Fix.** A moment has an earliest and a latest time. A time between the two is `unknown`: the document is named and left alone, and the command fails. Stamps go to the files when there are many, and are never thinned.

**Cost.** `restore --all --yes` now exits with 1 if it has left such a document alone.

**Also mended with it.** While an erasure was pending, `restore` and `diff` said that nothing had changed.
