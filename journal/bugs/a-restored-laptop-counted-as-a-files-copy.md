# A laptop that was put back from a backup still counted as the copy of files that it had lost

- Class: lost
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `a_laptop_that_is_put_back_is_no_copy_of_what_it_had`, `a_site_on_parcels_that_is_put_back_is_no_copy_until_it_has_the_file_again`, `a_restored_laptop_is_no_copy_of_its_own_file_until_it_has_that_again`, `a_restored_laptop_is_no_copy_even_if_it_was_the_whole_council`

**How it showed.** A metered camp attached a file, and its folder was put back from before that. The base had the only copy, said that every member had it, and was retired. So it was with a base that had got a file by parcel.

**Cause.** What a peer knows of other sites' copies was doubted only after an emptying or [a retirement](a-retired-laptop-counted-as-a-copy.md).

**Fix.** An epoch in which another folder replaces a member's casts the same doubt. That member no longer counts as the holder of what it has added, but by its word. A line that acknowledges an enclosure says how often its author had been replaced, and lapses with the next time.

The first fix stopped there, and the case with parcels still failed: the restored base was the only voter, so no epoch came. A copy that the roster does not name therefore says so itself, in the table that every peer has.

**Not chosen.** The restored peer could fetch back what it once added. That would cost a metered site bytes that nobody asked for, leave the false word standing meanwhile, and miss what it had only received.

**Cost.** After each restore, every site asks once about its own files and that laptop's, and warns until it has an answer. Each later file of that laptop takes one question too, or by parcel one more exchange.
Restores from before the upgrade count too, since those copies may be gone as well. A camp on parcels then warns until the other end has 0.14.

**Limit.** The others learn of it at the next contact or parcel. A whole machine that is rolled back, or attachments that are deleted by hand, do not make the folder a copy.
