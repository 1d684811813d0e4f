# With the parity lost, an old page of the table was believed, and a voter's records went back unseen

- Class: wrong
- State: mended
- Found by: an independent reader
- Cases: none
- Test: `without_parity_no_old_page_or_sector_is_believed`, `without_parity_or_sums_a_leaf_that_may_be_old_is_a_loss_until_the_next_commit` in `crates/node/src/disk/tests/failing.rs`

**How it showed.** An independent reader deleted the parity, and put one page back as it was a few flushes before, as a drive leaves it that has dropped a write.
In 3 of about 200 trials the table was rebuilt, the council's record was an old one, and the store knew of no loss.

**Cause.** A rebuilding read a leaf that fails redb's checksum, and left it to the protocol's checksums to say what is damaged. An old leaf passes those.

**Fix.** Each commit also keeps the hash of every value, in a tree of its own. A value beneath a page that fails its checksum counts only if it has that hash.
If it has not, its reader is made to meet a hole. If the hash is gone too, the start reports a loss. A header that is two or more commits behind what the file has is not believed either.
To doubt every rebuilt table would have brought back [the lone voter's wait](rebuilt-table-passed-for-a-copy.md).

**Cost.** Some 20 bytes for each value, in the table and in each flush that changes it, and a hash of what is written. The format of the files is 7.

**What is left.** A header that is one commit behind looks like a crash, and only the logs can show otherwise. They do, since even an empty log names its generation: `a_table_one_flush_behind_is_a_loss_just_after_the_next_has_emptied_its_log`.
In a value that is partly old and also damaged, the sound entries before the hole are believed, and the hole is reported.

**Independent reading.** A real peer that was cut off, with 240 unsent edits over eight starts, lost its parity and had one to four pages or sectors zeroed or put back to an earlier day.
In each of 794 starts every document was whole, or listed as damaged, or there was a loss. Reading found [a stop that lost the doubt](rebuilt-table-lost-its-doubt.md).
