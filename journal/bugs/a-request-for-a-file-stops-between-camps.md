# A request for a file does not pass from one camp to another

- Class: hang
- State: open
- Found by: an independent test of parcels
- Cases: `connectors.py request_does_not_pass_from_camp_to_camp`, `connectors.py fetch_does_not_cross_between_camps`

**How it shows.** The file never comes, and no reason is given: by parcel through the base, or over a link between two metered camps.

**Cause,** by reading. A pack has only its own laptop's `wishes`. On live links, `review` relays only along the tree.
