# Four announcements on the local network made a peer forget where its shipmate was

- Class: security
- State: partly mended
- Found by: an independent reader
- Cases: none
- Test: `one_host_s_announcements_push_out_no_other_s` in `crates/node/src/transport/address_book.rs`, `forged_announcements_do_not_push_out_where_a_shipmate_has_shown_its_key`

**How it showed.** An independent reader saw it in the code.

**Cause.** A peer keeps the last four addresses at which a key was announced, and one host could name four ports.

**Fix.** Each host has one of the four places. That left a stranger who forges four addresses, so the address at which the key last finished a handshake now keeps its place whatever is announced.

**Cost.** None.

**What no fix can reach.** Until two shipmates have first met at their present addresses, forged announcements can delay that, if the roster's addresses are wrong too.
Signing them would not end it: whoever can forge addresses on the local network can also answer ARP for the shipmate's, and then no packet arrives at all.
