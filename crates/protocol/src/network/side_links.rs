//! Side links: sites that hold only some folders exchange those directly, while no peer that holds everything can be reached.
//!
//! Neither can be the other's parent, since a parent must fetch all its child's folders. So a side link is no part of the tree.
//! It carries the ledger and the folders that both ends hold. Nobody is in contact by it, and nothing is routed over it.
//!
//! For each of its folders, a peer with no parent needs a link only to the best-placed holder that answers. So the holders of a folder
//! form a star if they all reach that one, and an edit crosses each link once.

use super::links::Link;
use super::neighbours::Neighbours;
use super::offer::{FolderHashes, Offer};
use crate::identity::Key;
use crate::time::Time;
use std::time::Duration;

/// A site that has just regained its link gets this long to find a parent instead.
const PARENT_FIRST: Duration = Duration::from_secs(20);
const ASK_EVERY: Duration = Duration::from_secs(5);
const ASK_FOR: Duration = Duration::from_secs(60);
/// Probes cost money, and the search for absent members finds the other end again.
const ENDS_AFTER_SILENCE: Duration = Duration::from_secs(120);
const MAX_CANDIDATES: usize = 8;
const MAX_OPENED: usize = 16;

#[derive(Default)]
pub struct SideLinks {
    candidates: Vec<Candidate>,
}

struct Candidate {
    key: Key,
    first_heard_at: Time,
    ask_at: Time,
}

impl SideLinks {
    /// Takes an offer, and says whether to open a side link to its maker now.
    pub fn hear(&mut self, now: Time, neighbours: &Neighbours, key: Key, offer: &Offer) -> bool {
        let elsewhere = offer.partial.as_ref().filter(|partial| partial.site != neighbours.topology.site_hash);
        let opened = neighbours.links.iter().filter(|link| link.side.as_ref().is_some_and(|side| side.is_ours));
        let is_wanted = elsewhere.is_some_and(|partial| is_needed(neighbours, &key, &partial.folders))
            && !offer.lineage.path.is_empty()
            && neighbours.links.by_key(&key).is_none_or(|link| link.session.is_stalled())
            && opened.count() < MAX_OPENED;
        self.candidates.retain(|candidate| is_wanted || candidate.key != key);
        if let Some(candidate) = self.candidates.iter().find(|candidate| candidate.key == key) {
            return now - candidate.first_heard_at >= PARENT_FIRST;
        }
        if is_wanted && self.candidates.len() < MAX_CANDIDATES {
            self.candidates.push(Candidate { key, first_heard_at: now, ask_at: now + PARENT_FIRST });
        }
        false
    }

    /// Adds the peers to solicit now, and returns when to call again.
    pub fn plan(&mut self, now: Time, neighbours: &Neighbours, targets: &mut Vec<Key>) -> Time {
        self.candidates.retain(|it| now - it.first_heard_at < ASK_FOR && neighbours.place().is_orphaned());
        for candidate in self.candidates.iter_mut().filter(|candidate| now >= candidate.ask_at) {
            targets.push(candidate.key);
            candidate.ask_at = now + ASK_EVERY;
        }
        self.candidates.iter().map(|candidate| candidate.ask_at).min().unwrap_or(Time::NEVER)
    }
}

/// Ends the side links that are silent or no longer needed. Returns when to call again.
pub fn end_needless(now: Time, neighbours: &mut Neighbours) -> Time {
    let ends_at = |link: &Link| {
        let side = link.side.as_ref()?;
        let is_needless = match side.is_supply {
            true => link.session.is_stalled(),
            false => side.is_ours && !is_needed(neighbours, &link.key, &side.folders),
        };
        let silent_at = link.session.is_stalled().then(|| link.session.heard_at() + ENDS_AFTER_SILENCE);
        Some((if is_needless { now } else { silent_at? }, link.id))
    };
    let (due, later): (Vec<_>, Vec<_>) = neighbours.links.iter().filter_map(ends_at).partition(|&(at, _)| now >= at);
    due.into_iter().for_each(|(_, id)| neighbours.end_link(id));
    later.into_iter().map(|(at, _)| at).min().unwrap_or(Time::NEVER)
}

/// Whether this peer has no parent, and shares a folder with that one for which it has no link to a peer better placed than both.
fn is_needed(neighbours: &Neighbours, key: &Key, theirs: &FolderHashes) -> bool {
    let topology = &neighbours.topology;
    let order = |key| topology.member(key).map(|member| (!member.has_address, member.rank));
    let best_of_both = order(key).min(order(topology.key()));
    let better = neighbours.links.iter().filter(|link| !link.session.is_stalled() && order(&link.key) < best_of_both);
    topology.is_partial
        && best_of_both.is_some()
        && neighbours.place().is_orphaned()
        && topology.folders.may_share_more(theirs, better.filter_map(|link| Some(&link.side.as_ref()?.folders)))
}
