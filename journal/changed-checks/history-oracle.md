# History's oracle

- **A clock that is set back.** No answer was owed for a time up to the one from which it was set. That now reaches ten seconds further, since the peer reads its clock only so often, and cannot know when in between it was set.
- **Stricter.** Each seed also lives with three documents. An answer must fit every showing of its time. Damage and the cap excuse only [the chapters that they take](../history-as-shown.md#what-the-oracle-excuses), where they excused all. The trash is checked after a crash too.
- **A compaction that tells nothing new** now counts as a gap if a crash takes its note and leaves the compaction, as any other does. The peer cannot tell that from [a word that came and went](../bugs/a-gap-with-equal-ends-goes-unnoticed.md).
  So `a_voyage_that_arrives_after_an_untold_compaction_and_before_a_kill_keeps_its_versions` sends the note that a peer now sends.
- **The two tests that were expected to fail** are plain tests now, and their seeds are among those that must hold.
- `the_time_that_history_prints_undoes_all_of_a_scripts_work` took the newest version for the first bad one, and failed if it ran across a fifth minute. It now takes the script's oldest, as the guide says.
- **After a clock was set back**, no answer is owed for a time whose note of the clock a crash or damage has taken.
- `work_that_a_fast_clock_has_dated_after_a_wipe_is_not_taken_out_with_it` waits a second before the wipe, since the time that `history` prints is rounded down, and could lie before the step. It tries an hour's step besides that of 50 seconds.
