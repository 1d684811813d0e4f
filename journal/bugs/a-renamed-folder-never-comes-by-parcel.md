# A renamed folder or a moved document never reaches a camp by parcel

- Class: hang
- State: mended
- Found by: an independent test of parcels
- Cases: `renamed_folder_never_comes_by_parcel`, `moved_document_never_comes_by_parcel`
- Test: `a_renamed_folder_and_a_moved_document_come_with_the_next_pack`, `a_folder_that_is_chosen_at_a_camp_comes_by_parcel`

**How it shows.** The base renames a folder that the camp has chosen, or moves a document into it. The camp waits for it without end, and cannot add to that folder.

**Cause.** A folder could be joined only from a neighbour's list, and a parcel had none.

**Fix.** A parcel says what its laptop has chosen and what it seeks. The answer has the list and the whole documents. Its writer works out what the choice has become, so they come in the same pack as the rename. See [the design](../the-sites-post.md).
