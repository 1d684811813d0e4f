# Two different choices, made apart, raised no conflict

- Class: wrong
- State: mended
- Found by: `fuzz --crossings`, seeds 613000443 and 771002947; one seed in 3,000
- Cases: none
- Test: `two_settlements_that_type_one_word_alike_and_differ_in_another_are_a_conflict` and `a_choice_is_not_overruled_when_its_only_new_words_are_also_the_rival_choices`

**How it showed.** Apart, two people chose different sides. The text became the first choice, with no conflict, so the second was overruled in silence.

**Cause.** Both choices typed one stretch alike, and differed further on. Equal stretches were compared one by one, so the second's copy was deleted as spare. That was all that it had typed, so its seal passed for undone.

**Fix.** A copy is spare only if neither settlement has deleted from the other's passage, or typed there what the other has not (`overrules` in `seals/copies.rs`). Otherwise both stay, under a conflict with both sides.

To keep the seal alive without its copy was not built: its side would lack the deleted words.
