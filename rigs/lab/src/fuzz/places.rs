//! Each insert stands between the two characters that its author saw, unless one of them is reported as moved.
//!
//! The replica that never purges cannot tell: it is fed the peers' own re-issued edits, so it agrees with their order.

use super::followers::{Leader, leaders, may_have_seen_the_move};
use super::moves::{has_moved, has_passed};
use crate::fleet::Fleet;
use driftline_protocol::api::{Outcome, Report};
use driftline_protocol::change::Index;
use driftline_protocol::ledger::Ledger;
use driftline_protocol::naming::is_hidden;
use driftline_text::{Splice, Version};
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::Arc;

/// Two characters that an author put side by side.
struct Pair {
    doc: Arc<str>,
    author: usize,
    left: char,
    right: char,
    /// The right one is the first of what the author typed.
    leads_in: bool,
    /// The whole text that the edit left on its own peer.
    seen: Arc<str>,
}

#[derive(Default)]
pub struct Places {
    pairs: Vec<Pair>,
    typed: Vec<(usize, char)>,
    /// Characters whose author has since lost its disk, and with it any report.
    untold: FxHashSet<char>,
    deleted: FxHashSet<char>,
    /// Each was typed after a character that the same request then deleted. So what stands before it is not its anchor.
    unmoored: FxHashSet<char>,
}

impl Places {
    /// To be called for every edit, saved or not.
    pub fn typed(&mut self, author: usize, fresh: impl Iterator<Item = char>) {
        self.typed.extend(fresh.map(|character| (author, character)));
    }

    /// To be called for every edit, saved or not, with the text that it was made in and its patches.
    pub fn deletes(&mut self, text: &str, patches: &[Splice]) {
        let (mut text, mut anchors) = (Vec::from_iter(text.chars()), Vec::new());
        for Splice { position, deleted, inserted } in patches {
            anchors.extend(text[..*position].last().copied().zip(inserted.chars().next()));
            self.deleted.extend(text.splice(*position..position + deleted, inserted.chars()));
        }
        self.unmoored.extend(anchors.iter().filter(|(anchor, _)| !text.contains(anchor)).map(|(_, first)| first));
    }

    /// `text` is what the edit that typed `fresh` left on its own peer.
    pub fn saved(&mut self, author: usize, doc: &Arc<str>, fresh: &[char], text: &str) {
        let pairs = text.chars().zip(text.chars().skip(1));
        let made = pairs.filter(|(left, right)| fresh.contains(left) || fresh.contains(right));
        let seen = Arc::<str>::from(text);
        self.pairs.extend(made.map(|(left, right)| Pair {
            doc: doc.clone(),
            author,
            left,
            right,
            leads_in: !fresh.contains(&left),
            seen: seen.clone(),
        }));
    }

    pub fn forget(&mut self, peer: usize) {
        self.untold.extend(self.typed.iter().filter(|(author, _)| *author == peer).map(|(_, character)| character));
    }

    /// In a fleet at rest: the pairs that have changed sides unreported, and the reports of a move that there was not.
    pub fn broken(&self, fleet: &mut Fleet) -> Vec<String> {
        let members = fleet.in_good_standing();
        let (mut excused, mut unheard) = (self.untold.clone(), String::new());
        for peer in fleet.peers().filter(|peer| !members.contains(peer)) {
            // One that is out of the fleet need not know where its text went, but must not say that it stayed.
            let mut exact = fleet.reports(peer);
            exact.retain(|report| report.outcome == Outcome::Exact);
            // One that is kept away cannot have heard of a later version. It is judged when it is back.
            for report in exact.iter().filter(|_| fleet.away() == Some(peer)).collect::<Vec<_>>() {
                let is_provisional = fleet.inspect(peer, |it| it.is_provisional(report)) == Some(true);
                unheard.extend(is_provisional.then_some(&*report.text));
            }
            let exact = String::from_iter(exact.into_iter().map(|report| report.text));
            let typed = self.typed.iter().filter(|&&(author, it)| author == peer && !exact.contains(it));
            excused.extend(typed.map(|(_, it)| it));
        }
        let mut moved = Vec::from_iter(members.iter().flat_map(|&peer| fleet.reports(peer)));
        moved.retain(|report| report.outcome == Outcome::Moved);
        excused.extend(moved.iter().flat_map(|report| report.text.chars()));
        let docs = Vec::from_iter(fleet.texts.keys().filter(|doc| !is_hidden(doc)).cloned());
        let readings = docs.iter().filter_map(|doc| fleet.read(*members.first()?, doc));
        let places: FxHashMap<char, usize> =
            readings.flat_map(|reading| Vec::from_iter(reading.text.chars().zip(0..))).collect();
        let is_gone = |it| self.deleted.contains(&it) || !places.contains_key(&it);
        let overruled = members.first().and_then(|&peer| fleet.inspect(peer, |it| it.ledger().map(overruled))?);
        let fleet = &*fleet;
        // A loose edit may have been placed by its anchor alone, and nothing is known of its right neighbour.
        // Only damage is a reason for that, whatever the peers say.
        let is_any_damaged = fleet.peers().any(|peer| fleet.was_damaged(peer));
        let is_loosened = |it: char| is_any_damaged && fleet.loose_text.contains(&it);
        let has_a_reason = |report: &Report| {
            let Report { doc, ids, .. } = report;
            let is_overruled = overruled.as_ref().is_some_and(|overruled| overruled.touches(*ids));
            // Its author judges by its own old copy, whoever has issued the edit again.
            let is_judged_loosely = |&(author, it): &(usize, char)| {
                is_any_damaged && report.text.contains(it) && fleet.loosened.contains(&(author, doc.as_str().into()))
            };
            let is_loose = report.text.chars().any(is_loosened) || self.typed.iter().any(is_judged_loosely);
            if is_overruled || fleet.versions.has_lost_an_anchor(doc, *ids) || is_loose {
                return true;
            }
            let mut texts = fleet.texts[&**doc].clone();
            let arrival = fleet.versions.text_on_arrival(doc, *ids);
            texts.insert(arrival.clone());
            let glimpse = fleet.versions.text_before_later_deletes(doc, *ids);
            has_moved(report, fleet.versions.passage_of(doc, *ids), &texts, is_gone)
                || has_passed(report, &glimpse, &arrival)
        };
        let went_along = |report: &Report, pair: &Pair| {
            let leaders = leaders(fleet, &pair.doc, pair.right, &pair.seen);
            let has_led = |Leader { ids, text, anchors, had_moved_before }: &Leader| {
                if *had_moved_before && !self.untold.contains(&pair.right) {
                    // It must have moved again: its passage, as the follower's author saw that, has lost some text.
                    let before = pair.seen.split(pair.right).next().unwrap_or_default();
                    let is_carried = |it| fleet.issues.iter().any(|one| one.is_again() && one.text().contains(it));
                    return before.chars().rev().find(|&it| is_gone(it) || !is_carried(it)).is_some_and(is_gone);
                }
                anchors.iter().any(|&it| is_gone(it))
                    || has_a_reason(&Report { ids: *ids, text: text.clone(), ..report.clone() })
            };
            let is_told = |leader: &Leader| leader.text.chars().any(|it| excused.contains(&it) || unheard.contains(it));
            let led = Vec::from_iter(leaders.iter().filter(|it| is_told(it) && has_led(it)).map(|it| it.ids));
            // One in between may be `exact` only if its author can have been shown the move.
            let is_neighbour_told = excused.contains(&pair.left) || unheard.contains(pair.left);
            led.iter().any(|&ids| is_neighbour_told || may_have_seen_the_move(fleet, &pair.doc, pair.left, ids))
        };
        // Only a client that was answered knows what its edit stood next to.
        let idle = moved.iter().filter(|report| {
            let mut before =
                self.pairs.iter().filter(|pair| pair.leads_in && report.text.contains(pair.right)).peekable();
            let is_known = before.peek().is_some() && !before.clone().any(|pair| is_gone(pair.left));
            is_known && !has_a_reason(report) && !before.any(|pair| went_along(report, pair))
        });
        let mut broken = Vec::from_iter(idle.map(|report| format!("{report:?}, of an edit that kept its place")));
        let is_anchored = |pair: &Pair| pair.leads_in && !self.unmoored.contains(&pair.right);
        for Pair { doc, author, left, right, .. } in
            self.pairs.iter().filter(|it| is_anchored(it) || !is_loosened(it.left) && !is_loosened(it.right))
        {
            let has_turned = places.get(left).zip(places.get(right)).is_some_and(|(left, right)| left > right);
            if has_turned && !excused.contains(left) && !excused.contains(right) {
                broken
                    .push(format!("{author} put {left:?} before {right:?} in {doc}, and neither is reported as moved"));
            }
        }
        broken
    }
}

/// What one carrier's claim called moved, and another carrier then claimed. No peer can know whether the first version was
/// ever shown, so its word stands, although no text need bear it out.
fn overruled(ledger: &Ledger) -> Version {
    let mut overruled = Version::default();
    for (index, claim) in ledger.claims_after(Index(0)).filter(|(_, claim)| !claim.moved.is_empty()) {
        let rivals = ledger.claims_after(index).filter(|(_, later)| later.by != claim.by);
        rivals.for_each(|(_, rival)| overruled.merge(&claim.moved.intersection(&rival.ids)));
    }
    overruled
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::host::Order;

    /// The mate types on text that the shore will delete, and the ship types on the mate's. The mate is told `exact`, for
    /// now, and falls silent before its edit gets out. The ship then carries both.
    fn moved_while_the_anchors_author_is_away() -> (Fleet, Places, usize) {
        let (mut fleet, [base, _, _, ship, mate]) = Fleet::with_text([0, 1, 2, 3, 3], "uvwxyz");
        let outcomes = |fleet: &mut Fleet, peer| Vec::from_iter(fleet.reports(peer).iter().map(|it| it.outcome));
        let mut places = Places::default();
        fleet.agree(base, Order::SetVoters(vec![0, 1, 2]));
        fleet.settle();
        fleet.isolate(&[ship, mate]);
        for (peer, fresh) in [(mate, 'M'), (ship, 'S')] {
            fleet.append(peer, &fresh.to_string());
            places.typed(peer, [fresh].into_iter());
            places.saved(peer, &Fleet::LOG.into(), &[fresh], &fleet.text(peer));
            fleet.settle();
        }
        fleet.agree(base, Order::Remove(vec![ship, mate]));
        fleet.delete(base, "u");
        fleet.settle();
        fleet.isolate(&[ship]);
        fleet.connect(&[0, 1, 2, mate]);
        fleet.run_to_the_moment(|fleet| !fleet.reports(mate).is_empty());
        fleet.isolate(&[mate]);
        fleet.keep_away(Some(mate));
        fleet.agree(base, Order::Remove(vec![mate]));
        fleet.delete(base, "z");
        fleet.settle();
        assert_eq!(fleet.text(base), "vwxy");
        fleet.heal();
        fleet.settle();
        assert_eq!(fleet.text(base), "vwxyMS");
        assert_eq!([mate, ship].map(|peer| outcomes(&mut fleet, peer)), [[Outcome::Exact], [Outcome::Moved]]);
        (fleet, places, mate)
    }

    #[test]
    fn a_followers_move_is_not_refuted_by_the_provisional_exact_of_a_peer_that_is_away() {
        let (mut fleet, places, _) = moved_while_the_anchors_author_is_away();
        assert_eq!(places.broken(&mut fleet), [""; 0]);
    }

    #[test]
    fn the_anchors_author_bears_out_a_followers_move_once_it_is_back() {
        let (mut fleet, places, mate) = moved_while_the_anchors_author_is_away();
        fleet.keep_away(None);
        fleet.heal();
        fleet.settle();
        assert_eq!(fleet.reports(mate)[0].outcome, Outcome::Moved);
        assert_eq!(places.broken(&mut fleet), [""; 0]);
        fleet.assert_promises_kept();
    }
}
