# A file that has crossed by parcel is called unsent for good

- Class: wrong
- State: mended
- Found by: an independent test of the command line
- Cases: `file_sent_by_parcel_stays_unsent`
- Test: `a_preview_goes_with_its_entry_and_a_file_when_it_is_asked_for`, `a_camp_warns_of_a_file_that_has_moved_out_of_its_sight_and_sends_it_by_parcel`

**How it shows.** The office has the camp's file and has answered, and the camp says "only on this peer, 0% sent".

**Cause.** A delivery was learnt only by asking a neighbour.

**Fix.** Whoever unpacks a file says so in the table that every peer holds, and so in its next parcel.

**Cost.** About 25 bytes for each such file, for good.

**What is left.** A peer that can only read cannot say so. Nor does the word count for bytes that have been emptied before, or that crossed under an earlier build. The sender then warns until it has a link.
