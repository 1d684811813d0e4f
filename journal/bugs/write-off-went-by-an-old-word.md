# A cut was written off while a member that held it was away

- Class: promise
- State: mended
- Found by: the audits of 0d7b917
- Cases: `write_off_goes_by_an_old_word`
- Test: `a_cut_is_not_given_up_on_the_old_word_of_a_member_that_has_got_it_since` in `rigs/lab/tests/simulated/lost_cut.rs`

**How it showed.** A camp said that it lacked the cut, later got it from a ship, and was away when that ship was retired. The cut was written off at once.

**Cause.** The leader counted a member's word that it was starved, however old that was.

**Fix.** Only the word of a member in contact counts. To forget words when the roster changes would have missed a ship that loses its disk.

**Cost.** Availability: members that are never all in contact at once need an operator's `restore-council` for a write-off. `status` names who is missing.

**Independent reading.** The change was read, and no fault was found in it. Nothing further was tried.
