//! How fast one member may add to what the ledger keeps for ever: its claims, and the epochs in which it changes its folder.
//!
//! Each of those costs time, which passes with the fleet's age. A member may be some hours in debt, which is far more than an
//! honest one needs, and beyond that it waits. So a changed program adds some megabytes a day, until it is revoked.

use super::epoch::EpochKind;
use super::motion::Denial;
use super::position::Age;
use super::state::Ledger;
use crate::identity::PeerId;
use std::time::Duration;

const MOST_DEBT: Duration = Duration::from_secs(6 * 3600);
const COST_OF_EACH: Duration = Duration::from_secs(10);
const BYTES_FOR_A_SECOND: u64 = 100;

pub(super) fn may_claim(ledger: &Ledger, member: PeerId) -> Result<(), Denial> {
    let own = ledger.claims.iter().filter(|it| it.is_by(member));
    within_ration(own.map(|it| (it.age, it.bytes().len())), ledger.age())
}

pub(super) fn may_change_folders(ledger: &Ledger, member: PeerId) -> Result<(), Denial> {
    let own = ledger.history.iter().filter(|it| it.event == EpochKind::Replaced && it.peers == [member]);
    within_ration(own.map(|it| (it.age, 0)), ledger.age())
}

/// `earlier` has the time and the bytes of each, oldest first.
fn within_ration(earlier: impl Iterator<Item = (Age, usize)>, now: Age) -> Result<(), Denial> {
    let cost = |bytes: usize| COST_OF_EACH + Duration::from_secs(bytes as u64 / BYTES_FOR_A_SECOND);
    let paid_off = earlier.fold(Age::default(), |paid_off, (age, bytes)| paid_off.max(age).after(cost(bytes)));
    let wait = paid_off.since(now).saturating_sub(MOST_DEBT);
    if wait.is_zero() { Ok(()) } else { Err(Denial::LockedOut { wait }) }
}
