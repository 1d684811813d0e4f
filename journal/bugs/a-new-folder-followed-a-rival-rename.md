# When two sites archived a folder alike, the new files of one went to the archive too

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Test: `a_folder_that_is_begun_anew_follows_no_rival_rename_of_the_old_one`

**How it showed.** While apart, both renamed `ice` to `ice-2026`, and one began `ice` anew. Its new `site.png` then moved to the archive, and took the path of last year's.

**Cause.** A file follows each rename of its folder that its author had not seen. It had not seen the other site's, but that was of the old folder.

**Fix.** A file follows no rename of a folder that its author had seen another rename take away, if those two were made apart.

**What failed.** At first a rename counted though it had been undone, so that folder's files stayed behind. A second independent test found that: `one_that_was_renamed_and_renamed_back_is_still_the_old_one`.
