# A removed peer between two sites

`a_removed_peer_stays_with_one_sponsor_unless_another_has_the_council` demanded that a removed peer never moves between two sponsors that are apart, and have no council.
But it is then the only way between them, so their edits waited though there was contact. It now visits them in turn, and the test failed, with 2 moves in five minutes.

The test guarded against flapping. Its successor, `a_removed_peer_changes_sponsors_only_to_carry_edits_or_reach_the_council`, allows one move in two minutes while the sponsors are apart.
It demands none at all once they reach each other, still without a council, which was not checked before. The fleet, the seed and the last demand are the same.

## Independent reading

By a reader who wrote none of it, from the difference in 1fbf02dd. The test was not run.

**Weaker but right.** The old demand kept saved edits waiting beside a working link. Five moves in ten minutes is just what turns of two minutes allow, so flapping still fails.
The demands of at least one move, and of none once the sponsors meet, are new. That the moves carry edits is left to `members_at_two_sites_sync_through_one_removed_peer`. Neither test bounds the longer turn on a metered link.
