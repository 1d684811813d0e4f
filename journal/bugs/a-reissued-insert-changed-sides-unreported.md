# An insert can pass text that a thief aboard had hidden, and be called exact

- Class: wrong
- State: mended
- Found by: `fuzz --voyages`, seed 1063 at c90b02e3
- Cases: none
- Test: `an_edit_comes_home_on_its_side_of_text_that_a_thief_has_hidden` and `an_edit_comes_home_on_its_side_of_text_that_a_thief_aboard_has_hidden` in `rigs/lab/tests/simulated/claims.rs`

**How it showed.** As `ORDER`, in one of 300 voyages. Peer 4 typed three characters and later issued them again, at the same anchor. In the last text they had changed sides with a character of peer 6's, and no report said `moved`.

**Cause.** Peer 5 had deleted that character. Peer 6 then issued the anchor again, after the nearest live text, and so before the marker. Peer 4's insert followed it. Then peer 5 was revoked, and the character came back.
No copy had both orders live, so there was no notice. The judge knew of this for an edit that stands before its own anchor, but not for one that has followed its anchor.

**Fix.** A re-issue keeps an insert on its side of a marker whose deletes are not settled, as a refresh did. That is where the carrier would have put it a moment earlier, before those deletes came, so it is as safe.
And the judge also says `moved` if an edit stands before its footing.

**Deletes that come home with the insert** did not count at first, for fear that every backspace at sea would have later inserts name a marker, which previews and shed views lack. So a shipmate's delete could still turn the order, if that shipmate was then revoked.
They count now, and a re-issue places text just as a refresh does. The fear was mistaken: an insert stands before the markers that its author made, so it names one only if its anchor was deleted unseen, or is gone.

**The seed** passes, but later changes have given it another history. The tests script the same one.
