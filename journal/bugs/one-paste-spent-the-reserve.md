# One paste spent the disk's reserve, and a full disk refused what would free it

- Class: hang
- State: mended
- Found by: independent tests of the system's limits and of attachments
- Cases: `one_paste_spends_the_disks_reserve`, `full_disk_refuses_to_delete_an_attachment`, `fetch_by_parcel_jams_the_camp`, `fetch_by_parcel_jams_the_base`
- Test: `a_paste_that_would_spend_the_reserve_is_refused_and_small_edits_go_on`, `a_request_must_leave_the_reserve_unless_it_is_a_small_parcel`, `a_full_disk_lets_an_attachment_or_its_folder_go_to_the_trash_and_takes_no_new_one`

**How it showed.** With 20 MiB free, a paste of 8 MiB was called saved, and the peer then dropped out of contact with the only copy. A nearly full disk also refused to delete an attachment, and every parcel, even one whose receipts would free space.

**Cause.** The peer asked only whether 16 MiB were free now, whatever the request was.

**Fix.** The requests of a turn need the reserve and three times their text. A parcel of up to about 300 kB can come on a disk with 8 MiB free. A move to the trash is let through, for files as for documents.

**Cost.** A paste of 8 MiB needs 40 MiB free. A socket whose edit is refused for its size is closed, since its next edit may rest on that one.

**What is left.** A parcel that encloses a file too large for the disk is refused whole, with its text.
