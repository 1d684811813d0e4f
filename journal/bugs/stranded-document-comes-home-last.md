# On a thin link, a returned ship's edits come home last, or never

- Class: hang
- State: partly mended
- Found by: the audits of 0d7b917
- Cases: `thin_link_never_brings_it_home`, `own_log_comes_home_last`
- Test: `a_document_that_nobody_ashore_has_changed_or_heard_of_comes_home_first`, `a_stranded_document_does_not_wait_behind_the_backlog_for_its_markers` and `a_large_old_copy_that_is_typed_on_does_not_keep_the_others_from_a_shipmate` in `rigs/lab/tests/simulated/returns.rs`

**How it showed.** After 15 to 20 minutes in contact, the shore lacked the one edit to the ship's open log.

**Cause.** A claim needs the whole, current document. A preview's markers waited until nothing else was owed, which under load is never. A document that nobody ashore has changed is never owed, so its level rose only with all the others.
Old copies that go to shipmates starved likewise: a watched one of a megabyte took every turn.

**Fix.** A peer asks for the markers of a stranded document that is open or prioritised, and they go as a wanted document does. A gateway that lacks them passes the request on.
For a wanted document that it does not owe, a parent says which checkpoint it holds (`Message::Level`), if the child's is older than stable. That is kept only in memory, so it needs no base, and creates no document.
Old copies go to shipmates in the order of their age, and watched ones have a share of their own.

**Cost.** Two more messages on the wire. While such markers cross, another open document that has fallen behind waits for them. Those that are live stay so.

**Independent reading.** A restart, with and without a damaged base, just after the level, the claim and the re-issue lost nothing (`a_level_that_came_without_a_base_can_be_lost_at_any_step`). Give-ups and write-offs were only read.
Documents that nobody has open still come home eight to a claim: on 8 kbit/s behind a backlog of 2 MB, 200 took 23 claims and 35 minutes, by when the backlog had arrived.

**Reopened.** Those 35 minutes are in contact. And with no council in reach, stranded edits travel only with whole copies of their document, so not at all if that is damaged or over 64 MiB. That breaks S2 and S6.
