# After a write-off, a peer that had dropped the folder kept its `exact`

- Class: wrong
- State: mended
- Found by: `driftline-lab fuzz --folders`, seeds 67, 1002 and 1101 of an earlier build, and 334492 and 796570450 at d8b544b4
- Test: `a_retired_camp_takes_back_its_exact_after_a_write_off_in_a_dropped_folder`, `a_peer_that_is_out_for_good_reports_a_write_off_in_a_folder_that_it_has_dropped`, `a_document_that_is_written_off_while_it_is_arriving_is_not_listed`

**How it showed.** A camp got a report of `exact`, dropped the folder and was retired. Then the edit was written off, and the report still said `exact`.
Earlier, such a peer reported no loss at all, and a peer that was joining a folder listed an empty document that a write-off had taken.

**Cause.** A report heeded a write-off once its document had passed that checkpoint. A retired peer never comes to hold another.

**Fix.** A document whose folder is away passes a write-off when that is read. The judge now demands `unchecked` or `absent` there, where it only allowed them.

Seeds 334492 and 796570450 were the judge's fault. The write-off had kept the edit, so the report rightly went back to `exact` when the folder was joined again. The judge had forgotten the earlier verdict, and now keeps it.
