# One laptop without room stops a file for all who are beyond it

- Class: hang
- State: mended
- Found by: an independent test of attachments and parcels
- Cases: `full_hub_stops_a_file_for_everyone`
- Test: `a_hub_with_no_room_passes_a_file_on`

**How it shows.** The tree's root has 100 MiB free, and a ship adds 50 MiB. The root's shipmate and a third site have room, and stay at 0%.

**Cause.** A peer relayed only what it could keep.

**Fix.** With no room it fetches the next 16 ranges that each neighbour waits for, and holds them in memory until they have left.

**Cost.** Up to 8 MiB of memory meanwhile. Neighbours that are at different places in the file each cost the hub's link a copy. The author asks only the hub for a copy, so it goes on saying that the file has not left.
