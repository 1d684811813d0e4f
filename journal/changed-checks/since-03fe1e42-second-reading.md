# A second reading of the checks that changed since 03fe1e42

An independent reader went through the diff up to 6b90d6db, beside [the list of changes](since-03fe1e42.md) and [the remedies](remedies-of-two-readings.md), and ran nothing. So the remedies here are untried.
No existing scenario, seed or page's test has changed, and no number in a limit has risen.

## Weaker

| Check | What it now lets pass | The reason | To make it strict |
|---|---|---|---|
| The last look of a real run (`real/look.rs`). **Not declared**, but in [its bug](../bugs/a-real-run-calls-a-lagging-peers-text-wrong.md). | A peer that lacks the newest checkpoint is held against the ids that it says each document shows. A document may then lack an edit that the peer counts as held, if it leaves out that id too. The same excuse beside a preview now reaches past sixteen documents. | Sound: a base can be ahead. But that explains only showing more. | Unless it is a preview, demand that a document's ids cover all of its edits in the peer's holdings. |
| `review_as` in `seals/tests/mod.rs`, and so the voyages and the tests of neighbouring lines. **Not declared.** | It calls every seal mended, by a peer that does not exist. So they never reach a proved delete of a moved line, the wider rule for an unmended seal, or a mender's own seal. A needless conflict from those passes there. Only the lab's tests can see it. | None is given. `respond` has a new argument. | Note who mends each seal, and pass only those, as `review.rs` does. |
| `a_clean_stop_on_a_tight_disk_writes_what_has_waited`. Declared as just as strict. | At 30 MiB any write of so little now succeeds. It still shows that a stop does not wait for the next try, but `is_last \|\|` could go from `may_append`, and no other test was found that needs it. | Sound: the floor has moved. | End `history_leaves_a_tight_disk_…` with a clean stop and a start, and demand the version that had waited. |
| The story `lost_cut`. Declared as just as strict. | The wait's result is dropped, and it comes before the 60 minutes to settle. So a slow recovery has up to 80, and a council that never grows back uses them unseen. It also waits after empty disks, and only counts the voters. | Sound. | Claim M6 for the three names, and take the wait out of the 60 minutes. |
| `sockets_that_never_read_share_one_bound_…`. [Declared](a-stall-takes-time.md). | Its timing changed, and it looks only at the end, after 50 seconds. Each socket may take 64 MiB in its first ten, or for good if it reads a byte now and then. Its clock scales with `STALL`, so a stall of nearly a minute passes all three tests. From 30 seconds on, `a_paste_that_many_are_sent_counts_once` tests nothing. | Sound, and the bug gives the cost. | Write ten seconds into the tests, and look from then on. Keep the old burst as an expected failure, or bound all queues together at some higher figure. |
| `no_number_of_kills_puts_off_catching_up`. [Declared](kills-put-off-no-base.md). | A base that kills the peer at each start, where the system grants memory and then kills. | Sound: the old demand was the bug. The new one is as exact, and also checks the warning. | That cost stands in a bug that is called mended. List it as open, with the old demand as an expected failure. |

## As strict, or stricter

- **The wait in `going_back_on_a_backup_guesses_at_no_attachment` is as strict.** Its helper panicked at a refusal that an old disk may rightly give. The wait fails if the peer never catches up, and both demands are unchanged.
- All the remedies are as declared, and stricter. `vanished_in_silence` still excuses a short insert whose letters stand in that order anywhere in a loss.
- Declared, and as strict: the restore with 19 MiB for history, and the cases' `flip`. But `flip` guesses at a place 1,000 bytes into a base, and does not check that it hit. It should demand that `doctor` finds the damage.
- Not declared, and stricter: six cases have left `open.txt` with their scripts unchanged. Seed 4500001323 must pass again. The test of a write-off beside a preview demands more. A real run's last look now sends all its watches.
- Not declared, and as strict: `allowance` is one layer higher. `preview_of_snow` keeps the newest cut. The test of the same harm to both logs asks in the new, more lenient mode, and demands damage even so. The oracle's put-back laptops and the network's delayed sending are used only by new tests.

## New checks

- The open case `a_lagging_peer_is_said_to_lack_an_anchor` came and went, since it showed its bug only once. What is left of that bug has no test. Two other new open cases were changed so as to fail more surely.
- `known_issue_three_fresh_seeds_leave_a_needless_conflict` accepts any failure of each seed, even a loss. It should name each one's.
- The bugs of the kills and of the sockets name two cases that the repository does not have: `two_power_cuts_stop_all_syncing` and `slow_tablets_are_closed`.

## Since then

- A clean stop on a tight disk must again write what has waited, in `history_leaves_a_tight_disk_…`.
- The wait in `lost_cut` is taken out again, so that story can still take its last look while a voter is being seated.
- The sockets' test has its ten seconds written out, and the three fresh seeds must each fail for their own reason.
- The bug of a base that kills at each start is listed as partly mended, with no test.
- **Not applied:** the remedies for the last look of a real run, and for `review_as`. Nothing bounds all queues together in their first ten seconds.
