# A restored voter that restarts makes a council of copies wait for an operator

- Class: hang
- State: open
- Found by: the check from outside
- Cases: none
- Test: `copies_wait_for_an_operator_even_with_a_newer_ledger_and_after_a_restart` in `rigs/lab/tests/simulated/council.rs`. `known_issue_cleanup_waits_for_an_operator_when_all_voters_are_copies` is expected to fail

**How it showed.** In the story `backups_of_three_days`, seeds 272215440 and 272215444, all three voters were put back from backups. Then everyone was in contact, and the ship brought a newer ledger,
which should be enough. One voter restarted just after it had taken that ledger. An hour later all three were still `rejoining`, with hundreds of saved
edits stranded, and cleanup had stopped. Their status asked for `restore-council`.

**Cause.** A council of copies goes on once its ledger is [newer than every copy's](old-disks-decided.md). But `Home::open` in `council/home.rs` took a copy's
position from the ledger at this start, and not at the copy's first. After the restart no ledger is newer.

With a restart aimed at that moment, three runs of four hung, and none of four without it.
`restore-council` ended each, and nothing was lost.

**Fix.** A copy keeps the position of its first start beside its storage id, until a start finds that the roster has recorded it.

**Cost.** A few bytes more in that record.

**Independent reading.** No way was found for copies to decide where they waited before. Eight runs on real peers came to rest by themselves. The check for "recorded" looked at any
line of the roster, and now looks at the copy's own.

**Since.** fef4883a took the guess out: a council of copies always waits for an operator, with a restart or without.

**Reopened.** So the fix was reversed, and the test above demands the wait. It breaks F1 as first promised: all are in contact, one has a newer ledger, and cleanup still needs an operator. Editing and delivery go on.
The wait was chosen because [going on could fork the fleet](../old-disks-without-guessing.md), and a second reader agreed. The attempt was the first fix above, and it forked.
[Two histories](old-disks-decided.md) show why any does: a laptop may have joined after the newest ledger in reach, and be away. Nothing new has been built since.
