# Changed checks: attachments that cross a rename

- `a_replacement_that_crosses_a_rename_is_reported` renames the file, where it renamed the folder. It asserts the same warning. A replacement now follows a folder's rename, so that warning ends there, and `files_that_cross_a_folders_rename_follow_it_and_later_ones_stay` checks the result.
