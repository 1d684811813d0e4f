# Changed checks: needless `moved`, and two orders after a revocation

| What changed | Why it is as strict |
|---|---|
| Four `known_issue_` tests that replayed seeds 483942536 and 483950723 and voyages 689342502 and 689341489 are gone. | Each has a script in its place, which fails without its fix. All four seeds pass with the fixes. |
| `known_issue_an_edit_is_moved_because_text_before_its_passage_went_after_it_was_home` and `types_on_after_a_refresh` share their steps with new tests. | The same steps and assertions. The first also demands that all promises are kept. |

## The verdict of a reader who wrote neither 73b31799 nor its undoing, c78e7bf7

**The undoing is complete and right.** Every source file and test that 73b31799 touched is again as it was before, byte for byte, and nothing else uses `stayed`. That commit had raised no format, so none is left too high.
`carrier_that_heard_the_delete_says_it_stayed` is off `open.txt`, which is stricter, and it holds on real peers.

It was weaker in one way. It took out `it_has_if_that_text_went_before_the_mate_issued_the_passage` whole, though the half that demands `moved` holds without `stayed`, and `make test` had nothing else for a carrier's second move.
`it_has_moved_if_that_text_went_before_the_mate_issued_the_passage` is that half, and also has a carrier whose old copy had taken in the delete.

## The verdict on the table, by a reader who did not write c3b3e67d

**Both are as strict.** The four seeds pass, and each of the four scripts fails with the fixes taken out. A script asserts the very report or text, and then all promises.
The shared steps are the old ones in the old order, and the added `assert_promises_kept` cannot satisfy the expected panic, which is matched by its words.

Since then [one of those fixes](../bugs/move-spread-through-an-edit-of-several-patches.md) was undone. Its script is a `known_issue_` with the same steps and outcomes, and seed 483950723 is expected to fail again.

## The verdict on that undoing, by a reader who did not write 2a0e6ad2

**The check is as strict, and the undoing is complete.** `add_followers` is again as it was before c3b3e67d. The script has the same steps and demands the same outcomes, and it fails at the one assertion whose words are expected.
The true `moved` is asserted before that, so a false `exact` cannot pass for the known issue. Its last line, `assert_promises_kept`, is not reached while the bug is open. Seed 483950723 fails again, with that needless `moved`.
