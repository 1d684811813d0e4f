//! Which members make the best council: one that no single cause can take.
//!
//! A power cut takes a site, a failed cable takes the fast sites, and the evening takes the laptops. The roster shows
//! sites and link speeds, and the leader knows who stays on.

use super::roster::Member;
use super::state::Ledger;
use crate::identity::PeerId;
use driftline_rules::Rule;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeSet;

pub(crate) const COUNCIL_SIZE: usize = 5;

/// Metered sites get seats only to make up so many, which is the least that can spare one.
const SEATS_BEFORE_METERED: usize = 3;

/// A voter keeps its seat against a link up to this many times faster.
const INCUMBENCY: u64 = 8;

const BAND: usize = 1 << 16;

/// How long a peer has run without a restart or a sleep, by its own word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Uptime {
    /// Or it has not said. A voter is no use for a while after each start.
    #[default]
    Moments,
    Minutes,
    /// Longer than anyone's working day.
    Overnight,
}

/// How likely a member is to be there when the council needs it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Attendance {
    pub uptime: Uptime,
    /// It was away for a while, not long ago.
    pub has_lapsed: bool,
    /// It has long been at the site of the tree's root, from where the council is led best.
    pub is_central: bool,
}

struct Candidate<'a> {
    member: &'a Member,
    attendance: Attendance,
    /// Among the members, from the fastest link to the slowest. Seats are spread over the **bands** of this order, which
    /// each have a fifth of the members, and [`BAND`] places.
    place: usize,
    /// Its link is faster than at least half of the sites'.
    is_fast: bool,
    /// Its site pays for each message of the council's, and may fall silent.
    is_metered: bool,
}

/// The members that have a seat, or could be given one.
pub(crate) fn possible_voters(ledger: &Ledger) -> impl Iterator<Item = PeerId> + Clone {
    let is_able = |it: &&Member| it.may_sit() && it.holds_all() || ledger.voters().contains(&it.id);
    ledger.roster.members().filter(is_able).map(|it| it.id)
}

/// The voters that would best serve, best first. `attendance` is None for a member that cannot sit.
///
/// Voters that an operator has named keep their seats, and others stand in for those that do not `stay`.
pub(crate) fn choose_voters(
    ledger: &Ledger,
    stays: impl Fn(PeerId) -> bool,
    attendance: impl Fn(PeerId) -> Option<Attendance>,
) -> Vec<PeerId> {
    let is_named = |peer| ledger.pinned_voters().contains(&peer) && stays(peer);
    let candidates = candidates(ledger, |peer| attendance(peer).or(is_named(peer).then(Attendance::default)));
    let (mut chosen, mut rest): (Vec<_>, Vec<_>) = candidates.into_iter().partition(|it| is_named(it.member.id));
    let named_seats = (!chosen.is_empty()).then_some(ledger.pinned_voters().len());
    while chosen.len() < named_seats.unwrap_or(COUNCIL_SIZE)
        && let Some(best) = (0..rest.len()).max_by_key(|&at| rest[at].merit(&chosen, ledger.voters()))
        && !(rest[best].is_metered && named_seats.is_none() && chosen.len() >= SEATS_BEFORE_METERED)
    {
        chosen.push(rest.swap_remove(best));
    }
    // Use fewer seats if that lets the council survive the loss of any site. With two lone peers and one crowded site,
    // for example, three seats do, and five do not.
    let spread = (1..=chosen.len()).rfind(|&seats| can_spare_any_site(&chosen[..seats]));
    chosen.truncate(named_seats.or(spread).unwrap_or(COUNCIL_SIZE));
    chosen.iter().map(|voter| voter.member.id).collect()
}

fn candidates(ledger: &Ledger, attendance: impl Fn(PeerId) -> Option<Attendance>) -> Vec<Candidate<'_>> {
    let mut members: Vec<&Member> =
        ledger.roster.members().filter(|it| it.may_sit() && (it.holds_all() || !Rule::VotersHoldAll.holds())).collect();
    members.sort_by_key(|member| Reverse(kbit(member)));
    let (usual_kbit, metered) = (median_kbit(ledger), ledger.roster.metered());
    let candidates = members.iter().enumerate().filter_map(|(place, &member)| {
        let (place, is_fast) = (BAND * place * COUNCIL_SIZE / members.len(), kbit(member) > usual_kbit);
        Some(Candidate {
            member,
            attendance: attendance(member.id)?,
            place,
            is_fast,
            is_metered: metered.contains(member.id),
        })
    });
    candidates.collect()
}

/// Of the sites' links. Removed ships count, since they need the council most.
fn median_kbit(ledger: &Ledger) -> u64 {
    let peers = ledger.roster.iter().filter(|peer| !peer.standing.is_final() && peer.holds_all());
    let links: BTreeSet<_> = peers.map(|peer| (Reverse(kbit(peer)), &peer.profile.site)).collect();
    links.iter().nth(links.len() / 2).map_or(0, |&(Reverse(kbit), _)| kbit)
}

impl Candidate<'_> {
    /// How good it would be for the next seat, given those that are `chosen`. Each part counts only where those before
    /// it are equal.
    fn merit(&self, chosen: &[Candidate], incumbents: &[PeerId]) -> impl Ord + use<> {
        let Member { id, profile, .. } = self.member;
        let Attendance { uptime, has_lapsed, is_central } = self.attendance;
        let site_mates = chosen.iter().filter(|voter| voter.member.profile.site == profile.site).count();
        let fast_seats = chosen.iter().filter(|voter| voter.is_fast).count();
        let leaves_the_majority_to_others = !self.is_fast || fast_seats < COUNCIL_SIZE / 2;
        // Each admission moves the bands' edges. A voter that only slips over one keeps its seat, or there would be an
        // election just when other newcomers wait.
        let is_incumbent = incumbents.contains(id);
        let is_near = |place: usize| !is_incumbent || place.abs_diff(self.place) < BAND * 3 / 4;
        let is_band_mate = |voter: &&Candidate| voter.place / BAND == self.place / BAND && is_near(voter.place);
        let band_mates = chosen.iter().filter(|voter| site_mates == 0 && is_band_mate(voter)).count();
        // Until a peer has shown that it keeps running, a fast link is the best sign of that.
        let spread = (uptime > Uptime::Moments).then_some((
            leaves_the_majority_to_others,
            !has_lapsed,
            uptime,
            Reverse(band_mates),
            is_central,
        ));
        let speed = kbit(self.member) * if is_incumbent { INCUMBENCY } else { 1 };
        (!self.is_metered, Reverse(site_mates), spread, speed, is_incumbent, profile.address.is_some(), Reverse(*id))
    }
}

fn kbit(member: &Member) -> u64 {
    let [up_kbit, down_kbit] = member.profile.planned_kbit();
    up_kbit.min(down_kbit).into()
}

fn can_spare_any_site(voters: &[Candidate]) -> bool {
    let sites = || voters.iter().map(|voter| &voter.member.profile.site);
    sites().all(|site| 2 * sites().filter(|&other| other == site).count() < voters.len())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::tests::found;

    fn voters(attendance: impl Fn(u16) -> (Uptime, bool)) -> Vec<u16> {
        let attendance = |peer: PeerId| {
            Some(attendance(peer.0)).map(|(uptime, has_lapsed)| Attendance { uptime, has_lapsed, is_central: false })
        };
        choose_voters(&found(600), |_| true, attendance).into_iter().map(|voter| voter.0).collect()
    }

    #[test]
    fn the_seats_are_spread_from_the_fastest_sites_to_the_slowest() {
        assert_eq!(voters(|_| (Uptime::Minutes, false)), [0, 120, 240, 360, 480]);
    }

    #[test]
    fn the_fast_sites_get_no_majority_even_if_only_they_stay_on() {
        let attendance = |peer| if peer < 20 { (Uptime::Overnight, false) } else { (Uptime::Minutes, true) };
        assert_eq!(voters(attendance), [0, 5, 120, 240, 360]);
    }

    #[test]
    fn peers_that_keep_restarting_take_no_seat_from_them() {
        assert_eq!(
            voters(|peer| (if peer < 20 { Uptime::Minutes } else { Uptime::Moments }, false)),
            [0, 5, 10, 15, 20]
        );
    }
}
