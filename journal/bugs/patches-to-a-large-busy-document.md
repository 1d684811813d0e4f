# No patch could be placed in a large, busy document, and `import` tried for ever

- Class: hang
- State: mended
- Found by: the audits of 0d7b917
- Cases: `import_never_ends`
- Test: `a_document_that_is_larger_than_the_budget_takes_patches_to_what_was_just_read` in `crates/daemon/tests/processes/files.rs`

**How it showed.** An import of one line into a log of 10 MB had not ended after 120 s, while two instruments wrote.

**Cause.** A view that is larger than the budget was evicted whenever another was built, and its history with it. So every `base` was too old, and
`import` had no bound on its tries.

**Fix.** The largest such view that a client has read is spared for a minute, or until patches come. `import` fails after 20 tries in a row.

**Cost.** One document more than the budget can be in memory, for a minute after a read and until the next view is built or it is idle.

**Independent reading.** The fix was read, and its cases were run again and held. No new attack was run.
