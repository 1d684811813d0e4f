# A give-up was agreed before its successor had left the laptop

- Class: wrong
- State: mended
- Found by: an independent test of the core
- Test: `a_successor_that_is_on_its_way_is_neither_missing_nor_made_empty` in `rigs/lab/tests/simulated/giving_up.rs`

**How it showed.** An operator behind a thin link gave a document up. Others answered 404 until its text had crossed. A `PUT` then made it empty, and `import --replace` doubled the text (F20).

**Cause.** Motions overtake text. And a peer waited for a successor only while its own neighbour owed it, and only for a read.

**Fix.** `give-up` asks the council once the text has reached another site or a checkpoint. Reads and creates wait while any neighbour may be bringing the successor, and with a quorum also until the next checkpoint.
A peer that is cut off can still create it, since its crew must be able to write.

**Cost.** `give-up` takes as long as its text takes to cross, and in a fleet of one site up to half a minute.

**Rejected.** Always waiting for a checkpoint would show `DOC (2)` to everyone for half a minute, and turn their edits of that time into losses.
