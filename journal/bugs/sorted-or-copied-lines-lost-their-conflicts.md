# Lines that were sorted, copied or moved with other words lost their conflicts

- Class: wrong
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `lines_that_one_paste_sorts_keep_their_conflicts`, `a_line_keeps_its_conflict_if_it_is_pasted_before_it_is_deleted_or_with_other_words_at_one_end`

**How it showed.** A line said "58 psi" under a conflict. After each of these it said so with none.

| The user | Cause | Fix |
|---|---|---|
| Pastes the lines over themselves, sorted | A paste keeps the words that two different lines share. A move counted only if its conflict was deleted and all of its passage typed. | Any sentence that the edit has changed counts, wherever the edit has made all of it again. |
| Pastes the line, and then deletes the old one | Only what an edit brings was held against the notes, and there was no note yet. | The notes that an edit leaves are also held against its author's last eight pastes. |
| Moves it with a word more or less at one end | A paste had to bring both ends of the sentence. | One is enough within an hour of that author's cut. |

**Limits.** A copy is not marked while the original stands unchanged, nor if another peer, or a later start, deletes the original. To hold each paste against every standing conflict would cost it their number.
