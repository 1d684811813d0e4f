# `pack --text` writes files of over 8 MiB

- Class: promise
- State: open
- Found by: an independent test of parcels
- Cases: `connectors.py text_parcel_is_over_8_mib`

**How it shows.** They have 11.5 MB.

**Cause,** by reading. The bound is applied to the bytes before they are coded as text.
