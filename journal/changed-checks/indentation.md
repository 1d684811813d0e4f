# Changed checks: indentation in `import`'s merge

| What changed | Why it is as strict |
|---|---|
| `an_indented_note_stays_under_its_item` demands a warning where the file's note goes ahead of a colleague's item. It demanded none. | It demands the same exact text, and one exact list of warnings. The warning is [the fix](../bugs/import-takes-a-deeper-line-for-a-note.md). |
