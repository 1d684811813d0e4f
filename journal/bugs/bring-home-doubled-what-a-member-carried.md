# `bring-home` doubled edits that an absent member carried

- Class: wrong
- State: mended
- Found by: an independent test of forks
- Cases: none
- Test: `text_that_was_brought_home_stands_once_when_a_member_carries_it_in_too`

**How it showed.** A tender had a ship's edits from before the fork. The ship's folder was brought home, and then the tender returned. All read "5555".

**Cause.** The text was typed under new ids, and the old ones stayed valid.

**Fix.** The peer that types it deletes the old ids if they ever arrive, as it does a late target (`recovery/unfinished.rs`).

**Cost.** It keeps those ids for good. The text stands twice until that peer has seen both. What the carrier has deleted of the old text stays in the new.
