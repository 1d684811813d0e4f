# `doctor --salvage` garbled refused text

- Class: wrong
- State: mended
- Found by: a tester of the operator's tools
- Test: `it_salvages_refused_text_as_its_author_last_saw_it` in `crates/daemon/tests/processes/doctor.rs`

**How it showed.** "Depth 45 m" had been corrected to 54. `reports` said so, and the salvage had "Depth 45 m" with a stray "54".

**Cause.** It joined what each edit had inserted, as `reports` did before [its fix](refused-text-garbled.md).

**Fix.** Both now join what remained of the edits, with `api::passages`. In the file, a line with "…" parts one passage or loss from the next.

**Cost.** None.

**Independent reading.** On real peers, two revoked authors corrected each other in one document, and one began another. The salvage had the same passages as `reports`, parted by author. Nothing was found.
