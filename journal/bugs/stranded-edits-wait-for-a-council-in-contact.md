# Stranded edits never left their site while a council that was in contact decided nothing

- Class: promise
- State: mended
- Found by: an independent tester of the fixes for crews
- Cases: none
- Test: `stranded_edits_reach_other_sites_while_a_council_that_is_in_contact_decides_nothing` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** On real peers, a ship was admitted again just before the only voter was put back from a copy. After an hour with everyone in contact, 403 of the ship's edits were on no other site.

**Cause.** Old copies went between sites only while no quorum was in contact. Voters that are in contact can still be unable to grant a claim.

**Fix.** With a quorum in contact they go too, after five more minutes of its silence. A removed peer that is not admitted waits as long.

**Cost.** A link so busy that no ledger entry crosses it for six minutes also carries old copies, with a quarter of its rate at most.

**Independent reading.** A tester of the core met the same cause before the fix: a removed ship in full contact exchanged nothing while a restarted voter waited for an absent one.
On real peers both of its cases (one voter of three, and the only voter) now deliver. `a_removed_ship_syncs_with_members_while_a_council_that_is_in_contact_decides_nothing` scripts that side.
The other members still say that they cannot see why cleanup waits. By reading, they name the voters in contact, and the restarted one gives the reason.
