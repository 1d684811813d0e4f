//! No marker goes early. A member that is cut off cannot have acknowledged what others delete meanwhile, so until it
//! is removed they must keep a marker for each such character.

use super::Verdict;
use super::facts::{CharNo, Facts, Source};
use crate::layout::name;
use crate::record::{Epoch, Event, Moment, PeerNo};
use rustc_hash::{FxHashMap, FxHashSet};

pub fn check(facts: &Facts, verdict: &mut Verdict) {
    for (until, &event) in facts.events.iter().enumerate() {
        let Event::WereApart { peers: absent, since } = event else { continue };
        // For each peer and document, what it has shown that was deleted where the absent could not hear.
        let mut doomed = FxHashMap::<_, FxHashSet<CharNo>>::default();
        let is_doomed = |character: &CharNo| {
            let mut deleters = facts.characters[*character].deleters.iter().map(|&edit| &facts.edits[edit]).peekable();
            deleters.peek().is_some()
                && deleters.all(|fate| fate.sent >= *since && !absent.contains(&fate.edit.peer))
                && facts.origin(*character).outcomes.is_empty()
                && !facts.may_be_void(facts.origin(*character))
        };
        for view in facts.views.iter().filter(|view| (*since..until).contains(&view.at)) {
            let Source::Read { got, .. } = view.source else { continue };
            if absent.contains(&view.peer) || facts.lost_a_disk_after(view.peer, *since) {
                continue;
            }
            let doomed = doomed.entry((view.peer, view.doc)).or_default();
            let standing: Vec<_> = view.text.iter().copied().filter(is_doomed).collect();
            doomed.extend(&standing);
            let due = doomed.len().saturating_sub(standing.len());
            if due == 0 || !got.fresh {
                continue;
            }
            let Some(&member) = absent.iter().find(|&&peer| stays_member(facts, peer, *since, view.at)) else {
                continue;
            };
            verdict.tally("marker counts while a member was away", 1);
            if got.markers < due {
                let (place, member) = (view.place(), name(member));
                let evidence =
                    format!("{place} keeps {} markers, of {due} that {member} cannot have seen", got.markers);
                verdict.breach("no-early-discard", evidence);
            }
        }
    }
}

/// Whether everyone must take it for a member all that while. A request to remove it may be agreed long after, so it
/// counts from when it was sent until all have read of a later return.
pub fn stays_member(facts: &Facts, peer: PeerNo, since: Moment, until: Moment) -> bool {
    let (mut asked, mut is_left_to_policy) = (Vec::new(), false);
    let mut histories = FxHashMap::<PeerNo, &[Epoch]>::default();
    let mut newest: &[Epoch] = &[];
    for (at, &event) in facts.events.iter().enumerate() {
        match event {
            Event::RemovalAsked { peers, reason, .. } if at < until && peers.contains(&peer) => asked.push(reason),
            Event::LeftToPolicy { peers } => is_left_to_policy |= at < until && peers.contains(&peer),
            Event::History { peer: reader, epochs } => {
                newest = if epochs.len() > newest.len() { epochs } else { newest };
                if at < since {
                    histories.insert(*reader, epochs);
                }
            }
            _ => {}
        }
    }
    let names_it = |epoch: &&Epoch| epoch.names.iter().any(|named| named == name(peer));
    let is_asked = |epoch: &&Epoch| {
        is_left_to_policy && epoch.is_by_policy() || epoch.reason.as_ref().is_some_and(|reason| asked.contains(&reason))
    };
    let last_removal = newest.iter().filter(names_it).filter(is_asked).map(|epoch| epoch.epoch).max().unwrap_or(0);
    histories.values().all(|epochs| {
        let standing = epochs.iter().filter(names_it).max_by_key(|epoch| epoch.epoch);
        standing.is_some_and(|epoch| epoch.epoch > last_removal)
    })
}
