# After an upgrade and a lost disk, a bare retry is doubled in a document that was once given up

- Class: wrong
- State: mended
- Found by: an independent reader of the cures
- Test: `a_stub_from_before_identities_is_found_under_its_documents_successor` in `crates/protocol/src/reports/stubs.rs`

**How it showed.** A real fleet of d614c6e3 gave `log` up, and a member appended to the new text with a bare request. The fleet was upgraded, that member lost its disk, and the retry took effect again.
Its answer had `maybe_saved_before`, but no double was reported. All of that must fall within one day.

**Cause.** The conversion gives such a document a new identity. Its stubs are hashed with the old one, so no neighbour sends them with the document.

**Fix.** The conversion files them under the new identity too, and a successor's ids are hashed with its first name.
