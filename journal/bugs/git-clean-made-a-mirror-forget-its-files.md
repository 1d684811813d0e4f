# After `git clean -x`, `mirror` undid saves of pictures, revived deleted ones, and marked plain corrections

- Class: wrong
- State: mended
- Found by: an independent test of the clients, and an independent season of work through the command line
- Cases: `after_git_clean_deleted_pictures_come_back`, `after_git_clean_a_saved_picture_is_undone`, `git_clean_makes_a_correction_a_conflict`
- Test: `a_mirror_whose_bases_are_cleaned_away_goes_on_as_before`

**How it showed.** A deleted picture's file stayed, and came back at the next start. A saved picture went beside the old one. `sed -i s/45/55/` left both lines, in a fleet of one, and blamed "others".

**Cause.** The attachments' loop passed over the files that it knew, so it never wrote their records again. A text with no base may have had any earlier version, so each of its lines counted as a colleague's.

**Fix.** A file without a record is looked at again. `mirror` keeps the bases in memory too, and gives each back to its untouched file. See [the design](../outlasting-git-clean.md).

**Cost.** Up to 16 MiB in `mirror`. Beyond that, for a base of over 256 KiB, or if no mirror was running, such a correction is still a conflict.
