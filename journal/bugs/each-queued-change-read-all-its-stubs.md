# A narrowed link stopped a healthy peer for minutes

- Class: hang
- State: mended
- Found by: an independent test of the limits
- Cases: `narrowed_link_stops_a_healthy_peer`
- Test: `a_backlog_of_documents_in_turns_on_two_links_seldom_reads_a_slot` in `crates/protocol/src/reports/excerpts.rs`

**How it showed.** A program appended to four logs in turn, and the link to a neighbour narrowed. The sender answered nobody for 18 to 130 s at a time.

**Cause.** One document's stubs were kept open. A backlog has its documents in turns, so each change read and sorted a slot of up to 250,000. A receiver that looked for a duplicate did the same.

**Fix.** Each place in a slot that is being gone through has an excerpt, which also knows which ids have no stub. All share a budget of 65,536 stubs, and the largest is halved first.
To keep each stub with its queued change would not have helped the receiver.

**Cost.** Up to some 7 MB while such a backlog lasts, where one open slot could take 25.
