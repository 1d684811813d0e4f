# A peer that restarts beside a slow return stays unconfirmed, and does not say why

- Class: promise
- State: mended
- Found by: an independent tester of [the fix](confirmed-without-a-neighbours-stranded-text.md) that brought it
- Cases: `neighbours.py restart_beside_a_slow_return`
- Test: `a_document_is_not_confirmed_without_stranded_text_in_another_branch_of_the_tree` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** A readmitted ship on 8 kbit/s had one stranded edit, and 900 kB to fetch before it could claim. Its neighbour restarted, and was unconfirmed for 18 minutes. `status` said "Not compared with another member", which was false (W1),
and `import --replace` of an unrelated document was refused.

**Cause.** `confirmed` is one word for all documents, and waits for any stranded text that a neighbour shows.

**Fix.** [Each document is confirmed by itself](confirmed-without-text-in-another-branch.md), so `import` takes all but those that the ship has edited. A wait names the ship.
The peer as a whole is still not `confirmed`, which is true.
