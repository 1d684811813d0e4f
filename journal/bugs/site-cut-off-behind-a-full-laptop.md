# A ship stays cut off if only its partial laptop can reach the shore

- Class: hang
- State: mended
- Found by: an independent test of folders and metered links, on real peers
- Cases: none
- Test: `a_ship_with_most_of_the_fleet_joins_the_shore_by_a_laptop_that_lacks_folders` in `rigs/lab/tests/simulated/camps.rs`

**How it showed.** A ship had two of a fleet's three members. Its full laptop had no route to the base, and its partial one had. Nothing passed in half an hour.

**Cause.** The worse tree joins the better, and the ship's had the majority. But no other site joins a partial peer.

**Fix.** A partial peer that a worse tree has called for 20 seconds, while its own tree has no other site, tells its ancestors to give way (`network/way_in.rs`).
For two minutes their tree then loses to any with a full root. The partial peer attaches ashore, and its shipmates follow it.

**Cost.** One more kind of news. The partial laptop holds its shipmates' folders for as long as it is their gateway.

**Not chosen.** If the partial peer moved by itself, a larger ship would keep its majority, and draw it back.

**Tried.** At first the partial peer gave way too. It then lost to its old root each time that it had joined their folders, and went back and forth.
