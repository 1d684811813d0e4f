# A claim that lists thousands of rivals can outlast each contact

- Class: hang
- State: mended
- Found by: an independent tester of the last fixes to reports
- Cases: none
- Test: `a_claim_with_thousands_of_rivals_crosses_in_short_contacts` in `rigs/lab/tests/simulated/returns.rs`

**How it showed.** A removed ship replaced a text of 400 kB in one edit, while the shore deleted 40,000 scattered bits of it. On real peers at 8 kbit/s, with the shore restarted after each minute of contact, the ship's edit was
not home after ten contacts. One long contact then brought it. It takes two at 9b56c23, and one if the ship only inserts. If the link merely drops, it gets through: after four contacts on real peers, and six in the simulator.

**Cause.** [A claim now lists the targets that its deletes leave out](delete-is-lost-with-its-rival.md). So its size goes by the shore's deletes, and not only by the ship's edits. It is one message, which begins again after a restart.

**Fix.** The list takes 4 kB at most, and an entry that does not fit is left out. The author's own list has them all.

**Cost.** Such a delete [rests on its author](delete-is-lost-with-its-rival.md), if a write-off takes its rival.

**Independent reading.** The fix was read, and not tried on real peers. Nothing was found.

Claims have [since ceased to list targets](../deletes-issued-unchanged.md), so the limit has gone too.
