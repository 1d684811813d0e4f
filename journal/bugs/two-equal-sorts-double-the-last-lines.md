# Two equal sorts double the last lines of a text, with no conflict

- Class: wrong
- State: open
- Found by: an independent test of the fixes
- Cases: `leftovers.py two_equal_sorts_double_the_last_lines`
- Test: none

**How it shows.** A document is four lines, which begin with Winch, Anchor, Boiler and Crane. Two people who are apart each paste it over itself, sorted. Everyone then has the Winch line twice, and no conflict. That breaks K1.
It happens within a round trip too: lists of 8 lines came to 12 and 13, unmarked. With one more line below the list, the same doubling is a conflict.

**Cause,** inferred from that control. A paste keeps what is unchanged, so each sort is a delete and whole lines added at the end. Those may stand twice there, like a log's entries, though the same edit has deleted them higher up.
It shows whenever the sort only moves lines to the end. [A change that both made](a-change-that-both-made-is-doubled.md) may stand twice, but only under a mark.
