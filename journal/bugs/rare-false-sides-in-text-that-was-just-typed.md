# Rarely, a conflict in text that was just typed has a false side, and an entry conflicts

- Class: wrong
- State: partly mended
- Found by: `fuzz --crossings` and `--logs`, on 2,000 fresh seeds each
- Cases: none
- Test: `known_issue_a_guard_stays_after_a_correction_right_below_lines_that_its_author_added_later`, `a_guard_goes_after_a_restore_inside_it`, `the_side_of_a_typist_who_has_turned_back_does_not_have_a_rivals_correction`, `to_choose_the_delete_of_a_new_line_leaves_no_word_that_was_typed_into_it`, `a_shipmate_seals_no_entry_for_a_backspace_that_came_just_after_a_checkpoint`

All these passages were marked, and no text was lost.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| `--crossings` 4500001323 | Two people corrected one line by keys. The conflict covered all that was typed, and the typist's side had the rival's correction. | The wording of the typing was joined with its author's correction. It then no longer only added, so it passed for a rival of a change that had been made inside it. Since [a guard](../guarding-new-text.md) has a key of its own, it was not known for published either. | Typing is not brought up to date for a rival that had read it. |
| `--crossings` 4500001179 | One deleted a whole new line, while another typed a word into it. The empty side's choice kept that word. | The rival's delete from the guard passed for a later correction, which turns off the last check of a choice's sentences. | A delete from text that a rival may have had does not turn it off. The choice is withheld. |
| `--crossings` 910164 | A colleague wiped and restored the first line of new text, and the rest stayed marked. | A restore names all that it has seen, and so passed for an edit from after the conflict, which explains no break of a guard. | It counts. |
| `--logs` 4500001587 | The last line of an entry was marked. | A checkpoint fell between a wrong key and its backspace. A shipmate that was cut off sealed the rest for its author, as a correction, and the author typed on. | In an author's own entry, a backspace right after its key only adds. |

**Wrong guess.** That the first was the wording of the guard itself, which is kept as a paste. To join no such wording changed nothing.

**What is left.** In `--crossings` 910288 the typist adds lines right above a word that a colleague corrects. The colleague has not read that word's new neighbour, so the guard stays, and the typist's side has the correction. The merge is right, and either choice keeps it.

**Tried.** To excuse a neighbour that ends whole new lines mends that seed. But it also lifted guards that a second copy of their line had broken: in 1,600 seeds of the test of moved lines, lines then stood twice with no mark. It was taken out.
