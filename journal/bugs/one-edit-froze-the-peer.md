# One edit within the limits froze the peer for minutes

- Class: hang
- State: mended
- Found by: an independent test of the clients
- Cases: `clients.py rewriting_rows_freezes_the_peer`, `one_large_paste_freezes_the_peer`
- Test: `the_patches_of_an_edit_share_one_budget`

**How it showed.** A program rewrote 4,000 rows of a table, with one patch for each. All other saves waited 17 s, and the peer took 607 MiB. One patch of 8 MB took 18 to 23 s.

**Cause.** Each patch, and each stretch of changed lines, had its own limits for keeping unchanged words. So one edit became 120,000 splices, or had ten stretches of 1 MB compared word by word.

**Fix.** An edit has one budget: 4 MiB to compare, 100 million steps of Myers' algorithm, and 2,000 stretches of words to keep. Beyond that, a changed line keeps only its ends.
What [must be kept](a-replacement-undid-a-delete.md) is never dropped: the edit is refused.

**Now.** On a busy machine, with the dev profile, other saves wait 0.5 s for the rows, in 67 MiB, and 2 s for the one patch.
