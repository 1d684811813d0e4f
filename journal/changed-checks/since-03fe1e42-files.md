# The last line end of an import

`the_last_line_end_stays_so_that_a_late_word_does_not_pass_for_an_entry` asserted the patches of a rule that [ran two rows together](../bugs/an-imported-last-row-ran-into-the-next.md). It now asserts the other patches.
What that rule was for is tested on real peers, which it was not before: `so_is_one_in_the_last_line`.
