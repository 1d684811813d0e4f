# `import` typed in again what the peer had yet to get back

- Class: wrong
- State: mended
- Found by: the audits of 0d7b917
- Cases: `import_on_an_old_disk`
- Test: `an_import_on_an_old_disk_waits_for_what_that_lacks`, `a_file_with_no_base_waits_until_an_old_disk_has_caught_up` and `an_import_waits_for_what_the_peer_lacks_though_every_member_is_in_contact` in `crates/daemon/tests/processes/files.rs`

**How it showed.** `import --replace` on a restored laptop typed the missing lines again. Once it had caught up, everyone had them twice.

**Cause.** As in [export-from-an-old-disk](export-from-an-old-disk.md).

**Fix.** A file whose edition the peer lacks is refused, unless the fleet has no other member. `--force` is for an edit that is lost for good. A file
with no base cannot be checked, so it is refused until the peer is `confirmed`.

**Cost.** Such an import waits, or needs `--force`. So does every new file on a laptop that was started at sea.

**Independent reading.** The first fix left two ways to doubled text. A plain import of a file with no base only warned. And it took an edit for lost
once every member was in contact: on three real peers, a paste of 400 kB that was still on its way was typed again. Both are now refused.
A second reader ran the README's "Two laptops", and imported new files on both, with no refusal. After a restart alone, a changed export went in, and a new
file needed `--force`, as the manual says.
