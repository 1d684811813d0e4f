# Names further up in a form

| Change | Why it is as strict |
|---|---|
| `import_fills_in_a_part_of_another_form` has gone from `rigs/cases/open.txt`. | The case is unchanged, and must now hold. |
| `so_is_a_note_whose_item_has_become_another` has one more row and one more assertion. | Nothing was taken out. |

**Verdict of a reader who did not write it.** Both are stricter. The case holds on a real peer, and the test, which was only read, has lost nothing.
