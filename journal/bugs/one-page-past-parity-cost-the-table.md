# Past parity, one damaged page could cost the whole table

- Class: lost
- State: partly mended
- Cases: none
- Test: `without_parity_neither_the_header_nor_any_of_redbs_own_pages_costs_the_whole_table`, `known_issue_without_parity_a_branch_of_the_tree_costs_all_beneath_it` in `crates/node/src/disk/tests/failing.rs`

**How it showed.** With the parity deleted, 5 of 78 pages each cost all 300 slots. The loss was reported, and the file set aside.

**Cause.** What was left of a table was read through redb, which finds nothing without its header, its list of tables and its own records.

**Fix.** A damaged table is read by a small reader of our own, which needs none of redb's records. Without the header or the list of tables,
it searches the file for the newest list whose checksums hold, and then says that commits may be lost. It also keeps the pieces of a blob
whose end is gone.

**Cost.** We depend on the format of redb's pages, which the tests check against the real library, and on `twox-hash`.

**Tried.** A branch of the tree still costs all that is beneath it, which for the root is everything, and a leaf costs what it held. That
takes two faults, and is reported. The branch's leaves are still in the file, but so are their older versions, and only the branch said
which are in use. To take them all would bring back deleted blobs and old records of the council as though they were current. We did not
build that: `doctor --salvage` gives their text as fragments.

**Independent reading.** 6,000 tables without parity, each with up to 11 bytes overwritten, and each of the low eight bits of every pointer in
a branch flipped: no panic, no hang, and no wrong slot that went unreported.
