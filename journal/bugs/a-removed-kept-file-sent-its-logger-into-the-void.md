# A logger lost all later readings when its kept file was removed

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: `git_clean_x_sends_a_logger_into_the_void`, `kept_file_of_a_root_logger_does_not_come_back`
- Test: `a_logger_is_followed_though_its_kept_file_and_the_bases_are_removed`, `nor_when_the_bases_and_the_kept_files_are_cleaned_away`

**How it showed.** After an update, a logger writes to `saved-during-export-…`. `git clean -fdx` removed that for good, and so did `rm` if the logger was another user.

**Cause.** Only a hard link among the bases brought it back. `git clean -x` takes that too, and Linux makes none to another user's file.

**Fix.** `mirror` holds each such file open, with its base in memory. Once it has no name, `mirror` warns, and copies its bytes to a new file of the old name. See [the design](../outlasting-git-clean.md).

**What is left.** No program can open a file that has no name. If `mirror` stops before the logger does, the later readings are lost, as the warning says.
