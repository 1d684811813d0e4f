# After a drop, nothing said that the base had the last copy

- Class: lost
- State: mended
- Found by: an independent test of folders
- Test: `a_base_names_a_camp_that_may_have_dropped_its_edits_until_another_full_peer_has_them` in `rigs/lab/tests/simulated/dropping.rs`

**How it showed.** A camp wrote in a folder and dropped it. The one base said "Every member has them", and wiping it lost the document.

**Cause.** `carries_for` took an author in contact, and every member behind a stable cut, for a copy.

**Fix.** In `peer/holders.rs`, only a peer that holds every folder counts.

**Cost.** A fleet's only full peer warns for as long as it is that, even if the camp has kept the folder. The warning names the remedy: a backup, or a second full peer.
Such a peer already said of its own edits, for good, that they had not left.

**Rejected.** Warning only after this peer has given its word for a drop. A disk that was restored or refilled since, or another keeper that has become the only one, does not know of the drop, and would stay silent.
