# A clock that was a month ahead dropped an author's wordings for conflicts

- Class: wrong
- State: mended
- Found by: reading, for deletions that go by a laptop's clock
- Cases: none
- Test: `an_author_keeps_its_wordings_for_a_month_of_the_fleets_age_whatever_its_clock_says`, `after_a_month_a_mark_comes_back_without_its_wordings`, `an_undo_brings_a_fence_back_though_the_clock_has_jumped_ahead`

**How it showed.** Worse than was thought. Only a kept wording finds two changes to one sentence, so "55 bar" had no conflict at all. A clock that was a day ahead also let an undo bring a crowded passage back unmarked.

**Cause.** Wordings, the sides of notes and the reach of an undo went by the wall clock.

**Fix.** They already name a checkpoint. A new slot notes one checkpoint for each day of the fleet's age (`seals/calendar.rs`), so no stored entry changes.
To store the age itself would not do: a ship's is weeks old when it writes.

**Cost.** The age stands still while no council runs, so deleted words can stay in wordings for longer. Those of an earlier build get a new month.
