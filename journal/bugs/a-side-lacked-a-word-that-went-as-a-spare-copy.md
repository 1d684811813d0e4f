# A side lacked a word whose copy had gone as spare, and to choose it deleted that word

- Class: wrong
- State: mended
- Found by: an independent test on real peers
- Cases: none
- Test: `no_choice_deletes_a_word_that_two_settled_on_though_only_one_copy_of_it_is_left`

**How it showed.** Apart, two people both chose "Open bypass valve slowly", at the end of a text, and one then appended a line. A new conflict offered that one's side as "Open  valve slowly", which nobody had.

**Cause.** Each settlement had typed two stretches. One copy of "bypass" went as spare. The appended line stood between the copies of the other stretch, so both stayed, under a conflict. A side leaves out a short paste that is gone, since whoever deleted it is taken to have meant that.

**Fix.** What a settlement or a restore typed is unknown in its side once it is gone, so that side cannot be chosen (`may_have_gone_as_spare` in `seals/copies.rs`). The other side gives the right text.

**Options.** To delete the second copy across the appended line is unsafe: a peer that lacks that line would delete the other copy, by its ids. To delete no copy unless all can go would not help if the line comes later.
