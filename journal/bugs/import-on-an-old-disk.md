# `import` typed in again what the peer had yet to get back

- Class: wrong
- State: partly mended
- Cases: `import_on_an_old_disk`
- Test: `an_import_on_an_old_disk_waits_for_what_that_lacks` in `crates/daemon/tests/processes/files.rs`

**How it showed.** `import --replace` on a restored laptop typed the missing lines again. Once it had caught up, everyone had them twice.

**Cause.** As in [export-from-an-old-disk](export-from-an-old-disk.md).

**Fix.** A file whose edition the peer lacks is refused, unless the peer is caught up and every member is in contact. `--force` is for an edit that is
lost for good. A file with no base cannot be checked: until the peer is `confirmed`, `--replace` needs `--force`, and a plain import warns.

**Cost.** Such an import waits for contact, or needs `--force`.

**Tried.** A plain import of a file with no base still doubles its text, after that warning: see
`known_issue_a_file_with_no_base_is_typed_again_on_an_old_disk`. Such a file names no edits, and any laptop that was started at sea is not
`confirmed`, so to refuse would stop every new file there.
