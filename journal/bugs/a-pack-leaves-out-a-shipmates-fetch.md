# A pack leaves out the file that a shipmate has asked for

- Class: promise
- State: mended
- Found by: the story `by_parcel`, as `B5/file-comes`
- Cases: none
- Test: `a_request_passes_from_a_shipmate_through_the_base_to_another_camp_and_the_file_goes_only_once`

**How it shows.** At a camp that syncs by parcel, `sam` presses Fetch. `tim`, running beside it, packs three times, and no answer encloses the file. It comes in the answer to `sam`'s own pack.
The manual said that one laptop's pack speaks for all. Seed 710277458, at 5d386a62. Nothing is lost.

**Cause.** A pack had only its own laptop's requests. A neighbour's `Question` did not say that a person had asked.

**Fix.** It says so, in one more byte, and a pack asks for all such files that no link can bring.
