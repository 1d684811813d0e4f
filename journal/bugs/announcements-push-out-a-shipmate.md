# Four announcements on the local network made a peer forget where its shipmate was

- Class: security
- State: partly mended
- Found by: an independent reader
- Cases: none
- Test: `one_host_s_announcements_push_out_no_other_s` in `crates/node/src/transport/address_book.rs`

**How it showed.** An independent reader saw it in the code.

**Cause.** A peer keeps the last four addresses at which a key was announced, and one host could name four ports.

**Fix.** Each host has one of the four places.

**Cost.** None. A stranger who forges four addresses of the local network can still do it, until the shipmate announces itself again.

**Independent reading.** Read the change, and found nothing.

**Reopened.** The forged addresses under "Cost" break X3.
