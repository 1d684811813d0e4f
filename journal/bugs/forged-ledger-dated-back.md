# A forged ledger with a date in the past could frame an honest peer, undo a revocation, or destroy a ledger

- Class: security
- State: mended
- Found by: an independent attack on the signed epochs
- Cases: `liar_frames_an_honest_peer`, `revoked_key_returns_after_a_restart`, `liar_destroys_the_ledger`
- Test: in `crates/protocol/src/ledger/tests/forgeries.rs`, `no_forged_ledger_dates_an_epoch_or_its_lines_back`, `whatever_a_peer_takes_of_a_ledger_that_is_dated_back_it_can_pass_on`, `a_ledger_whose_stable_cut_a_liar_has_changed_is_saved_as_it_is`

**How it showed.** On real peers, with one liar that dated a line of the roster back. The founder's neighbours all named the founder as a forger, and advised revoking it.
A ship that had heard of a revocation had that key as a member again after a restart. And after `restore-council`, nobody could join, and the founder dropped its ledger at its next start.

**Cause.** A peer saves and passes on the parts that are dated after the last that it did. But it took parts of any earlier date, and so had epochs on its disk and its links without their lines.
The voters, the settings, the decisions and the table had the same gap, and a cut could change under its index.

**Fix.** A reader leaves out every part that is dated within what it has read, before any check (`keep_only_news`). Only the voters still come with the news that a member has left.
A line must be no older than its epochs, its admission must be that of its epoch, and an epoch must lie after the entry that it follows: else the ledger is forged, and `status` names its sender.
Another newest checkpoint at an index that the reader has passed is a fork. On disk, a checkpoint stands for the one before only if its cut is the same too.

**Cost.** None. No format changes. The indices in the head can still be put back, but they travel and are saved with every update.

**Independent reading.** No honest history was refused. By reading, each honest change bears the index of its entry. On real peers: 57 epochs under kills, pauses and changes of voters, sites and policy, read by a retired laptop,
and in one step by an absent one and a newcomer; and a restoration by a removed operator. No liar was run.
