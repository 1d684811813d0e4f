# The bill and the silence go by the roster, which may not know who is aboard

- Class: wrong
- State: mended
- Found by: an independent test of folders and metered links, on real peers
- Cases: none
- Test: `a_guest_reads_at_a_paused_site_and_costs_it_nothing`, `a_newcomer_with_a_ticket_from_ashore_hears_of_its_sites_pause` and `a_paused_site_stops_calling_a_laptop_that_has_gone_ashore` in `crates/daemon/tests/processes/bill.rs`

**How it showed.** A guest copied 1.1 MB over a ship's own network, and used up its budget. A paused ship spent 77 MB a day, uncounted, on a laptop that had gone ashore with its VPN address.
A newcomer at a paused ship never heard of the pause, and never synced with its shipmate.

**Cause.** "At this site" meant what the local roster said. That lacks guests, and a silent site hears of no newcomer or move.

**Fix.** Each QUIC handshake finds out whether both ends name the same site (`transport/site.rs`), and that outweighs the roster, for the count and for the silence.
A stranger is believed only from a private address. A laptop also greets its shipmates with the rules when it first learns of them, and a stranger aboard is told the rules but cannot change them.
A handshake that a shipmate abandons, and its packets for a connection from before a restart, are no longer counted either.

**Cost.** No bytes between sites, since the caller's first packet is padded. A silent site makes one handshake, after each start, with a laptop that has left.

**Not chosen.** The address alone cannot decide: a VPN's are private, and a ship's own IPv6 addresses are not.

**Left.** Calls to a laptop that has left, and is switched off, still go to its address uncounted until it has answered once.
