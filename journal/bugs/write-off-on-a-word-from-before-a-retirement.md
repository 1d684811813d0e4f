# A cut was written off on a word from before a retirement

- Class: wrong
- State: mended
- Found by: a story, when the timing of syncs changed
- Cases: none
- Test: `a_cut_is_not_given_up_on_the_old_word_of_a_member_that_has_got_it_since` in `rigs/lab/tests/simulated/lost_cut.rs`

A lost cut is written off once everyone who may yet come says that it lacks the cut. A word holds for 25 s. If the last absent member was retired in that time,
the leader decided at once, on the word of a member who had lost contact and got the cut from that very peer. The text was reported, but need not have gone.

The test had passed only because the two took a little longer to find each other. Now a new epoch clears every word, and all are asked anew.
