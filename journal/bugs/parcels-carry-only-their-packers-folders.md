# A laptop that holds only some folders leaves its shipmates' other edits out of parcels

- Class: hang
- State: mended
- Found by: an independent test of parcels
- Cases: `laptop_with_fewer_folders_drops_its_shipmates_edits`
- Test: `a_laptop_with_fewer_folders_carries_its_shipmates_edits_both_ways`, `the_first_pack_and_unpack_of_a_laptop_with_fewer_folders_serve_its_shipmate`, `parcels_alone_bring_every_laptop_its_folders`

**How it shows.** Edits in the other folders cross in neither direction, and both ends say that nothing is new.

**Cause.** `pack` went by the folders of the two laptops that do the post, not of their sites. `begin_copy` passed over the rest.

**Fix.** A laptop that packs or unpacks holds its shipmates' folders for three days, as a gateway does. The command waits for them. What it still leaves out or cannot take is named, and such a parcel is kept. See [the design](../the-sites-post.md).

**Cost.** Those folders take room on that laptop, and its first pack or unpack can wait a minute.
