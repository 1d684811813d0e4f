# Python sent a huge append for ever, and waited a minute for a frozen peer

- Class: hang
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `far_too_much_is_refused_like_a_little_too_much` and `patience_bounds_the_wait_for_a_frozen_peer` in `clients/python/tests/test_peer.py`

**Cause.** The peer refused a body of over 32 MiB while it was still coming, and closed. The client saw a broken pipe, and tried again. Apart from that, each try had a fixed timeout.

**Fix.** The peer reads such a body to its end, keeps none of it, and then refuses. So every client hears that. A try's timeout is what is left of the patience, from 5 to 60 seconds. `watch` has pings in its place.

**Rejected.** To check the size in the client, which would repeat the limit in each of them.

**Cost.** With little patience, an append that takes the peer over 5 seconds ends as `InDoubt`.
