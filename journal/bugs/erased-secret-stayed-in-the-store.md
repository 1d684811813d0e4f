# An erased secret stayed in freed pages, conflicts, reports and kept wordings

- Class: security
- State: mended
- Found by: reading the code
- Cases: none
- Test: `an_erased_secret_leaves_the_freed_pages_and_its_authors_wordings`, `an_erased_secret_leaves_a_conflict_and_a_ships_report`

**How it showed.** After `history erase`, a conflict's side or a ship's report still quoted the secret, and a search of `data` still found it.

**Cause.** An erasure reached only history, the journal, and the wordings that were kept just then. The table writes a change to new pages, and leaves the old as they are.

**Fix.** The operator's peer takes deleted text out of the document's seals as it gives the order. When a checkpoint has that, and again when it is stable, each peer does the same to its own seals, wordings and reports.
It then compacts, flushes, and copies its table to a new file on another thread (`erasures/traces.rs`, `disk/renewal.rs`).

**Cost.** Each peer writes its whole table up to twice for an erasure. All the document's open conflicts get partial sides, since no order says which words are the secret.

**Left as it is.** A refused edit's report and a loss may have the only copy of someone's text. Emptying the trash does not copy the table, since that happens every day.

**Not chosen.** Zeroing the table's free pages in place. redb does not say which those are, and a wrong guess would lose text.
