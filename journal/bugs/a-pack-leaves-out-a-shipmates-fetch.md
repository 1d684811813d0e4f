# A pack leaves out the file that a shipmate has asked for

- Class: promise
- State: open
- Found by: the story `by_parcel`, as `B5/file-comes`
- Cases: none
- Test: none

**How it shows.** At a camp that syncs by parcel, `sam` presses Fetch. `tim`, running beside it, packs three times, and no answer encloses the file. It comes in the answer to `sam`'s own pack.
The manual said that one laptop's pack speaks for all. Seed 710277458, at 5d386a62. Nothing is lost.

**Cause.** `wishes` in `crates/attachments/src/driver/parcels.rs` reads only this peer's own requests. A neighbour's `Question` does not say that a person asked: at an unmetered site it is the same for every missing file.
By reading, the base also keeps only a site's last word, so `tim`'s pack cancels a wish that `sam`'s has carried.

**To mend it,** a `Question` needs the urgency, which changes the wire format.
