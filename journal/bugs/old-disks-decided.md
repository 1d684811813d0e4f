# A majority of copies or of empty disks decided by an old roster

- Class: lost
- State: mended
- Found by: the audits of 0d7b917
- Cases: `restored_voters_forget_a_newcomer`, `emptied_voters_go_by_an_old_roster`, `restored_voters_lose_saved_edits`, `restored_voters_split_the_text`
- Test: `copies_do_not_go_on_without_a_newcomer_that_no_other_disk_has_heard_of`, `copies_wait_for_an_operator_even_with_a_newer_ledger_and_after_a_restart` and `a_council_of_empty_disks_waits_for_a_removed_peer_and_for_a_contact_that_its_roster_lacks` in `rigs/lab/tests/simulated/council.rs`

**How it showed.** Voters that were put back from a backup, or had lost their data, went on deciding without a ship that had returned since, or a laptop that had
joined since. They discarded markers without it, and forked the fleet.

**Cause.** Such a majority asked only the members of the old roster. Empty disks did not even look at their contacts.

**Fix.** It now needs a roster that has all its contacts, and an answer from every peer that is neither retired nor revoked. If any disk is a copy, whose
contacts may be old too, it also needs a ledger that is newer than every copy. Otherwise it waits for `restore-council`. `fuzz --backups` draws all this.
Even with a newer ledger, copies wait a minute more, in which a newcomer that is in reach [proves its admission](no-proof-of-admission.md) and brings its own.

A restoration now also counts as a change to the roster. Before, `contacts.json` kept the keys of the history that was given up, and its voter would have waited
for them after each restart (`a_restoration_counts_as_a_change_to_the_roster` in `crates/protocol/src/ledger/tests.rs`).

**Cost.** Availability. Moving or restoring most voters, or a whole fleet, usually takes one `restore-council`. So does emptying most of them while any peer is removed. Otherwise copies take a minute longer.

**What no program can mend.** The copies are from Monday, a ship brings Wednesday's ledger, and every peer that they know has answered. In one history that is all. In the other a laptop joined on Thursday,
while the ship was away, and is now out of reach. Every disk and packet that the copies and the ship see is the same in both, for as long as it stays away. In the first they must go on at some time, so in the second they do too, and fork from it.
To wait for an operator only hands the same guess to a person, whose `restore-council` forks in the same way.

What is kept: no peer that any disk in reach knows of is passed over, nor one that calls within the minute. A later one names the fork, and keeps its edits. The manual says to bring whoever joined after the backup into contact first.

**Independent reading.** The cases hold, and the test of `roster_index` fails without its fix. Empty disks that got their seats back only with a second ledger passed for new voters, and skipped a removed peer.
Now a seat that is found while the disk is behind its own row, or not yet confirmed since, counts as lost (`empty_disks_that_regain_their_seats_with_a_second_ledger_wait_for_a_removed_peer`).

**A later reading.** With the minute's wait, the four cases hold. The proof holds for a program that must go on by itself. An operator may know of the newcomer, so always waiting for one would be safer, at a cost in availability.

**The cure.** Copies now [always wait for an operator](../old-disks-without-guessing.md), whatever ledger has come. The minute for newcomers is gone. An operator who restores the council without a newcomer still forks from it, in plain sight.
