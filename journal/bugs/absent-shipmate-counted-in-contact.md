# When one laptop of a ship comes back, its absent shipmate is counted as in contact for some seconds

- Class: wrong
- State: mended
- Found by: the check from outside
- Cases: none
- Test: `a_link_that_comes_back_brings_no_word_of_peers_that_have_gone_meanwhile` in `crates/protocol/tests/network/tree.rs`

**How it showed.** In the story `preview_drop` 315203978 two shipmates were cut off from the fleet and from each other, and one got its link back. For up to
seven seconds on their clocks, it and two peers ashore counted five of five in contact, and listed no wait for the other, which had been silent for seven minutes.

**Cause.** A session outlasts any outage, and so did the news that had come by it. With the first packet, the parent believed again who had been beneath its child, and the child who had been in contact ashore.

**Fix.** After an outage of over two minutes, each end counts only the other, and asks for its news again. What was queued before that question does not count.

**Cost.** After such an outage, the peers behind a neighbour are in contact, and can be routed to, a round trip later. Edits do not wait for that. Two more kinds of news on the wire.
After a shorter stall the old news still counts until the next comes: to ask after every stall took an idle site from 4.4 to 5.2 MB a day.

**Independent reading.** The code was read for a question that is never answered, and for news that overtakes its answer. Nothing was found. One-way outages were not run.
