# The page, `status` and the metrics call a laptop safe while it has the only copy of a file

- Class: wrong
- State: mended
- Found by: independent tests of the page, the command line, the operator's tools and attachments
- Cases: `last_copy_of_a_carried_file_is_not_named`, `last_copy_in_a_dropped_folder_is_not_named`, `moved_file_is_stuck_and_unwarned_on_its_author`, `camp_never_sends_a_moved_file`, `reach_counts_a_copy_that_was_emptied`, `copy_of_a_picture_is_called_the_only_one`
- Test: `every_holder_of_a_file_that_has_not_left_says_so`, `a_camp_warns_of_a_file_that_has_moved_out_of_its_sight_and_sends_it_by_parcel`, `a_second_copy_of_a_file_that_came_from_ashore_is_not_unsent`, `no_emptying_takes_a_listed_file_and_every_safe_is_true`, `the status line calls nothing safe while a file is on this laptop only`

**How it shows.** The page says "Held by everyone" with 12% of a PDF sent. A shipmate of a dead laptop, and a camp whose file was moved or whose folder was dropped, do not warn of their only copy. A file's `reach` outlives the emptying of the other copy. A second copy of the office's picture is called unsent.

**Cause.** Only the author tracked a delivery, only while it listed the file, and only `files` and one line of `status` read that.

**Fix.** Every holder judges every blob. One that came from another site has left, and one that was added here or came from a shipmate is asked about, [anew after an emptying](../deleting-attachments.md). The page's line and `driftline_unsent` go by `reach_with_files`, and `status` names the files that are not this peer's own. A pack encloses whatever is asked for and not emptied, listed here or not.

The status's `reach` still speaks of edits alone. Programs wait for it, and a metered site's original may never leave.

**Cost.** One more empty file for each blob that was added here or came from a shipmate. A site whose neighbours are all metered says that its files have not left, until they are fetched.

**What is left.** Of a blob that an earlier build stored with no note, only its entry's author tells whether it came from a shipmate.
