# A renamed attachment lost its file's changes, mode or spelling

- Class: wrong
- State: mended
- Found by: an independent test of the clients
- Cases: `changed_picture_does_not_follow_a_rename`, `renamed_attachments_lose_their_privacy`, `picture_renamed_by_case_gets_a_wrong_file_name`
- Test: `a_changed_picture_follows_a_rename_but_replaces_no_twin_of_a_deleted_one`, `a_renamed_file_keeps_its_privacy_and_gets_its_very_name`

**How it showed.** A changed drawing was imported under its old path. A private folder of scans became readable by all. `Valve.PNG` became `valve%~2.png`.

**Cause.** A rename was a new file, written with no model, and then the removal of the old one.

**Fix.** The attachment is found by the hash that the file had. An untouched file is moved, and each new folder gets the old one's mode, for documents too. A changed one replaces that attachment, unless its own is in the trash or several could be meant. It then takes its old path, with a warning.
