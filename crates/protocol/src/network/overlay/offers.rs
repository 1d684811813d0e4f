//! Which answer to a solicitation to take, and when.
//!
//! Every flaw of an offer is a time to wait. A flawless one is taken at once; a poor one only if it still stands after
//! the better ones have had time to arrive. So the plan is followed while it can be, and any parent beats none.
//!
//! A transfer that is under way is lost with its link. So a peer does not leave a useful parent in the middle of one,
//! and waits longer for a doubtful parent the more time it stands to lose, and has lost already. That wait adds up
//! over any number of short contacts.

use super::{Parent, Place};
use crate::identity::{Key, PeerId};
use crate::network::offer::{ON_TIME, Offer, TOO_SLOW};
use crate::time::Time;
use std::ops::Range;
use std::time::Duration;

const MAX_OFFERS: usize = 32;
/// An offer that is not repeated lapses this long after its round trip.
const STANDS_FOR: Duration = Duration::from_millis(1500);

/// Long enough for every peer of the site to answer.
const MATE: Duration = Duration::from_millis(30);
/// For each step down the plan's list of sites.
const LESSER_CHOICE: Duration = Duration::from_millis(100);
const UNSETTLED: Duration = Duration::from_millis(600);
/// A better-ranked peer of this site is up, and should be the one to dial out.
const OUT_OF_TURN: Duration = Duration::from_millis(1500);
const UNPLANNED: Duration = Duration::from_secs(2);
/// The offer's path runs through the parent that we lost. Either that is stale, or only our own link to it is broken.
const THROUGH_THE_LOST: Duration = Duration::from_secs(2);
/// News takes this long down each full link of a chain. Orphans that went by stale offers would join each other's tails in a ring.
const STRAINED_HOP: Duration = Duration::from_secs(4);
/// The parent answers. If its tree is cut off, its root gets this long to find the way back first.
const DESERTION: Duration = Duration::from_secs(3);
/// One of us does not take the other for a member, and its roster is the newer.
const AHEAD_OF_US: Duration = Duration::from_secs(1);
/// It does not take us for a member, because its roster is older. That may change, and nobody else may be in reach.
const BEHIND_THE_TIMES: Duration = Duration::from_secs(3);
const FULL: Duration = Duration::from_secs(4);
/// Long enough to search for every other parent, and too short for a voter to lose its seat.
const STANDS_ASIDE: Duration = Duration::from_secs(45);
/// A laptop of this site that lacks folders would have to fetch them all for this one.
const LACKS_FOLDERS: Duration = Duration::from_secs(10);
/// How long a guest gives a parent that is cut off from the fleet, and so probably cannot admit it.
const GUEST_PATIENCE: Duration = Duration::from_secs(20);
/// How long it stays with one of two such parents that do not reach each other. Between sites, each move costs a greeting.
const GUEST_TURN: Duration = Duration::from_secs(60);
const REMOTE_GUEST_TURN: Duration = Duration::from_secs(120);
const METERED_GUEST_TURN: Duration = Duration::from_secs(900);
/// For a doubtful parent, a peer waits this fraction of the time that transfers have taken it since one last got through.
const TRANSFER_PATIENCE_DIVISOR: u32 = 4;
/// If the parent is silent while others answer, neither a transfer nor its old round trip is worth a longer wait than this,
/// which covers a stall.
const LONGEST_WAIT_FOR_SILENT: Duration = Duration::from_secs(90);
/// From the loss of a parent until its spare has been asked.
const TIME_TO_SOLICIT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct HeardOffer {
    pub key: Key,
    pub offer: Offer,
    pub rtt: Duration,
    pub first_at: Time,
    lapses_at: Time,
}

#[derive(Default)]
pub struct Offers {
    heard: Vec<HeardOffer>,
    ignored: Vec<(Key, Time)>,
    orphaned_since: Option<Time>,
    attached_at: Time,
    /// The parent that has fallen silent or gone away.
    lost: Option<PeerId>,
    /// Of the parent's roster, when it made its offer.
    parent_epoch: u64,
    /// The time spent on transfers that were cut short, since one last got through.
    wasted: Duration,
    /// For how long, in all, some offer could have been taken since this peer was orphaned.
    stood: Duration,
    /// When that was last added up, and until when those offers stand.
    standing: Range<Time>,
}

impl Offers {
    /// `lag` is this peer's own: the offer must last until it gets round to it.
    pub fn hear(&mut self, now: Time, key: Key, offer: Offer, rtt: Duration, lag: Duration) {
        self.heard.retain(|heard| now < heard.lapses_at);
        let earlier = self.heard.iter().position(|heard| heard.key == key).map(|at| self.heard.remove(at));
        if self.heard.len() < MAX_OFFERS {
            let first_at = earlier.map_or(now, |earlier| earlier.first_at);
            self.heard.push(HeardOffer { key, offer, rtt, first_at, lapses_at: now + (rtt + lag + STANDS_FOR) });
        }
    }

    pub fn has_heard(&self, now: Time, key: &Key) -> bool {
        self.heard.iter().any(|heard| heard.key == *key && now < heard.lapses_at)
    }

    /// Takes no offer of this peer's for a while.
    pub fn ignore(&mut self, key: Key, until: Time) {
        self.heard.retain(|heard| heard.key != key);
        self.ignored.push((key, until));
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&Key, &Offer) -> bool) {
        self.heard.retain(|heard| keep(&heard.key, &heard.offer));
    }

    /// What was offered before says nothing about the new place.
    pub fn note_attached(&mut self, now: Time, parent: Option<PeerId>, parent_epoch: u64) {
        (self.attached_at, self.lost, self.parent_epoch) = (now, parent, parent_epoch);
        self.heard.clear();
        (self.stood, self.standing) = Default::default();
    }

    /// The link to the parent has ended, this far into a transfer.
    pub fn note_abandoned(&mut self, time_in_transfer: Duration) {
        self.wasted += time_in_transfer;
    }

    /// Whether the parent is doing what another would only begin again, so that none is worth asking after. The solicitations
    /// alone could fill a thin link.
    pub fn can_wait(&self, now: Time, place: &Place<'_>) -> bool {
        let Some(parent) = place.parent.filter(|parent| !parent.session.is_stalled() && !parent.is_crowded) else {
            return false;
        };
        if self.should_follow_the_plan(place) {
            return false;
        }
        let is_member = place.topology.me().is_some();
        // Whatever tree we left such a parent for, its roster could draw us back, and would have to be sent again.
        let owes_us_a_roster = is_member && self.parent_epoch > place.topology.epoch() && !self.has_waited(now);
        // Then people are waiting.
        let is_cut_off = is_member && place.branch.has_ancestors() && place.lineage().tree.lacks_majority;
        owes_us_a_roster || !(is_cut_off || parent.session.is_suspect() || parent.session.time_in_transfer().is_zero())
    }

    /// The plan of an old roster is no reason to leave a parent that is sending a newer one.
    fn should_follow_the_plan(&self, place: &Place<'_>) -> bool {
        place.is_misplaced() && self.parent_epoch <= place.topology.epoch()
    }

    fn has_waited(&self, now: Time) -> bool {
        now - self.attached_at > GUEST_PATIENCE
    }

    /// How much longer an offer must stand, because taking it would cut a transfer short.
    fn patience_for_transfer(&self, parent: Parent<'_>) -> Duration {
        let spent = parent.session.time_in_transfer();
        let patience = if spent.is_zero() { spent } else { (self.wasted + spent) / TRANSFER_PATIENCE_DIVISOR };
        if parent.session.is_suspect() { patience.min(LONGEST_WAIT_FOR_SILENT) } else { patience }
    }

    pub fn note_place(&mut self, now: Time, place: &Place<'_>) {
        self.orphaned_since = place.is_orphaned().then(|| self.orphaned_since.unwrap_or(now));
        self.heard.retain(|heard| now < heard.lapses_at);
        self.ignored.retain(|&(_, until)| now < until);
        if self.has_waited(now) && place.parent.is_some_and(|parent| parent.session.time_in_transfer().is_zero()) {
            self.wasted = Duration::ZERO;
        }
        (self.stood, self.standing) = match self.orphaned_since {
            Some(_) => {
                let until = self.usable(now, place).map(|(heard, _)| heard.lapses_at).max().unwrap_or(now);
                (self.stood + (now.min(self.standing.end) - self.standing.start), now..until)
            }
            None => Default::default(),
        };
    }

    pub fn attached_at(&self) -> Time {
        self.attached_at
    }

    pub fn orphaned_since(&self) -> Option<Time> {
        self.orphaned_since
    }

    /// Whether a better-ranked peer of this site has answered, and is not beneath us.
    pub fn has_senior_mate(&self, place: &Place<'_>) -> bool {
        let topology = place.topology;
        self.heard.iter().filter(|heard| !heard.offer.lineage.is_cycle_for(topology.me())).any(|heard| {
            topology.member(&heard.key).is_some_and(|member| topology.is_mate(member) && member.rank < topology.rank())
        })
    }

    /// The offers that would be an improvement, and how long each must stand for its flaws.
    fn usable(&self, now: Time, place: &Place<'_>) -> impl Iterator<Item = (&HeardOffer, Duration)> {
        let open = self.heard.iter().filter(|heard| {
            !heard.offer.lineage.is_cycle_for(place.topology.me())
                && place.topology.may_attach(&heard.key, heard.offer.epoch)
                && place.parent.is_none_or(|parent| parent.key != heard.key)
                && self.ignored.iter().all(|&(key, _)| key != heard.key)
        });
        open.filter_map(move |heard| Some((heard, self.wait(now, place, heard)?)))
    }

    /// The best offer, and when it may be taken if it still stands. Call [`Self::note_place`] first.
    pub fn best(&self, now: Time, place: &Place<'_>) -> Option<(&HeardOffer, Time)> {
        // Of equals the oldest is best. Only the best is asked after, so if they took turns, each would lapse.
        let (heard, wait) = self.usable(now, place).min_by_key(|&(heard, wait)| {
            (wait, heard.offer.lineage.tree, heard.offer.lineage.path.len(), heard.first_at)
        })?;
        // A site cannot tell whose link has failed. The answer shows that its own worked when it solicited, so the parent
        // gets as long as its probes from then on would take. The join's own round trip counts towards that, because a
        // welcome is turned down if the parent has answered by then.
        let grace = match (self.orphaned_since, place.parent) {
            (Some(orphaned_since), Some(Parent { session, .. })) => {
                // A parent becomes suspect only after the greater lag. If our link worked by then, it has had that already, and
                // the first probe goes out while the lesser runs.
                let lesser = session.their_lag().min(session.lag() - session.their_lag());
                let had = session.lag() - lesser.saturating_sub(session.probe_interval(now));
                let was_answered_at_once = heard.first_at <= orphaned_since + heard.rtt + TIME_TO_SOLICIT;
                let served = if was_answered_at_once && session.is_suspect() { had } else { Duration::ZERO };
                session.patience(now).saturating_sub(2 * heard.rtt + served).min(LONGEST_WAIT_FOR_SILENT)
            }
            _ => Duration::ZERO,
        };
        let parent = place.parent.filter(|_| !self.should_follow_the_plan(place));
        let in_all = wait.max(grace) + parent.map_or(Duration::ZERO, |parent| self.patience_for_transfer(parent));
        let since = heard.first_at.max(self.orphaned_since.unwrap_or_default());
        Some((heard, (since + wait).max(now + in_all.saturating_sub(self.stood.max(now - since)))))
    }

    /// `None` if the offer is no improvement.
    fn wait(&self, now: Time, place: &Place<'_>, heard: &HeardOffer) -> Option<Duration> {
        let (Offer { lineage, .. }, ours) = (&heard.offer, place.lineage().tree);
        let is_orphaned = self.orphaned_since.is_some();
        let has_waited = self.has_waited(now);
        let is_stranger = lineage.path.is_empty() || place.topology.member(&heard.key).is_none();
        let wait = if place.topology.me().is_none() {
            // Each move drops its request, so it moves only for the better, or after a whole turn.
            let has_read_more = heard.offer.epoch > self.parent_epoch.max(place.topology.epoch());
            let is_of_use = lineage.has_quorum || has_read_more || self.is_its_turn(now, place, heard);
            let may_move = is_orphaned || (!place.lineage().has_quorum && has_waited && is_of_use);
            may_move.then_some(flaw(!lineage.has_quorum, UNSETTLED))?
        } else if is_stranger && heard.offer.epoch > place.topology.epoch() {
            // We have been removed, or it has joined since. Our tree, however large it looks, may be as out of date.
            return Some(AHEAD_OF_US);
        } else if lineage.path.is_empty() {
            let is_alone = place.parent.is_none_or(|parent| parent.session.is_suspect() || has_waited);
            (is_orphaned && is_alone).then_some(BEHIND_THE_TIMES)?
        } else if heard.offer.partial.as_ref().is_some_and(|it| it.site != place.topology.site_hash)
            && !place.topology.member(&heard.key).is_some_and(|it| place.topology.is_mate(it))
        {
            return None;
        } else if lineage.tree.beats(ours) {
            let mut ancestors = lineage.path.iter().rev().skip(1);
            let lost_above = ancestors.position(|&ancestor| Some(ancestor) == self.lost).filter(|_| is_orphaned);
            let each_hop = flaw(place.topology.survey().is_strained, STRAINED_HOP);
            let desertion = place.parent.filter(|_| !is_orphaned).map(|parent| DESERTION + 2 * parent.session.lag());
            lost_above.map_or(Duration::ZERO, |hops| THROUGH_THE_LOST + each_hop * hops as u32)
                + desertion.unwrap_or_default()
        } else if lineage.tree.has_the_root_of(ours) {
            return is_better_place(place, heard).then_some(MATE);
        } else {
            // The worse tree should join ours, and bring its newer roster. But it cannot join a peer that lacks folders, and
            // that roster may have expelled all of ours that do not.
            return (place.topology.is_partial && heard.offer.epoch > place.topology.epoch()).then_some(AHEAD_OF_US);
        };
        Some(
            wait + self.flaws(place, heard)
                + flaw(heard.offer.stands_aside && !place.topology.stands_aside, STANDS_ASIDE),
        )
    }

    /// A guest may be the only way between two trees. It then visits them in turn, and carries their edits.
    fn is_its_turn(&self, now: Time, place: &Place<'_>, HeardOffer { key, offer, .. }: &HeardOffer) -> bool {
        let (Some(parent), Some(member)) = (place.parent, place.topology.member(key)) else { return false };
        let turn = if parent.session.is_local() && place.topology.is_mate(member) {
            GUEST_TURN
        } else if parent.session.has_text_backlog() {
            // A thin link may need more than a turn.
            return false;
        } else if place.topology.is_metered_link(key) && !place.topology.is_mate(member) {
            METERED_GUEST_TURN
        } else {
            REMOTE_GUEST_TURN
        };
        now - self.attached_at > turn
            && !offer.lineage.tree.has_the_root_of(place.lineage().tree)
            && offer.epoch >= self.parent_epoch.max(place.topology.epoch())
    }

    fn flaws(&self, place: &Place<'_>, HeardOffer { key, offer, .. }: &HeardOffer) -> Duration {
        let Some(member) = place.topology.member(key) else { return LESSER_CHOICE };
        if place.topology.is_mate(member) {
            return MATE + flaw(offer.is_partial() && !place.topology.is_partial, LACKS_FOLDERS);
        }
        place.topology.preference(member).map_or(UNPLANNED, |choice| MATE + LESSER_CHOICE * choice as u32)
            + flaw(!offer.keeps_up(), UNSETTLED)
            + flaw(offer.is_full, FULL)
            + flaw(self.has_senior_mate(place), OUT_OF_TURN)
    }
}

fn flaw(applies: bool, wait: Duration) -> Duration {
    if applies { wait } else { Duration::ZERO }
}

/// Within one tree only a gateway moves: beneath another gateway of its site, to a site that the plan prefers, or away
/// from a slow parent.
fn is_better_place(place: &Place<'_>, HeardOffer { key, offer, .. }: &HeardOffer) -> bool {
    let topology = place.topology;
    let parent = place.parent.filter(|_| place.is_gateway() && !offer.stands_aside);
    let (Some(parent), Some(member)) = (parent, topology.member(key)) else { return false };
    if topology.member(&parent.key).is_some_and(|parent| topology.is_mate(parent)) {
        // One of the two has moved, and the roster does not have it yet. By the plan this peer would only come back.
        return false;
    }
    if topology.is_mate(member) {
        // The one that serves more of the site stays, so a gateway that wakes from a pause, alone and far behind, gives way.
        let is_larger = |served| {
            (!offer.is_partial(), served, topology.rank()) > (!topology.is_partial, place.mates_served(), member.rank)
        };
        return place.lineage().path.contains(&member.id) || offer.mates_served.is_some_and(is_larger);
    }
    let is_preferred =
        parent.is_crowded || topology.member(&parent.key).is_none_or(|parent| topology.prefers(member, parent));
    // If all are slow the plan still holds, or the hubs that had never failed would end up with every child.
    let lag = parent.session.their_lag();
    let is_better = if is_preferred {
        // A station's uplink is a poor stand-in for a hub's, so that gets its children back without waiting for its lag to end.
        let is_back_from_a_station =
            topology.is_hub(member) && topology.member(&parent.key).is_some_and(|it| !topology.is_hub(it));
        offer.lag <= lag.max(ON_TIME) || offer.has_recovered && is_back_from_a_station
    } else {
        lag > TOO_SLOW && !parent.has_recovered && offer.lag <= ON_TIME
    };
    // A hub that has been found slow is worse than any that is still catching up.
    let is_too_thin =
        topology.member(&parent.key).is_some_and(|it| it.found_kbit.is_some()) && topology.is_at_top(member);
    let is_ready =
        if parent.is_crowded { place.is_behind || !offer.is_behind } else { offer.is_settled && !offer.is_behind };
    let is_needed = place.is_misplaced() && topology.is_planned_parent(member) && offer.is_settled;
    (is_ready || is_too_thin || is_needed) && !offer.is_full && is_better
}

/// It has been removed without knowing it, so the parent gives it no place, and it counts as an orphan until the ledger has come.
#[test]
fn a_parent_that_owes_a_roster_is_not_left_for_the_plan_of_the_old_one() {
    use super::{Branch, Survey, Topology};
    use crate::config::Config;
    use crate::ledger::tests::{found, profile};
    use crate::network::session::{Session, Terms};
    use crate::network::wire::SessionId;

    let (now, rtt, mut topology) = (Time::default(), Duration::from_secs(1), Topology::new(&Config::new(profile(20))));
    topology.read(found(30).roster());
    topology.set_survey(Survey { is_strained: true, ..Survey::default() });
    let terms = Terms { id: SessionId(1), local: false, dials: true, caps_kbit: [Some(2); 2], found_kbit: None, rtt };
    let (session, branch) = (Session::new(now, &terms), Branch::new(now, &topology));
    let unplanned = topology.members().iter().find(|it| !topology.is_mate(it) && !topology.is_planned_parent(it));
    let parent = Parent { key: unplanned.unwrap().key, session: &session, is_crowded: false, has_recovered: false };
    let place = Place { topology: &topology, branch: &branch, parent: Some(parent), is_behind: false };
    let stays = [0, 1].map(|epochs_ahead| {
        let mut offers = Offers::default();
        offers.note_attached(now, None, topology.epoch() + epochs_ahead);
        offers.can_wait(now + 5 * rtt, &place)
    });
    assert_eq!((place.is_misplaced(), stays), (true, [false, true]));
}
