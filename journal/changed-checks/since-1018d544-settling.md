# Checks changed for settling

A side used to be both a quotation and the text that a choice applies. [Those are now apart](../choosing-a-side.md), so each check of what a choice does reads `choices`.

| Check | Change | Why |
|---|---|---|
| `fuzz --crossings`, "nobody had a whole side" | The side must be in a text that its author had after any of its changes, and not only the last | A side is a quotation. |
| The same, "lacks a word" and "makes a new word" | Judge each choice, against the side's own author | It took any author whose text had the side. New: no choice deletes a line that one side added, and all of `fuzz/settlements.rs`. |
| `a_side_has_what_its_author_went_on_to_do_beside_the_passage` | Is `a_choice_keeps_what_…`, with the same cases | It demanded that sides be brought up to date. It still demands a choice, and that none loses a word of its author's. |
| `choices` in `conflicts/sides.rs` | Reads `choices` | As above. The expected texts are the same. |
| Two `known_issue_` tests in that file | Now demand the right result | Mended. |
| `a_side_with_thousands_of_scattered_later_keys_is_read_in_good_time` | Reads a conflict's choices | It timed `sequels.rs`, which is gone. |
| `undo after settling with the wording of %s adds no digit to it` | Replaced by `undo takes back a settlement…` | It demanded that undo do nothing. The new one still demands that the step before adds no digit. |
| `mirror_days/judge.rs` and `mirror_loads.rs` | Read a side's `had` | That is now the quotation. |
| `the_side_of_a_rival_who_only_added_shows_without_an_answer` | Demands exactly one answer, where it demanded none | The side still shows first. But a side that readers work out has later text in it too, so no choice may delete it. |
| `fuzz/settlements.rs`, which is new | A letter that is typed into a disputed word is a rival wording, as one that replaces a letter is | Seed 1583474305. Backspace and a digit make one correction, and the panel's tests demand a choice after it. |
| Browser tests that click Use this | Also click Apply | The page asks. |

## Second reading of the oracle's exception

A reader who had not written it found that it went too far: a choice must keep a later correction, of the disputed word too.

| Check | Change | Why |
|---|---|---|
| `fuzz/settlements.rs` | The exception for a correction of a disputed word is gone | Stricter. |
| `fuzz --crossings`, "nobody had a whole side" | A side must be in a text of its own author's | Stricter. |
| `fuzz --crossings` | Also demands a mark on each copy of a word that both have typed anew | Stricter. |
| `a_side_with_thousands_of_scattered_later_keys_is_read_in_good_time` | Has a rival, and demands both whole choices | Stricter. |
| `the_first_seeds_of_crossings_pass` | Also demands two choices in 35% of conflicts, and one in 45% of those that were edited | Stricter. |
| `a correction by hand leaves both wordings in the panel` | Demands both wordings, no Use this, and that Keep leaves "52". It demanded that a choice turn "52" into "48" | That choice undid a later correction. |
| `stranded_edits_are_reissued_as_the_model_does` | The model's anchor also passes the rest of typing that the old copy has in part. It still demands one exact anchor | [A returning edit split a word](../bugs/a-returning-edit-split-a-word.md). |
