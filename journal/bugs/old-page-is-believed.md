# With the parity lost, an old page of the table is believed, and a voter's records go back unseen

- Class: wrong
- State: open
- Cases: none
- Test: `known_issue_without_parity_an_old_page_is_believed` in `crates/node/src/disk/tests/failing.rs`

**How it showed.** An independent reader deleted the parity, and put one page back as it was a few flushes before, as a drive leaves it that has dropped a write.
In 3 of about 200 trials the table was rebuilt, the council's record was an old one, and the store knew of no loss. This was on the store alone, not on a running peer.

**Cause.** A rebuilding reads a leaf that fails redb's checksum, and leaves it to the protocol's checksums to say what is damaged. An old leaf passes those.
Any rebuilt table used to count as a copy, which covered this. Since [that was mended](rebuilt-table-passed-for-a-copy.md), the peer by reading
goes on as after a rollback beneath the file system.

**Tried.** No change to the code. To doubt every rebuilt table brings back the lone voter's wait, which one flipped bit without parity sets off. On paper, a leaf that fails
its checksum though all its blobs pass theirs is an old one, but the layer that rebuilds does not know those checksums.
