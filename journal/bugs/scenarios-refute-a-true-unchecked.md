# A scenario failed now and then on an `unchecked` that was true

- Class: promise
- State: mended
- Found by: CI, in `make real-smoke` at 14b8a757
- Cases: none
- Test: `cleanup_need_not_wait_for_a_removed_peer_to_look_at_its_last_edits` in `rigs/lab/tests/simulated/scenarios.rs`, `a_delete_that_arrived_and_was_in_no_cut_at_the_removal_is_unchecked_once_cleanup_has_passed` in `evidence.rs` beside it, `cleanup_has_passed_a_peer_only_if_it_reads_of_that_before_it_acknowledges` in `rigs/lab/src/real/merge/account.rs`, and `make real-early-removal`

**How it showed.** `ship.0.2` reported its first deletes as "Unchecked … though cleanup waited for it to look at the markers". That was rare on an idle machine, and the rule on a busy one.

**Cause.** In the checker: cleanup had not waited. `smoke.toml` cuts that peer off at 15 s and removes it at 30 s. As a rule a checkpoint falls in between and has all its edits that
arrived. If the elections or the disks are slow, the removal comes first, and those edits are owed reports. The next cut has them, and cleanup takes their markers long before their author is back.
Nothing then says whether others had deleted the same text, so `unchecked` is the true report, as [the protocol](../../docs/protocol.md#reports) and the check from outside both say.

The checker's rule allows just that, if the peer read that a cut was stable before it had acknowledged it. But only the small fleets of the tests and the fuzzer told the checker what a peer had read.
In a scenario, simulated or real, it took cleanup to have waited for everyone.

**Fix.** Both kinds of scenario tell it too. A simulated host does so when its peer acknowledges, and a real peer writes each stable checkpoint to its `--witness` file. The rule, the scenario and the protocol are unchanged.

**Cost.** None without `--witness`.

**Runs.** On a machine with several times as much work as cores:

| `smoke.toml` on real processes | Before | After |
|---|---|---|
| Folders in memory | 18 of 40 fail | 0 of 100 |
| On a saturated disk | 38 of 40 fail | 13 of 36, none for this cause |

Those 13 still had markers at the end. Each had a `save_p99` of over 2 s of scenario time. That is lateness: with a `settle` of six minutes none of 21 such runs had a marker left, though one
failed because it issued no edit again. With sound disks the last marker goes a minute or more before the end.
