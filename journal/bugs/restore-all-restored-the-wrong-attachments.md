# `restore --all` restored the wrong attachments

- Class: wrong
- State: mended
- Found by: independent tests of the connectors, the clients, the record, the page and the operator's tools
- Cases: `restore_all_misses_late_attachments`, `restore_all_revives_unseen_attachments`, `restore_all_leaves_attachments_wiped_at_sea`, `restore_all_brings_back_another_file`, `restore_all_leaves_a_late_deletion_of_a_file`, `restore_all_brings_back_a_file_that_was_not_previewed`, `restore_all_brings_back_a_file_that_did_not_exist_then`
- Test: `going_back_restores_the_attachments_that_were_listed_here_then`, `going back in time restores the attachments that it has listed, and no other`

**How it showed.** Files that a ship had deleted at sea stayed in the trash. Files that did not exist at that time, or were deleted after the preview, came back.
The page's dialog failed whenever its preview had an attachment.

**Cause.** Attachments went by the deleter's clock, took the last deletion of each path, and had no plans.

**Fix.** Each peer [notes when an entry was listed and deleted there](../attachments-in-the-operators-tools.md). Each file gets an outcome and a plan, by the check that documents pass.

**Cost.** One append with no sync for each reading of changed tables, and a second copy of each entry's line in memory. A file that was in the trash before the upgrade is `unknown` for a time before that.
