# A file that is deleted for good goes on filling parcels

- Class: promise
- State: open
- Found by: an independent test of parcels
- Cases: `connectors.py emptied_file_is_still_sent`

**How it shows.** Its pack is lost, the request is cancelled, and the trash is emptied. Each later pack still has its bytes.

**Cause,** by reading. `review_leaving` keeps an enclosure until it has a receipt.
