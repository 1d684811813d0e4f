# A revoked peer's text showed again on the laptop that had deleted it

- Class: wrong
- State: mended
- Found by: the audits of 0d7b917
- Cases: `deleted_text_shows_again`
- Test: `a_revoked_peers_text_stays_deleted_when_a_shipmate_has_carried_the_delete` in `rigs/lab/tests/simulated/withdrawals.rs`

**How it showed.** A ship deleted a thief's line, and a shipmate carried that delete home. With no council in reach, the ship showed the line again.

**Cause.** The carried delete named nothing, since the fleet never had the line. A refresh let go of the stranded delete because it was back, and put the thief's insert on the new old copy without it.

**Fix.** A revoked author's changes are dropped, and reported, the first time that the old copy is made anew.

**Cost.** None.
