# A first reading of the library

**The problem.** `library`, `replication`, `peer` and `store` had passed the fuzzer, but nobody had read them. The fuzzer
never damages a disk, never sends garbage, and mostly ends a storm with more checkpoints, which wake up whatever is stuck.
So they were read for just those corners. Each finding has a test that fails without its fix.

| Found | Fix | Test |
|---|---|---|
| A preview could lack the anchor of the receiver's own unsent edit. The edit vanished from its user's text, and if it died while hidden it was dropped without being stranded: **a saved edit silently lost**. | The sender keeps the markers of all that the receiver has. If a preview would still hide an own edit, the receiver refuses it and asks for the whole base. | `a_preview_shows_an_own_edit_whose_neighbour_came_and_went`, `a_preview_that_would_hide_an_own_edit_is_refused` |
| A peer believed ledger updates from a **revoked key**, which could so have forged its own readmission. | A revoked key is told the ledger, and never believed. | `a_revoked_key_cannot_forge_the_ledger` |
| A garbage insert that later died was stranded with no place in the old copy. Re-anchoring it failed the store of every peer that held it. | Another's change that was never shown is not stranded. | `garbage_that_dies_does_not_stop_the_peers_that_hold_it` |
| A stranded document that was only waiting to be fresh was not looked at again when its link came back with no news. In a quiet fleet it stayed stranded. | Such documents are listed, and checked at each poll. | `a_stranded_change_moves_on_when_a_silent_link_is_heard_again` |
| With a damaged base, a claim was rehearsed on an empty document, and told the whole fleet that the edits had moved. | A claim waits for the repair. | `a_claim_waits_for_a_damaged_base_instead_of_calling_everything_moved` |
| A peer with a damaged base tried to fold a long journal for a neighbour, failed, and sent nothing. If only that neighbour had a sound base, each waited for the other for ever. | It replays the journal. | `peers_with_damaged_bases_hand_their_journals_to_the_one_that_can_repair_them` |
| A rescue left sound stranded edits behind if only their old copy was damaged. | They get a new old copy. | `stranded_edits_are_rescued_without_their_old_copy` |
| `fresh` stayed true on a cut-off ship, because shipmates vouched for each other. | It needs contact with another site, if the fleet has one. | `nobody_on_a_cut_off_ship_calls_a_document_fresh` |

Three smaller changes have no test of their own. A stranded change is kept while its carried version is hidden by a
preview. A neighbour does not offer a whole base older than the damaged one that it would replace, which was refused
and asked for again without end. A wish that is not heeded adds no name to the catalogue.

**Options.** Refusing every awkward preview is enough for safety, but costs a whole base in just the case that previews
are for: someone typing on a ship that is out of contact. Keeping the receiver's markers avoids that for a first preview,
and refusal covers a second one, or one that is passed on. For `fresh`, a majority in contact was the other candidate. It
would call a station stale whenever most laptops are shut, and a ship with most of the members fresh.

**Two storms of their own,** so that the fuzzer's seeds keep their meaning: `damaged_bases_are_fetched_again_and_nothing_is_lost`
(bits flipped in bases, among edits, partitions and crashes; `DAMAGE_SEEDS` sets how many) and
`garbage_on_a_link_harms_nobody_else` (random link messages from a member and from a revoked key). Neither removes a peer
while a base is damaged. The first began by sparing only one peer's disk, and 7 of 5,000 seeds never recovered. In each,
that peer had been cut off while every copy of a newer base was damaged, so there was nothing to repair from. It now damages
a base only if the spared peer holds as much.

**Suspected, and sound.** Folds are not logged, but every logged write that follows one either replaces base, journal and
entry together or forces a flush. Two lanes at one document cannot reorder its changes, because the ordinary lane waits
while the wanted one has anything. Re-issues keep a stream's order, because whoever holds a change holds the earlier ones.
An edit that a rescue puts at the start of its document seemed to be reported as `exact`, but the test passed without the fix.

**Left as it is.**

- If every copy of a base is damaged, the document answers `damaged` on those peers, and cleanup waits.
- A revoked key can go on reading the ledger (names, addresses and cuts, never text). Its user's refusals are worked out from it.
- A change that dies while its document's base is damaged fails the whole store, and so goes through a rescue.
- A member that lies in well-formed messages, such as a false `Holds`, is believed.
