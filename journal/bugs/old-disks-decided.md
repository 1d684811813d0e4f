# A majority of copies or of empty disks decided by an old roster

- Class: lost
- State: partly mended
- Found by: the audits of 0d7b917
- Cases: `restored_voters_forget_a_newcomer`, `emptied_voters_go_by_an_old_roster`, `restored_voters_lose_saved_edits`, `restored_voters_split_the_text`
- Test: `a_council_of_copies_waits_for_an_operator_since_it_may_never_have_met_a_member`, `a_council_of_empty_disks_waits_for_a_removed_peer_and_for_a_contact_that_its_roster_lacks` and `known_issue_copies_go_on_without_a_newcomer_that_no_other_disk_has_heard_of` in `rigs/lab/tests/simulated/council.rs`

**How it showed.** Voters that were put back from a backup, or had lost their data, went on deciding without a ship that had returned since, or a laptop that had
joined since. They discarded markers without it, and forked the fleet.

**Cause.** Such a majority asked only the members of the old roster. Empty disks did not even look at their contacts.

**Fix.** It now needs a roster that has all its contacts, and an answer from every peer that is neither retired nor revoked. If any disk is a copy, whose
contacts may be old too, it also needs a ledger that is newer than every copy. Otherwise it waits for `restore-council`. `fuzz --backups` draws all this.

A restoration now also counts as a change to the roster. Before, `contacts.json` kept the keys of the history that was given up, and its voter would have waited
for them after each restart (`a_restoration_counts_as_a_change_to_the_roster` in `crates/protocol/src/ledger/tests.rs`).

**Cost.** Availability. Moving or restoring most voters, or a whole fleet, usually takes one `restore-council`. So does emptying most of them while any peer is removed.

**Tried.** One way is left: the copies are from Monday, a ship brings Wednesday's ledger, and a laptop joined on Thursday. No disk but the newcomer's knows of it, and it is
a stranger to them. The fork is named on its side, and it keeps its edits. Only waiting for an operator in every case would close that, and edits that are made on the copies would
then stay stranded although a ship has brought the newest ledger. While the newcomer is away, the others see exactly what they would if it did not exist, when they must go on.
If it is in reach, it would need [proof of its admission](no-proof-of-admission.md).

**Independent reading.** The cases hold, and the test of `roster_index` fails without its fix. Empty disks that got their seats back only with a second ledger passed for new voters, and skipped a removed peer.
Now a seat that is found while the disk is behind its own row, or not yet confirmed since, counts as lost (`empty_disks_that_regain_their_seats_with_a_second_ledger_wait_for_a_removed_peer`).
