# A gap in a history went unnoticed if both its ends read the same

- Class: wrong
- State: mended
- Found by: the oracle of history
- Cases: seeds 72819214 and 72806388
- Test: `a_gap_is_noticed_though_both_its_ends_read_the_same`

**How it showed.** A crash took the note of a new base. That base happened to read just as the last chapter had ended, since a word had come and gone meanwhile.
The journal was then played on it, and gave versions without that word, which the peer had never shown. A time within the gap also gave the text without it.

**Cause.** A gap was told only by the texts' checksums.

**What failed.** Taking any base of a higher checkpoint for a gap. A compaction with no new change raised that without a note, so one plain kill then cost a whole voyage's versions.

**Fix.** Such a compaction now sends a note with just the two checkpoints. A base of a higher one than history was told of is then a gap. The base that an upgrade finds is exempt, since older builds sent no such note.

**Cost.** About 25 bytes for each such compaction. If a crash takes the note and leaves the compaction, that is a gap, as it is for any other.
