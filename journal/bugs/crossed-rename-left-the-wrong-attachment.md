# A change that crosses a folder's rename leaves a replaced or deleted file listed, unannounced

- Class: wrong
- State: mended
- Found by: an independent test of attachments and parcels
- Cases: `replaced_and_renamed_file_leaves_the_old_one`, `file_deleted_at_sea_comes_back_unannounced`
- Test: `a_replaced_version_is_not_kept_by_a_rename_that_its_replacement_has_left`, `a_file_that_is_deleted_while_its_folder_is_renamed_is_told_of`

**How it shows.** A ship replaces and renames `parts.pdf` while the base renames its folder, and the old bytes stay listed. A file that the ship deletes is listed again, and nothing says so.

**Cause.** A replaced version followed the rename only beside a stray at its own path. Nothing looked for a file that was both listed and in the trash.

**Fix.** A replaced version follows by itself while its id is listed elsewhere. A deletion loses to a move, as for documents, and `status` and the page name the file for four weeks or until it is removed.
