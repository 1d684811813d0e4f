# An import, or an edit on a metered link, garbled a word with no conflict

- Class: wrong
- State: mended
- Found by: an independent test of the clients, and one of metered links
- Cases: `import_in_contact_garbles_a_line_with_no_conflict`, `import_in_a_short_outage_undoes_a_delete_with_no_conflict`, `short_outage_garbles_unmarked`, `metered_delay_garbles_unmarked`
- Test: `an_import_is_never_live_typing` in `rigs/lab/tests/simulated/conflicts/crossings.rs`

**How it showed.** "12 drums" became "412 drums" after an import in full contact, and "40 psi" became "4555 psi" on a metered link.

**Cause.** While its link seemed up, a pending seal took in any change as live typing.

**Fix.** An import's seals are always published. For typing, the rival change itself proves that it was made blind: it names a character that this peer had deleted, or has too low a clock (`seals/crossing.rs`). A first version kept that verdict for later changes, and counted two deletes of one character. It published 121 seals in `markers-on-their-way`, where there had been 7. A second went by the last key in each passage, and not in the document. That published 1,032 seals in `small-and-busy`, and filled its link.

**Cost.** A seal for each such crossing. One that reaches an author who is typing elsewhere in that document still counts as live typing.
