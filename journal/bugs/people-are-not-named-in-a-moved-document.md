# At a camp, people are not named in a document that has changed folder

- Class: promise
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `person_is_not_named_in_a_moved_document`, `camp_forgets_who_wrote`
- Test: `a_camp_holds_the_typists_of_a_document_that_was_moved_in`, `a_camp_names_its_people_in_a_document_that_was_moved_to_it`

**How it shows.** History credits a person's typing to the laptop, on every peer.

**Cause.** Names are filed in a table of the document's first folder. The camp did not hold that, and the refusal was ignored.

**Fix.** That table goes wherever one of the folder's documents does. So the camp also names those who typed before the move.

**Cost.** Up to 256 kB for each such folder, and its changes. The fleet's own table would have charged every site for the typing in every renamed folder.
