# An `unwatch` overtook the change of the edit before it

- Class: promise
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `an_unwatch_does_not_overtake_the_change_of_an_edit_before_it` in `crates/daemon/tests/processes/api.rs`

**How it showed.** A socket that sent `append` and `unwatch` together got `saved` with no `change`, which marks a retry.

**Cause.** The unwatch counted at once, while the change waited for the disk.

**Fix.** It counts once that socket's earlier edits are answered.

**Cost.** What the socket sends after it waits for that commit.

**No bug.** The same test found that a `PUT` by identity can make a document whose name would be refused. That is how `import` restores such a document from an export.
