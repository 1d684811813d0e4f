//! When a revocation from across a fork makes a peer give up its side, and when it must not.

use super::*;

const SHIP: PeerId = PeerId(3);

/// The first three are operators.
fn fleet() -> Ledger {
    let members = (0..5).map(|number| Founder { profile: profile(number), operator: number < 3 }).collect();
    Ledger::found(1, members, Policy::default(), Version::default(), Wall::default())
}

fn restored(mut ledger: Ledger, by: u16) -> Ledger {
    let order = ledger.sign(by, by, Motion::Restore { reason: String::new() });
    ledger.restore(order, 1 << 24, Age::default(), Wall::default());
    ledger
}

fn ordered(mut ledger: Ledger, by: u16, motion: Motion) -> Ledger {
    assert_eq!(ledger.ask(by, by, motion), Some(Ok(())));
    ledger
}

/// Peer 2 has restored the council there, so that nobody else has a seat to give up.
fn shore() -> Ledger {
    ordered(restored(fleet(), 2), 0, revoke(1))
}

fn gives_way(ours: &Ledger, theirs: &Ledger) -> bool {
    Revocation::all_in(theirs).any(|it| it.exposes(ours, SHIP).is_some())
}

#[test]
fn a_restoration_by_the_revoked_key_is_given_up_with_its_orders() {
    assert!(gives_way(&restored(fleet(), 1), &shore()));
    assert!(gives_way(&ordered(restored(fleet(), 1), 1, remove(0)), &shore()));
}

#[test]
fn a_restoration_that_both_sides_have_or_that_another_made_stands() {
    assert!(!gives_way(&restored(fleet(), 1), &ordered(restored(restored(fleet(), 1), 2), 0, revoke(1))));
    assert!(!gives_way(&restored(fleet(), 0), &shore()));
    assert!(!gives_way(&fleet(), &shore()));
}

#[test]
fn no_other_operators_order_is_undone() {
    assert!(!gives_way(&ordered(restored(fleet(), 1), 2, revoke(4)), &shore()));
}

#[test]
fn neither_side_gives_way_if_each_has_revoked_the_other() {
    for victim in [0, 2] {
        let captured = ordered(restored(fleet(), 1), 1, revoke(victim));
        assert!(!gives_way(&shore(), &captured) && !gives_way(&captured, &shore()));
    }
}

#[test]
fn a_revocation_needs_an_operators_signature() {
    for claimed in [0, 4] {
        let mut forged = shore();
        let order = SignedMotion { from: PeerId(claimed), ..forged.sign(4, claimed, revoke(1)) };
        std::sync::Arc::make_mut(&mut forged.history).last_mut().unwrap().warrant = Some(Box::new(order.into()));
        assert!(!gives_way(&restored(fleet(), 1), &forged));
    }
}

/// The two fleets differ only in who holds which laptop, and no rule can see that.
#[test]
fn known_issue_a_stolen_operators_laptop_can_revoke_the_other_operator_first() {
    for (first, other) in [(0, 1), (1, 0)] {
        let members = (0..7).map(|number| Founder { profile: profile(number), operator: number < 2 }).collect();
        let mut ledger = Ledger::found(1, members, Policy::default(), Version::default(), Wall::default());
        ledger.record(0, Record::Voters(ledger.voters().iter().copied().filter(|&it| it != PeerId(other)).collect()));
        assert_eq!(ledger.ask(first, first, revoke(other)), Some(Ok(())));
        assert_ne!(ledger.ask(other, other, revoke(first)), Some(Ok(())));
    }
}
