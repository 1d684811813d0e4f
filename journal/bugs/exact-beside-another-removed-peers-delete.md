# An edit was called `exact` though a peer that was removed with its author had deleted its anchor

- Class: wrong
- State: mended
- Found by: the check from outside
- Cases: none
- Test: `a_members_delete_is_a_rival_though_it_is_removed_soon_after` and `an_edit_is_moved_by_the_delete_of_a_shipmate_that_had_not_seen_it` in `rigs/lab/tests/simulated/evidence.rs`

**How it showed.** Rarely, in the check from outside: story `comings_and_a_lost_disk`, seed 265277306. A member that was cut off inserted, and a member ashore deleted
the anchor. Then one order removed both, before a cut had either edit. The author returned first, and was told a final `exact`. No text was lost.

**Cause.** A crew's deletes do not count against an edit. Everyone who was named in the author's removal passed for its crew, and so did anyone else who was out of the fleet.

**Fix.** Another peer's delete is a rival unless all of this holds. Its author is of the same site. It made the delete before its own return. No cut had the delete before a shipmate
came home. And no cut has had it without the edit, which would show that its author had not seen that. The simulator's checker now excuses only a shipmate's delete.

**Cost.** In 600 seeds of `fuzz --voyages`, from 7000, with [the fix for needless moves](moved-after-the-move.md):

| | `exact` | `moved` | `already-gone` | `unchecked`: members | retired or revoked |
|---|--:|--:|--:|--:|--:|
| Before | 14,859 | 16,242 | 4,419 | 1,264 | 1,175 |
| After | 14,851 | 16,235 | 4,462 | 1,238 | 1,173 |

**Still open.** Two laptops of one site lose each other, edit the same line, meet again, and come home together. The insert is `exact`, though its neighbour went in a delete that had not
seen it. Its user has seen that happen, as one does with any concurrent edit, and the docs say that a crew's deletes do not count.

**Tried.** Only a change that says what its author had seen could tell this from a mate who deletes the text later. That is a field in every delete, in three codings, and was not built.
A rule that needs no format was built and taken out again: a shipmate's delete of the anchor counts unless the insert's own text is deleted too. In 600 seeds of `fuzz --voyages` it turned 226 of 14,792 `exact`
into `moved`, and broke no promise. But it says `moved` of the rest of every sentence in which a mate has mended a letter, which happens far more often than the fault.

**Independent reading.** By reading, and by fresh seeds of `fuzz --voyages` and the stories of returns. A peer's site is taken from its present profile, so one that has joined the ship since passes for a shipmate. That was not run, and is a form of what is still open.

**The cure.** An outcome now [comes from the receipt](../reports-from-receipts.md), and every other peer's delete counts.
