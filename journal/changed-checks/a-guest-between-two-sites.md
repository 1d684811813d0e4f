# A removed peer between two sites

`a_removed_peer_stays_with_one_sponsor_unless_another_has_the_council` demanded that a removed peer never moves between two sponsors that are apart, and have no council.
But it is then the only way between them, so their edits waited though there was contact. It now visits them in turn, and the test failed, with 2 moves in five minutes.

The test guarded against flapping. Its successor, `a_removed_peer_changes_sponsors_only_to_carry_edits_or_reach_the_council`, allows one move in two minutes while the sponsors are apart.
It demands none at all once they reach each other, still without a council, which was not checked before. The fleet, the seed and the last demand are the same.
