# While a move between folders arrives, its files are missing or doubled, and their author may list them again

- Class: wrong
- State: mended
- Found by: an independent test of attachments and parcels, and a record of clients' requests
- Cases: `cut_in_a_folder_rename_hides_its_files`, `late_mail_brings_a_deleted_file_back`
- Test: `no_history_of_moves_shortens_or_doubles_a_list`, `a_line_that_has_left_stays_ended_however_often_its_heir_changes`, `no_emptying_takes_a_listed_file_and_every_safe_is_true`

**How it shows.** A ship renames a folder with 200 files, and the link drops as that arrives. The shore lists none. Five minutes later their author lists them again, and then there are 400. A file that was moved and deleted comes back in the same way.

**Cause.** A move took a line out of one table and put one in another, and the two travel apart.

**Fix.** [The old line stays](../deleting-attachments.md) until the new one is stable, and the new one names it. An author lists a file again only while it holds the newest checkpoint.

**Cost.** Each change adds 17 bytes to a file's table, and a move between folders leaves a mark of about 45 for good.
