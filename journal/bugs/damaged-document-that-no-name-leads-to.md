# Three kinds of damaged document could not be given up

- Class: hang
- State: mended
- Found by: reading, after seeds 4036450089, 170326468 and 1060697835 with folders
- Test: `a_damaged_document_in_the_trash_is_given_up_by_the_name_that_status_has`, `the_orders_to_erase_are_given_up_if_no_disk_has_them_and_can_be_given_again`

**How it would show.** Status names a document that is damaged on every disk, and advises `give-up`. That answers that it is not damaged.

**Cause.** `give-up` resolved the name as a client's. None leads to a document in the trash, to one of which only the seals are left, or to the orders to erase. The lab's operator goes by identities, and so never met the first two.

**Fix.** `give-up` looks among the damaged documents for the name that status gives. The orders to erase are called `/erasures`, and get a successor as the names do.
