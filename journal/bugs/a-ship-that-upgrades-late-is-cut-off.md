# A ship that upgrades late has no link

- Class: promise
- State: partly mended
- Found by: an independent reading of the project's record
- Cases: none
- Test: `the_parcels_of_an_earlier_version_are_read`

**How it shows.** It keeps its edits, but cannot sync with upgraded peers until it has their version.

**Cause,** by reading. No wire format is frozen, and no program speaks an older one.

**By parcel** it is not cut off. The manual said so, and nobody had tried. `late_upgrade.py` ran 0.10.0 and 0.12.0 against 0.13.0, with either end the older: text, long documents, files, a voter's restart and a return all crossed.
What 0.13.0 adds to parcels is in new fields, and it still answers an older voter's question in the old way. The test keeps two parcels of 0.10.0.

**What is left.** Links. And nothing in `make test` shows that an older program can read a newer parcel.
