# A name that differs only in case moved a protected folder's files, or broke an exported link

- Class: promise
- State: mended
- Found by: an independent season of work through the command line, and a test with ordinary photographs
- Cases: `a_capital_moves_the_protected_handbook`, `names_that_differ_in_case_break_an_exported_link`
- Test: `a_name_that_differs_in_case_moves_no_protected_folder_and_is_told_of`, `attach_gives_no_two_files_names_that_differ_only_in_case`

**How it showed.** After a note in `Manuals/`, a new export had the protected handbook in `manuals%~2/`. The link to `IMG_0412.png` missed its file, beside `IMG_0412.PNG`. Neither was told.

**Cause.** Of two names that Windows and macOS take for one, the first in order got the plain spelling.

**Fix.** Protected folders get theirs first. `attach` numbers a name that differs from another only in case. `export` names each new file or folder that it sets apart.

**What is left.** Two such attachments can still come by `import`, or from two sites apart. One link then misses its file, with that warning. An earlier export keeps its spellings.
