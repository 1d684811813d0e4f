# One member with a changed program can seize the council, and forge all of the ledger but the roster's keys

- Class: security
- State: partly mended
- Found by: the audits of 0d7b917
- Cases: `member_forges_acknowledgements`, `member_seizes_the_council`
- Test: `known_issue_a_revocation_alone_does_not_end_a_voter_that_wrecks_every_election`, `one_member_can_change_no_part_of_a_signed_ledger`, `nobody_acknowledges_for_another`, `a_relay_can_change_neither_a_message_nor_its_sender_nor_its_receiver`, `a_leader_can_neither_make_markers_go_early_nor_unseat_all_the_others`, `a_thief_that_stalls_the_council_is_revoked_once_the_operator_insists`, `known_issue_a_leader_can_cut_edits_that_no_voter_holds`, `known_issue_two_members_can_forge_the_ledger_though_neither_has_a_seat`

**How it showed.** A member acknowledged for an absent ship, so that markers went early. In a test, a forged ledger removes the founder as the policy would, and makes its maker the only voter.

**Cause.** Only motions were signed. Rows, cuts, claims, profiles, the settings and the list of voters were taken on a neighbour's word, and a routed message named its own sender.

**Fix.** Two voters sign each state, members sign their rows, and routed messages have a tag. A leader shows evidence for its checkpoints, and at an operator's word members shun a key that holds up its revocation. [The design](../signing-the-ledger.md) has the cost, and what is left.

**Tried.** [Signed epochs](forged-motion-or-ledger-changes-the-roster.md) ended forged admissions, retirements and revocations. The rest was first put off, for these reasons:

- *Rows that the leader checks* would make the first case hold and gain nothing. The second test gets the same result by one forged ledger, with no row.
- *Rows that every reader checks* cost 64 bytes for each member, on each link, with each advance of stable. For 600 members and a checkpoint each 30 s that is 10 kbit/s, more than the thinnest links have.
- *Voters that sign each state* prove something only if the list of voters is proved too. The leader changes that list by itself, many times a day, so a ship would need the whole chain, and a lying leader can still shrink it to itself.
  So operators would have to sign a list of eligible voters, and each checkpoint wait for two of their signatures. That is a cure, but it rebuilds how voters are chosen and how the ledger spreads.
- *A pinned founding* would keep a contact from showing an emptied peer another fleet under the same number. That contact could fork it just as well with the true one.

`operator_takes_back_a_seized_council` shows that [the remedy](../../docs/operating.md#after-a-theft) works once the thief is cut off. It was not tried against one that goes on writing entries.

**Independent attack**, at 31db95fe. The remedy works against a thief that runs and writes nothing. Against one that writes an entry every two seconds it frees only the operator's laptop: all others fork, and the thief reads on until they are stopped.
Their `status` says to keep the larger side if it has an operator. A liar can also seat an absent ship instead of itself, and seal a reason of 30 MB into every ledger for good.
With the ordinary program, an operator that the thief's guest had invited revoked the founder, after the thief and its guest were revoked.
