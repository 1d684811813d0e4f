# A request for a file does not pass from one camp to another

- Class: hang
- State: mended
- Found by: an independent test of parcels
- Cases: `request_does_not_pass_from_camp_to_camp`, `fetch_does_not_cross_between_camps`
- Test: `a_request_passes_from_a_shipmate_through_the_base_to_another_camp_and_the_file_goes_only_once`, `a_request_crosses_a_side_link_and_leaves_no_echo`

**How it shows.** The file never comes, and no reason is given: by parcel through the base, or over a link between two metered camps.

**Cause.** A pack asked only for its own laptop's requests, and its reader served only what it had. Live, questions were relayed only along the tree.

**Fix.** The reader takes a site's requests on as its own, over links and in its other packs, and `pack` names those that it cannot meet yet. A side link relays for the shipmates beneath its ends.

**Cost.** A metered base pays to fetch what a camp has asked for. A request that is withdrawn can go round for six more parcels.
