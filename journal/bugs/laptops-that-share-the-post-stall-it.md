# If one laptop unpacks and another packs, files or a restored camp stay behind

- Class: hang
- State: open
- Found by: an independent test of parcels
- Cases: `connectors.py one_unpacks_and_another_packs`, `connectors.py old_disk_stays_behind_if_the_base_shares_the_post`

**How it shows.** Delivered files are enclosed again and again, and after four large ones no more cross. A camp that is put back from a backup keeps its old text.

**Cause,** by reading. Only the unpacker's `Book` has the other site's receipts and word. The packer falls back on the ledger's row, which may be the lost disk's.
