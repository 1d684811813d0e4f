# Two legal halves make a document that no newcomer can fetch

- Class: hang
- State: mended
- Found by: the audits of 0d7b917
- Cases: `two_full_halves_shut_newcomers_out`
- Test: `a_base_of_any_length_is_taken` in `crates/protocol/src/peer/tests/replica.rs`

**How it showed.** Two peers that were apart each filled one document to 512 MiB. A newcomer then stayed `joining`.

**Cause.** Only an author checks the limit on a text, and a base of over 1 GiB was garbage to its receiver.

**Fix.** A base is taken at any length. Nothing is allocated for it before it arrives.

**Cost.** A member that sets out to fill its neighbour's memory with one base is no longer stopped at 1 GiB. It could always do that with changes.

**Independent reading.** Read, and its case run again. Nothing was found.
