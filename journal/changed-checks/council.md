# Changed checks: reverts, copies of voters and restorations

| What changed | Verdict |
|---|---|
| Three `known_issue_` tests are now ordinary ones, with the same assertions: the append after keystrokes, the reverted leader's ledger (which has one more), and the voter with a running copy. | As strict: only `should_panic` went, and one assertion came. |
| `known_issue_a_revert_that_nothing_proves_takes_two_edits_for_one` also takes the neighbours' samples away, as a restart would. Its old history is now in `a_neighbours_sample_proves_a_revert`, which demands both texts. | As strict. The old history must now keep both texts, and the known issue is narrower. It clears the samples by hand, so it does not show a real restart. |
| `known_issue_copies_go_on_without_a_newcomer_that_no_other_disk_has_heard_of` now cuts the newcomer off. Its old history is in `copies_wait_for_a_newcomer_in_reach_that_no_other_disk_has_heard_of`, which demands the newcomer's edit and no fork. | As strict. The old history is demanded in six seeds, and the known issue keeps its assertion. |
| `known_issue_a_member_of_a_real_fleet_can_be_run_with_fast_timers` is gone. It showed only that the flag is taken, which it still is. The new test of the council demands that nobody is removed before the policy's real time. | Stricter: the old one asserted no promise. No test now shows that the flag reaches the council, which was seen on real peers. |
| `the_only_voter_forks_in_plain_sight_after_a_standstill` shares its body with a new test, and is otherwise the same. | As strict: the same sign, counts and assertion. |
| The lying peer's greeting is ported to the new wire. | As strict, by reading: it still feigns index 0, and a mark or term there is never compared. The liar's cases were not run. |
| `a_ticket_that_a_revoked_key_planted_on_a_ship_goes_with_the_news` has the liar leave out its entry's mark, and then asserts the same. With the mark it demands a named fork, which a liar could already cause with a false term. | As strict for an entry without a mark. With one, the ship now forks where it took the revocation, which gives a liar nothing new. |
| The third voter's test cut off the second voter, whether it led or not. It is now two with the same steps: both are `known_issue_` ones, and one cuts off the follower, the other the leader. | As strict: both choices of voter are run, with the old assertions. But the test of the shortcut, since taken out, missed a voter that is seated again without noticing, which forked real peers at c92bcefc. |
| `another_format_is_named_and_left_alone` read at once after it had written `format` anew, which makes the disk a copy. Under load that read was once put off. It now waits for the first answer, and demands the same of it. | As strict on the text, by reading: the first answer must be right. It no longer demands one at once, which a copy must not give while a member in contact may have more. |
