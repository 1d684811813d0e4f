//! What keeps the claims of a slow fleet from undoing each other's work.

use super::SECOND;
use super::fleet::{Fleet, id};
use crate::change::Index;
use crate::ledger::{Claim, Denial, Motion};
use driftline_text::{Span, Version};

fn claim(by: usize, ids: Version) -> Motion {
    Motion::Claim(Claim { ids, ..Claim::of_nothing(id(by), 1, Index(u64::MAX)) })
}

#[test]
fn a_claim_on_what_the_leader_holds_alive_waits_for_the_cut_and_is_denied() {
    let mut fleet = Fleet::led(1, &[1; 3]);
    let (leader, rival) = (fleet.leader(), (fleet.leader() + 1) % 3);
    let first = fleet.edit(leader).unwrap();
    let ids = Version::from_iter([Span::from(first.plus(1))]);
    assert_eq!(fleet.ask(leader, claim(leader, ids.clone())), Ok(()));
    // The lock-out ends.
    fleet.run(SECOND * 70);
    let under = fleet.ledger().newest_claim();
    let edit = fleet.edit(leader).unwrap();
    fleet.oracle.issues.get_mut(&edit).unwrap().claim = under;
    assert_eq!(fleet.ask(rival, claim(rival, ids)), Err(Denial::InCut));
}

#[test]
fn gaps_in_the_quorum_do_not_hurry_the_repeats_of_a_large_claim() {
    let mut fleet = Fleet::led(1, &[1; 3]);
    let claimant = (fleet.leader() + 1) % 3;
    let bursts = (0..50_000).map(|burst| Span::new(id(claimant).stream(0), 60 * burst..60 * burst + 25));
    fleet.loss = 1.0;
    fleet.submit(claimant, claimant, claim(claimant, bursts.collect()));
    for gap in [&[][..], &[claimant]].repeat(20) {
        fleet.cut_off(gap);
        fleet.run(SECOND / 2);
    }
    fleet.stop(claimant);
    assert!((1..=5).contains(&fleet.counts["claim sent"]), "{:?}", fleet.counts);
}
