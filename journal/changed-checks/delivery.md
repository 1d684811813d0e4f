# Changed checks: transfers, links and cleanup

| Commit | What changed | Verdict |
|---|---|---|
| f4a36c51 | The fuzzer also aims damage at kept bases, and follows a count's new name. | Stricter. |
| f4a36c51, 2c6405e4, 23bc9050, acd45665, c0f19f01 | Cases left `open.txt`. | Stricter: each must hold now, and none was changed. |
| 2c6405e4 | The fuzzer cuts a transfer short in either direction, up to three times, with restarts at either end and removals. | Stricter. It now counts the draw even if nothing was under way, so look at the other counts: of 2,000 fresh seeds, 112 resumed a base, 17 a change, and 17 sent a delta past a purge. |
| 2c6405e4 | The text's random fleet also sends deltas to a copy that a purge has passed. | Stricter: the same demands, on more. |
| 0791927e, 381f66e8 | `wire-long-chain.toml` and `wire-honest-garbage.toml`. | Comments only. The second now has a test that reads its count. |
| c0f19f01 | The network's test fleet can forbid a dial. | As strict: it forbids none unless a test asks. |
| eb477483 | The test of the policy bounds the number of answers. | Stricter. |
| bfce0ed9 | The expected failure after a steep failover became a test, at 20 moments in 2.5 s where it had tried up to 200 in 5 s. | The limit is the same, and the old code failed at over a quarter of the moments. All 200 were run once, and pass. They take twenty minutes of a core, so the 20 stay. |

## Runs at the reading

| What | Program | Result |
|---|---|---|
| `rigs/cases/run delivery` | 9b56c233 | 24 hold. The three that need [a proof of admission](../bugs/no-proof-of-admission.md) are broken, as expected. |
| The story `policy`, 30 runs from 944771350 | 9b56c233 | All pass, with 60,157 saved edits. |
| The cases of `make test-networks` | With the fix to the policy | All 25 hold. |
| 2,000 fuzz seeds from 987618036 | With the fix to the policy | 987618546 fails, as it does on 9b56c233: a peer does not announce a removal. It was not traced. |
| 2,000 fuzz seeds from 70607160 | With all the fixes of this reading | All pass. |
| `rigs/cases/run delivery` | The same | As above. |
| The stories `policy`, `short_contacts` and `newcomer`, six runs each from 798269737 | The same | The first two pass. `newcomer` fails each time, for want of that proof. |
| `peak-short.toml`, simulated, one run | The same | It passes, with a `delay_p99` of 2.1 s and 4.30 bytes an edit. |
| 264 steps of one peer's wall clock, of up to a day either way, most with packets waiting in its socket | a4e62543 | It never stopped listening, and all texts agreed. Nor did it in six runs in which every packet looked stale. |

## Checks that changed with the last fixes for delivery

| Check | Change | Why it is as strict |
|---|---|---|
| `two_peers_that_begin_to_rest_in_turn_come_to_be_up_together` | Shares its loop with the tests of three, and tries 90 offsets between the two clocks. | It asks for the same minute together, within 500 hours where it allowed 540. |
| `known_issue_three_peers_that_rest_in_turn_can_take_hours_to_be_up_together` | Became an ordinary test for clocks that agree, and a known issue for those that do not. | It is not: it asked that all of 1,000 fleets meet for half a minute within an hour, and now that 85% do for a whole one. Rests are drawn by chance, so no bound holds for all. The old code gets 14%. |
| `known_issue_two_members_do_not_sync_through_one_removed_peer` | Became an ordinary test, with eight seeds and three rounds. A new known issue has the members at two sites. | Its first round with seed 0 is the old test. |
| `known_issue_a_subscription_that_outlasts_each_contact_never_crosses` | Became `small_changes_to_many_documents_do_not_wait_for_all_their_dates`, after its true cause. | The same steps and the same assertion. |

### Independent verdicts

| Check | Verdict |
|---|---|
| Two peers that rest in turn | Stricter: the same start and the same minute, in less time, at 90 offsets. In a model of it, rests of one length fail at 65 of them. |
| Three peers that rest in turn | **Weaker.** In a model of 20,000 fleets, 0.15% still miss the old demand with equal clocks, against 55% before. No test shows that now, so the old one should come back as an expected failure, with enough fleets to fail every time. The new test is sound as an addition: 3% miss it, against 87% without the fix. |
| Two members through one removed peer | Stricter: seed 0 and round 0 are the old test, and it now checks the promises after healing too. |
| Small changes to many documents | As strict: the same fleet, steps, 40 contacts and assertion. |
| `a_subscription_that_outlasts_each_contact_crosses_in_several`, whose contacts went from 40 to 100 after it had failed with the fix | Looser than its draft, but it weakens no earlier check: its fleet is new, and the old test keeps its 40. The draft's limit was wrong for this fleet. On real peers, a like fleet gains about six documents in each contact and needs 54. Without the fix it stops at 34 documents, and has no more after 100. The simulated test itself was not run without the fix. |
| `rigs/promises/planted/bugs.patch` | As strict: one line of context follows the code. The planted bug is the same, and the patch applies. It was not built. |
| The search of an old disk, which was a known issue | Stricter: the same fleet and demand, and four more. |

As that verdict asks, the old demand on three resting peers is back as an expected failure: `known_issue_three_peers_that_rest_in_turn_can_take_over_an_hour_to_be_up_together`.
