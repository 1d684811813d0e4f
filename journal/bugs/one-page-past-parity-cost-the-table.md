# Past parity, one damaged page could cost the whole table

- Class: lost
- State: mended
- Found by: not recorded
- Cases: none
- Test: `without_parity_neither_the_header_nor_any_of_redbs_own_pages_costs_the_whole_table`, `without_parity_a_branch_of_the_tree_costs_nothing` in `crates/node/src/disk/tests/failing.rs`

**How it showed.** With the parity deleted, 5 of 78 pages each cost all 300 slots. The loss was reported, and the file set aside.

**Cause.** What was left of a table was read through redb, which finds nothing without its header, its list of tables and its own records.

**Fix.** A damaged table is read by a small reader of our own, which needs none of redb's records. Without the header or the list of tables,
it searches the file for the newest list whose checksums hold, and then says that commits may be lost. It also keeps the pieces of a blob
whose end is gone.

A branch of the tree still cost all beneath it: its leaves were in the file, but so were their older versions. The table now has [the hash of each value in use](old-page-is-believed.md),
and a value that its tree no longer leads to is sought by that in every page.

**Cost.** We depend on the format of redb's pages, which the tests check against the real library, and on `twox-hash`.

**What is left.** A leaf costs the values in it, unless an older page still has them. Their parity and their bytes are both gone, so no program can do better. A branch costs what is beneath it only
if the hashes of that are damaged as well. Both are reported.

**Independent reading.** Before the hashes: 6,000 tables without parity, each with up to 11 bytes overwritten, and each of the low eight bits of every pointer in
a branch flipped: no panic, no hang, and no wrong slot that went unreported.

With the hashes, another reader ran [794 real starts](old-page-is-believed.md), which aimed at branches and the header too. None lost anything silently.
