# Two equal sorts double the last lines of a text, with no conflict

- Class: wrong
- State: mended
- Found by: an independent test of the fixes
- Cases: `leftovers.py two_equal_sorts_double_the_last_lines`
- Test: `lines_that_two_people_both_move_to_the_end_are_marked`

**How it shows.** A document is four lines, which begin with Winch, Anchor, Boiler and Crane. Two people who are apart each paste it over itself, sorted. Everyone then has the Winch line twice, and no conflict. That breaks K1.
It happens within a round trip too: lists of 8 lines came to 12 and 13, unmarked. With one more line below the list, the same doubling is a conflict.

**Cause.** A paste keeps what is unchanged, so each sort is a delete and whole lines added at the end. Those may stand twice there, like a log's entries, though the same edit has deleted them higher up.
It shows whenever the sort only moves lines to the end. [A change that both made](a-change-that-both-made-is-doubled.md) may stand twice, but only under a mark.

**Fix.** An author remembers the checksums of the last lines that it deleted (`seals/cuts.rs`). If that edit or a later one puts such a line at the end, and it stands nowhere in the 20,000 characters above, its seal is one of ordinary lines, which a second copy breaks.
So a cut and a paste count too. An entry with a timed heading counts only if all its lines were cut, and an `append` never.

**Limits.** Lines that both paste at the end before they delete the originals still pass for entries. A cut and a paste that both cross within a round trip are live typing.
