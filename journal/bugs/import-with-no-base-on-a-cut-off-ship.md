# A file with no base doubled lines on a ship that was cut off

- Class: wrong
- State: mended
- Found by: a lead of an independent tester of the clients, followed on real peers
- Cases: `import_on_a_cut_off_ship_doubles_lines`, `replacement_on_a_cut_off_ship_doubles_lines`
- Test: `a_file_with_no_base_adds_to_no_document_while_its_site_is_cut_off` in `crates/daemon/tests/processes/files.rs`

**How it showed.** A plain copy of the shore's log was imported on a ship that had lost its link. Once the link was back the new lines stood twice, and nothing had warned of it.

**Cause.** Such a file was refused only until the peer was `confirmed`, which it stays however long it is cut off afterwards.

**Fix.** While no member at another site is in contact, a file with no base adds to no document without `--force`. A new document is made, with a warning.
[What is left is open](file-imported-on-two-peers-apart.md).

**Cost.** A lone file that grows and is imported again needs `--force` at sea, as it already did after a start there. A file in an imported folder has a base, and does not.

**Independent reading.** The case holds on real peers. But `import --replace` still doubled the lines in silence: see the case `replacement_on_a_cut_off_ship_doubles_lines`.
It now has the same rule, and the same test. A salvaged file is exempt, since the manual has it brought in just so, perhaps at sea.
