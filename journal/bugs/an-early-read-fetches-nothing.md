# On a metered link, a read within five seconds of a packet does not fetch what is held back

- Class: promise
- State: mended
- Found by: an independent test of the promises
- Cases: the shore appends to a closed document, and the metered peer reads it one and two seconds later
- Test: `a_read_just_after_a_packet_fetches_what_is_held_back` in `rigs/lab/tests/simulated/metered.rs`

**How it shows.** Both reads are old, against L11. The third or fourth is current.

**Cause.** In those five seconds a read did not open the document, and a document that was opened did not ping the parent. The ping alone, which was our first guess, mended nothing.

**Fix.** At a metered site every read opens its document for a minute, and the gateway pings for each one that is opened.

**Cost.** A packet each way for such a read, as for one at any other time.
