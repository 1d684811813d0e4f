# Old disks: wait, record and compare, and never guess

## The problem

Five bugs were left partly mended, and each ended in a guess: that no newcomer was missing, that a neighbour was current, that a copy was a backup, that two ledgers were one, or that equal ids meant equal text.

## The rules

| Rule | Ends | Cost |
|---|---|---|
| A majority of copies always waits for `restore-council`. | [old-disks-decided](bugs/old-disks-decided.md) | One command after moving most voters. Until then they are not `confirmed`. |
| A neighbour's word confirms only with half of the voters in contact. | [old-disk-passed-for-current](bugs/old-disk-passed-for-current.md) | A laptop that restarts at sea stays unconfirmed. |
| A copy takes over by an epoch. | [copy-acknowledged-for-its-original](bugs/copy-acknowledged-for-its-original.md) | One epoch for each restore. |
| An update that the marks cannot check has a digest of what it leaves out. | [reverted-leader-keeps-its-term](bugs/reverted-leader-keeps-its-term.md) | Eight bytes, after a long absence. |
| Neighbours compare digests of documents at rest. | [revert-with-memory-used-ids-twice](bugs/revert-with-memory-used-ids-twice.md) | The name and about 15 bytes for a document, 16 every two minutes at most, and one more loading of its base. |

Gone: the minute for newcomers, the comparison of ledgers among copies, and the position that a copy kept for it. Come: one motion, one message, and the disputes. Without tests, 79 lines went and 448 came.

## Choices

- **A new motion for a takeover.** `SetProfile` could have begun the epoch. But a voter that applied such an entry before its upgrade, and one after, would then have forked.
- **That epoch is no news.** At first it made every member acknowledge a new checkpoint, as other epochs do. A running copy did so for its original, and 11 of 600 seeds failed. Nothing needs that round.
- **The ledger's digest is made from the state, and never saved.** A running hash would depend on when a peer was converted. It is left out when the marks can decide, and from news of an expulsion, which must still correct a ship that the expelled key has misled.
- **Documents at rest only.** A base with no journal stands for a range of checkpoints, so two peers need not hold the same newest one. One digest of everything would be cheaper, but a busy fleet never rests as a whole.
- **A second peer must agree.** "The child takes its parent's copy" is simpler, and would let one reverted hub overwrite the fleet.
- **The loser stays readable.** Marking it damaged would have fetched a base from whichever neighbour answers first, perhaps one with the same wrong text.

In 2,100 fresh seeds, 600 of them with backups, 125,528 digests were compared and none differed. The fuzzer fails any that does.

## What no program can mend

In each, two histories leave the same bytes, and would need different answers.

| Case | The two histories | What is done | Test |
|---|---|---|---|
| [The only voter's original folder comes back](bugs/original-folder-comes-back.md) | Its copy lay in a drawer, or ran and admitted a ship that is now away. | The fork is named, and each side keeps its edits. | `a_rollback_that_leaves_no_trace_forks_the_fleet_in_plain_sight_and_loses_no_saved_edit` |
| A restoration misses a newcomer | Nobody joined after the newest ledger in reach, or somebody did and is away. | The same. | `a_restoration_that_misses_a_newcomer_forks_in_plain_sight_and_each_side_keeps_its_edits` |
| A revert with memory leaves no sign | The next ids are unused, or the other life has used them. | The difference is found when the document rests, and both texts are kept. | `after_a_revert_that_nothing_proves_the_odd_peer_takes_the_others_text_and_puts_its_own_line_back` |
| An old disk has nobody current in reach | It was only restarted, or was rolled back. | It answers as unconfirmed. | `a_disk_that_is_rolled_back_without_a_trace_is_not_confirmed_by_a_stale_shipmate_that_runs` |
| [Every copy of an edit is destroyed](bugs/passages-change-order-after-damage.md) | It was typed at one place, or at another. | The loss is reported, and that the order is a guess. | `a_passage_that_followed_a_lost_edit_is_kept_and_both_the_loss_and_its_move_are_reported` |

## What the comparison does not reach

After a start, a neighbour is told only of the four documents that changed last. So a difference in an older one, on two peers that both restart within two minutes of its rest, is found at its next edit.
A document that one side lacks altogether is not compared.
