# A laptop that holds only some folders leaves its shipmates' other edits out of parcels

- Class: hang
- State: open
- Found by: an independent test of parcels
- Cases: `connectors.py laptop_with_fewer_folders_drops_its_shipmates_edits`

**How it shows.** Edits in the other folders cross in neither direction, and both ends say that nothing is new.

**Cause,** by reading. `pack` goes by the folders of the two laptops that do the post, not of their sites. `begin_copy` passes over the rest.
