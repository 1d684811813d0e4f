# After a lost disk, another edit under an id that had been used was called saved, and was not

- Class: lost
- State: mended
- Found by: an independent reader
- Cases: `last_copies.py script_repeats_an_entry_after_a_lost_disk`
- Test: `another_edit_under_an_id_that_went_with_the_disk_is_saved` in `rigs/lab/tests/simulated/old_disks.rs`

**How it showed.** An independent reader put a backup back, and had a script append a new reading under an id that it had used since the backup. Any script does so whose
counter is on the same disk. The answer was "saved", and the reading was nowhere. It came with the [stubs](retry-doubled-after-a-lost-disk.md).

**Cause.** A stub was a hash of the id alone. Receipts go back with the client's files, but stubs do not.

**Fix.** A stub has 32 bits for the id and 24 for what the edit does, and a retry must match both. A socket's `recall` has only the id to go by.

A smaller fault beside it: a stub outlasts its receipt by up to two hours, so the same edit made again a day later was reported as `doubled`
(`the_same_edit_a_day_later_is_not_called_doubled`).

**Cost.** One more byte for each stub, on links and disks, and a hash of each edit without `base`.

**Independent reading.** By reading only, and found nothing. An edit that repeats both the id and the text of one that went with the disk is still taken for its retry.

**No program can mend that for a bare edit.** In one history a script repeats its request because the answer was lost. In the other its counter has gone back, and it means a second entry. Every byte on the
wire and on every disk is the same, and one history needs one entry while the other needs two: `known_issue_a_new_bare_edit_with_the_id_and_text_of_a_lost_one_passes_for_its_retry`.
An edit that names its `run` or a `base` differs, and is saved, as the case shows on real peers.
