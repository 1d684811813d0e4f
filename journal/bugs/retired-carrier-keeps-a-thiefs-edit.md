# A retired carrier keeps a revoked laptop's edits, and a log that it alone has stays deleted

- Class: lost
- State: open
- Found by: an independent tester of the fix for last copies
- Cases: `chores.py retired_carrier_keeps_a_thiefs_edit`
- Test: that case

**How it showed.** On real peers at 34004ff2, a stolen laptop replaced all the text aboard, with a dead shipmate's entries, and was revoked. Their only carrier was retired. It went on showing just the thief's text,
while `status` said that it had dropped that edit, and advised an export. The entries were in no text or report. A carrier that is only removed brings them home.

**Cause.** A peer that is out for good now [shows its old copy](retired-laptop-dropped-its-shipmates-log.md), and nothing takes a revoked author's changes out of that. That is new: before, the thief's edit was undone.
But the entries were lost then too, thief or no thief.

**Fix.** None has been tried.
