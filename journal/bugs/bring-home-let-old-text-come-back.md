# After `bring-home`, a carrier or an older folder brought deleted or doubled text

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `a_carrier_brings_back_nothing_old_though_the_bringer_is_gone`, `an_older_folder_brings_back_nothing_old_though_a_passage_was_held_back`

**How it showed.** A laptop had corrected "45 km" to "60 km", and its folder was brought home. When a shipmate returned, the fleet read both. If the bringer was gone by then, the whole line stood twice.
An older folder did the same if one passage of the newer had been held back.

**Cause.** Only the bringer deleted what came under the old ids, and only what it had typed. And one held-back passage stopped all notes of what that folder had deleted.

**Fix.** A new kind of note, `void`, names every id of that folder which the fleet lacks. Each voter deletes those when they arrive. Both notes leave out just the held-back text.

**Cost.** A line or two for each document, and a list on each voter, for good. A carrier's own edit within such text still lands where the old ids stood, and not within the new.
