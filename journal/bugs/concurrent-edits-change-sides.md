# Two concurrent inserts change sides on a third laptop, and neither is `moved`

- Class: wrong
- State: cannot be mended
- Found by: the story `comings_and_a_lost_disk`, seeds 163757432 and 584361716
- Cases: none
- Test: `a_third_peer_says_so_when_an_exact_edit_changes_sides_with_a_concurrent_one` in `rigs/lab/tests/simulated/evidence.rs`

**How it showed.** A camp and the shore typed at the same place while apart. A removed ship got both edits, by way of other removed peers, and showed the shore's first. The camp returned, and issued its edit again,
ahead of the shore's. So the two changed sides on the ship, against T3. Each stands between the neighbours that its author saw, and no text was lost.

**Cause.** Keys order concurrent inserts, and a new version takes a new key. Its author never had the other edit, so it cannot know that anyone saw the two together.

**Tried.** No change to the code. [Two ways](../placing-a-reissued-edit.md) were weighed again. Peers refuse the old key, by the rule that tells a purged edit from a new one. Passing what the old key would have passed
splits each word in which a ship lost its link, which is far commoner and worse. It would also fail whenever the carrier lacks the other edit. Left to try: to pass only where the edit does not go on from its author's own text. Both runs were of that kind.

Voyage 1409531224, with signing on 9daea3ac, fails as `ORDER` for this. A crew's insert at the start of the log had key 19, and a third peer showed it after the shore's text. It was issued again with key 81, and came first.

**The cure.** No program can prevent the swap, and the fault was its silence. The peer that shows it now [gives a notice](../notices-of-a-new-order.md).

**The proof.** The passages still change sides, and their authors are told `exact`, so the stories break T3 now and then. To pass what the old key would have passed needs the other passage's key, and cleanup has lowered that.
`after_cleanup_no_carrier_can_know_in_which_order_a_third_peer_has_shown_two_inserts` in `crates/text/tests/text/cases.rs` has two histories with no delete. A third peer shows opposite orders in them, while the ship's edit and the shore's snapshot are the same to the byte.
So any rule for a re-issue turns one of them, [unless cleanup waits for removed peers](../promises-that-clash.md). The proof does not cover [members' edits in old copies](members-edits-change-sides-in-old-copies.md).

**Is `exact` false?** No. It says that an edit stands between the neighbours that its author saw, and neither author saw the other passage. The order that changed was only ever on the third peer, which tells its own user.
