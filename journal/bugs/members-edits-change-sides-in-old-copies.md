# Members' edits beside stranded text change sides on a third laptop, unreported

- Class: wrong
- State: partly mended
- Found by: the check from outside, seed 53 at 88f13e35
- Cases: none
- Test: `a_third_peer_says_so_when_two_members_edits_beside_stranded_text_change_sides` in `rigs/lab/tests/simulated/crews.rs`. `known_issue_no_author_is_told_that_two_inserts_have_changed_sides_on_a_third_peer` in `rigs/lab/tests/simulated/crews.rs` is expected to fail

**How it showed.** As `one-order`. With the council away, two pairs of members typed at the start of a document, beside a ship's stranded text. The ship's three laptops showed one pair first, and later the other, as all the authors did.
Each edit stands between the neighbours that its author saw, and no text was lost.

**Cause.** Old copies are no replicas. Concurrent stranded passages stand in the order in which a peer merged them, until the root's order or the carrier's comes. No author saw the first order, so none can report it.
It is the stranded kin of [this bug](concurrent-edits-change-sides.md).

**Tried.** Nothing in code. Every merge and every carrier would have to put concurrent passages in one order, by their ids say, also against those that are live again already and have new keys. That changes where each reissued edit goes.

Seed 597548301 [at d922c34d](../runs-of-the-stories.md#at-d922c34d-after-the-last-fixes) looks the same, except that one of the two authors showed the first order itself, while unconfirmed. It reported nothing.

**The cure.** No program can prevent the swap, and the fault was its silence. The peer that shows it now [gives a notice](../notices-of-a-new-order.md).

**Reopened.** The notice tells of the swap, which still breaks T3. One order for concurrent passages in every merge has been neither tried nor shown to be impossible.
