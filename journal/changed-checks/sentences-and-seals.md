# Three checks that changed with the rules for conflicts

| Check | Change | Why |
|---|---|---|
| `two_words_of_one_sentence_of_which_each_side_changed_one_are_a_conflict` | "Keep 45 psi" against "Set 45 bar" must now be a conflict, with both sides. Changes to two sentences must still be none. | It demanded the fault that was being mended. |
| `an_edit_from_an_earlier_absence_that_damage_has_stranded_is_still_looked_at` | It damages `\n\nSoundings`, and not `Soundings`. | Damage strikes wherever those bytes are. The next edit's kept wording now quotes the word, so that commit was lost too. The line ends pick the first commit alone, as before. |
| The last look, in `rigs/lab/src/check/document.rs` | While a peer shows any preview, its other documents are held against the edits that they show, as in an audit. | In `markers-on-their-way`, the seals had caught up and the document had not. The peer does not yet count those edits as held, so the check found an insert with no anchor. Texts and markers are checked as before. |
