# A gap in a history goes unnoticed if both its ends read the same

- Class: wrong
- State: open
- Found by: the oracle of history, seeds 72819214 and 72806388
- Test: `known_issue_a_gap_is_noticed_though_both_its_ends_read_the_same`

**How it showed.** A crash took the note of a new base. That base happened to read just as the last chapter had ended, since a word had come and gone meanwhile.
The journal was then played on it, and gave versions without that word, which the peer had never shown. A time within the gap also gives the text without it.

**Cause.** A gap is told only by the texts' checksums.

**What was tried.** Taking any base of a higher checkpoint for a gap. But a compaction with no new change raises that without a note, so one plain kill then cost a whole voyage's versions
(`a_voyage_that_arrives_after_an_untold_compaction_and_before_a_kill_keeps_its_versions`). It was undone. The peer would first have to tell of every such compaction, and format 9 did not.
