# Changed check: `unchecked` for a delete that was written off

| Before | Now | Verdict |
|---|---|---|
| The checker's last look took `unchecked` for any delete that a write-off had voided. [A reading](since-1018d544-third-reading.md#weaker) found that too wide. | On a member it rebuilds the text from the record of all edits, and fails the report if any target of the delete stands there. The true outcome is then `absent`. | Stricter. A peer that is no member is judged by the rules that held before a458d03d. |

`the_checker_refutes_unchecked_while_any_text_of_a_written_off_delete_stands` deletes all but one of the targets again, and changes the report. The old check let that pass.
