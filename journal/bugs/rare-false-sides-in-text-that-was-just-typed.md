# Rarely, a conflict in text that was just typed has a false side, and an entry conflicts

- Class: wrong
- State: open
- Found by: `fuzz --crossings` and `--logs`, on 2,000 fresh seeds each
- Cases: none
- Test: `known_issue_the_side_of_a_typist_who_has_turned_back_can_have_a_rivals_correction`

All three passages are marked, and no text is lost.

| Seed | How it shows | Cause |
|---|---|---|
| `--crossings` 4500001323 | Two people correct one line by keys. The conflict covers all that was typed, and the typist's side has the rival's correction. It passes at 29b24160. | Not traced. Seed 4500001310 showed the same, since the wording of [a guard](../guarding-new-text.md) passed for one that had taken in its correction. Mending that did not mend this one. |
| `--crossings` 4500001179 | One deletes a whole new line, while another types a word into it. The empty side's choice keeps that word. | Not traced. |
| `--logs` 4500001587 | The last line of an entry is marked, beside an equal entry. It also fails at 29b24160. | Not traced. |
