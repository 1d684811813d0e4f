# A retired carrier kept a revoked laptop's edits, and a log that it alone had stayed deleted

- Class: lost
- State: mended
- Found by: an independent tester of the fix for last copies
- Cases: `chores.py retired_carrier_keeps_a_thiefs_edit`
- Test: `a_laptop_that_is_shut_out_undoes_a_thiefs_edit_to_its_shipmates_log` and `a_retired_laptop_keeps_what_was_typed_in_a_thiefs_text_when_it_hears_of_the_theft_later` in `rigs/lab/tests/simulated/last_copies.rs`

**How it showed.** On real peers at 34004ff2, a stolen laptop replaced all the text aboard, with a dead shipmate's entries, and was revoked. Their only carrier was retired. It went on showing just the thief's text,
while `status` said that it had dropped that edit, and advised an export. The entries were in no text or report. A carrier that is only removed brings them home.

**Cause.** A peer that is out for good now [shows its old copy](retired-laptop-dropped-its-shipmates-log.md), and nothing took a revoked author's changes out of that. That was new: before, the thief's edit was undone.
But the entries were lost then too, thief or no thief.

**Fix.** Such a peer refreshes an old copy that has a revoked author's changes, as any other peer does while the council is silent, but at once. That makes the old copy anew without them, and keeps their text as a report.

**Cost.** One pass over each such document, when the peer hears of the revocation. What others typed in the thief's text stands at the nearest place that is left.

**Independent reading.** On real peers, with the carrier retired or revoked, in documents that the shore, the thief, the dead shipmate and the carrier had made, and with typing by the last two inside the thief's text.
All their text was shown and exported, the thief's was gone and reported once, and the peer was idle afterwards. A preview or a damaged copy was not tried.
