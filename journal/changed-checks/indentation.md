# Changed checks: indentation in `import`'s merge

| What changed | Why it is as strict |
|---|---|
| `an_indented_note_stays_under_its_item` demands a warning where the file's note goes ahead of a colleague's item. It demanded none. | It demands the same exact text, and one exact list of warnings. The warning is [the fix](../bugs/import-takes-a-deeper-line-for-a-note.md). |

## The verdicts of a reader who wrote none of these

| Commit | What changed | Verdict |
|---|---|---|
| 84d0ca1e | The row above. | As strict: the same text, and one exact list of warnings. It no longer shows that a true note merges in silence, which is the recorded cost. The other order still must. |
| 73b31799 | `known_issue_an_edit_is_moved_because_text_before_its_passage_went_after_it_was_home` became `an_edit_has_not_moved_if_text_before_its_passage_went_after_it_was_home`. | Stricter: the same steps and both assertions, no expected panic, and all promises must be kept too. Its new twin tries only deletes that come after the mate is stranded, and so misses [a false `exact`](../bugs/carrier-says-that-a-follower-stayed.md). |

73b31799 has since been undone, and that test is a known issue again.
