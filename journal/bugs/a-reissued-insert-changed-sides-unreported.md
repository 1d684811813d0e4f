# An insert can pass text that a thief aboard had hidden, and be called exact

- Class: wrong
- State: partly mended
- Found by: `fuzz --voyages`, seed 1063 at c90b02e3
- Cases: none
- Test: `an_edit_comes_home_on_its_side_of_text_that_a_thief_has_hidden` in `rigs/lab/tests/simulated/claims.rs`, and `an_edit_has_moved_if_it_followed_its_anchor_past_text_that_a_thief_aboard_had_hidden` in `rigs/lab/tests/simulated/claims.rs`. `known_issue_an_edit_is_exact_though_it_passed_new_text_that_a_thief_aboard_had_hidden` in `rigs/lab/tests/simulated/claims.rs` is expected to fail

**How it showed.** As `ORDER`, in one of 300 voyages. Peer 4 typed three characters and later issued them again, at the same anchor. In the last text they had changed sides with a character of peer 6's, and no report said `moved`.

**Cause.** Peer 5 had deleted that character. Peer 6 then issued the anchor again, after the nearest live text, and so before the marker. Peer 4's insert followed it. Then peer 5 was revoked, and the character came back.
No copy had both orders live, so there was no notice. The judge knew of this for an edit that stands before its own anchor, but not for one that has followed its anchor.

**Fix.** A re-issue keeps an insert on its side of a marker whose deletes are not settled, as a refresh did. That is where the carrier would have put it a moment earlier, before those deletes came, so it is as safe.
And the judge also says `moved` if an edit stands before its footing.

**What is left.** A delete that is carried home with the insert does not count. Every backspace at sea would otherwise have later inserts name a marker, which previews and shed views lack.
So the order can still turn if a shipmate's delete comes home, and that shipmate is revoked before a checkpoint has it. The edit is then `moved`, unless the hidden text lay between its footing and its anchor.
To tell that, the receipt would have to keep more than two ids, or the peer a list of what it has passed unseen. Both change what is stored.

**The seed** passes, but later changes have given it another history. The tests script the same one.
