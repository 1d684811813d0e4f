# A saved delete came back when another peer's delete of the same text was revoked

- Class: lost
- State: mended
- Found by: the audits of 0d7b917
- Cases: `saved_delete_comes_back`
- Test: `a_saved_delete_stays_though_a_revoked_peer_had_deleted_the_same_a_moment_before` in `rigs/lab/tests/simulated/withdrawals.rs`

**How it showed.** A client deleted a line, from the version that it had read. A thief's delete of that line had just arrived. The edit was called saved, the
thief was revoked, and the line was back everywhere, with no report.

**Cause.** Rebasing kept only the targets that were still visible, so the change deleted nothing.

**Fix.** A view's history keeps the ids of what other peers' changes deleted. A rebased delete names those too, unless its basis has deleted them, as a re-issued one does.
Answering `base-too-old` would have been simpler, and would have turned down every edit that meets another's delete.

**Cost.** For a document in memory, one more lookup and 32 bytes for each run that another peer deletes, up to 2,048 runs. A base from before that many is too old.
An edit that meets another's delete costs a pass over its document.

**Independent reading.** A delete that comes inside a base is in a cut, so it cannot be revoked. A rival's delete that shows only once a base has replaced a preview
was tried in one scripted fleet, and the saved delete stayed.
