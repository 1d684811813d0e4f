# Forged ledgers could revive a dead ticket or a withdrawn order, hide a thief's name, or make `revoke` say "done"

- Class: security
- State: mended
- Found by: reading the signed epochs
- Cases: `removed_key_takes_over`
- Test: in `crates/protocol/src/ledger/tests/forgeries.rs`, `a_ticket_that_has_expired_or_was_signed_after_a_retirement_is_refused_by_all_who_have_heard`, `a_withdrawn_order_is_void_once_its_operator_has_had_another_decided`, `no_forged_ledger_makes_a_peer_forget_who_had_a_name_or_was_at_a_site`, `a_misled_ship_does_not_take_the_true_ledger_for_a_forgery`, `a_forged_decision_does_not_pass_for_a_revocation`

**How it showed.** In tests. One ledger put an expired ticket, or one that a retired operator had signed, among the settings, and the next could use it to appoint an operator.
Another gave a laptop a new name with no trace of the old, so that `revoke NAME` could be turned on someone else.

**Cause.** What [signatures](forged-motion-or-ledger-changes-the-roster.md) were checked against was itself unsigned, and could be put back: the tickets, the decisions and the former names.

**Fix.** Those now only go forward on each peer. A decision is never replaced by an older one, and former names are merged. An update with a ticket or a warrant that the reader knows to be void is refused,
as a fork, since the reader may be the one that was misled. So `Forged` rests on the sealed epochs alone, no honest peer can earn it, and `status` names whoever does. A retirement or revocation is done only when the roster shows it.

**Cost.** A removal's news carries the list of voters, about ten bytes. A ship from which a liar has taken an open ticket forks when it next hears of that ticket. The liar could have forked it anyway.

**Independent attack**, at 31db95fe. No way was found, by reading, to revive a signature. But an honest peer could earn `Forged`, by passing on [a line that was dated back](forged-ledger-dated-back.md).
