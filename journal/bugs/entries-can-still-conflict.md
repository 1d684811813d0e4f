# Rarely, entries of a log were still marked as a conflict

- Class: promise
- State: mended
- Found by: `fuzz --logs`, in 5 of 3,000 fresh seeds at 9848871c
- Cases: none
- Test: `entries_do_not_conflict_though_one_is_resumed_or_sealed_by_a_shipmate`

**How it showed.** A conflict covered one or more [entries](../log-entries.md), though nothing crossed within them.

**Causes.** A gateway that sealed for a shipmate took an entry for lines in mid-text, if another had been appended since. And an entry that was resumed had a seal of words, which could span several entries, so a colleague's entry between those broke it.

**Fix.** Lines count as appended if no checkpoint has any of the text after them (`seals/afterwards.rs`). Whole lines may come between the entries of a seal that only adds (`entries::among_others`).
