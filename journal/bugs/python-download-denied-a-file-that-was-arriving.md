# A file whose folder was arriving was said not to exist

- Class: wrong
- State: mended
- Found by: an independent test of the clients
- Cases: `python_download_denies_a_file_that_is_arriving`
- Test: `a_download_keeps_its_target_private_and_waits_for_the_whole_list`

**How it showed.** `download` raised `no-such-file` at once. It also made a private target readable by all.

**Cause.** It ignored the list's `complete`, and gave its draft the usual mode.

**Fix.** It waits while the list is incomplete, and the draft takes the target's mode. The API answers `joining` for a file that an incomplete list lacks.
