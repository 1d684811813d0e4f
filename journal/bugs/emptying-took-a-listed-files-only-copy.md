# Emptying the trash, or renaming a folder afterwards, deletes the only copy of a file that is still listed

- Class: lost
- State: mended
- Found by: an independent test of attachments and parcels, and a record of clients' requests
- Cases: `emptying_overtakes_a_move_on_a_thin_link`, `lost_mail_and_an_emptying_take_the_only_copy`, `emptied_duplicate_takes_the_only_copy`, `emptied_trash_takes_a_kept_photos_original`, `folder_rename_destroys_a_listed_file`
- Test: `no_emptying_takes_a_listed_file_and_every_safe_is_true`, `no_history_lets_the_bytes_of_a_listed_file_go`, `an_emptying_takes_no_file_that_has_moved_out_of_its_authors_sight`, `bytes_stay_while_a_member_that_is_away_could_restore_them`

**How it shows.** One site moves a file while another deletes it, so it is both listed and in the trash. An operator empties that spare entry. The peer with the only copy deletes it, and the file stays listed.

**Cause.** An emptied line doomed a blob if no line on that peer kept it. The line that did was in a table that had yet to arrive, or in a folder that the peer did not hold.

**Fix.** [Bytes go only on a proof](../deleting-attachments.md), which the leader writes once the emptying is stable and no table has the blob.

**Cost.** The space comes back a checkpoint or two later, and not while a member is away.
