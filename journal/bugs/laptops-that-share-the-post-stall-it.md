# If one laptop unpacks and another packs, files or a restored camp stay behind

- Class: hang
- State: mended
- Found by: an independent test of parcels
- Cases: `one_unpacks_and_another_packs`, `old_disk_stays_behind_if_the_base_shares_the_post`
- Test: `a_restored_camp_catches_up_though_one_laptop_of_the_base_packs_and_another_unpacks`, `only_the_missing_parcels_go_again_whichever_laptops_carry_the_answer`, `a_long_text_arrives_though_two_laptops_take_turns_to_unpack`

**How it shows.** Delivered files are enclosed again and again, and after four large ones no more cross. A camp that is put back from a backup keeps its old text.

**Cause.** Only the unpacker had the other site's word and receipts. The packer fell back on the ledger's row, which may be the lost disk's. Two laptops that took turns to unpack never completed a long document either.

**Fix.** Shipmates share a bulletin with all that. See [the design](../the-sites-post.md). `pack` no longer counts an enclosure that found no place.
