//! A peer never says that an edit has got further than it has, and an edit survives what its reach says that it will.
//! `memory` holds `shown` to what reads show.

use super::Verdict;
use super::facts::{CharNo, Facts, Fate};
use super::markers::stays_member;
use crate::layout::{INVITED, PEERS};
use crate::record::{Event, Moment, PeerNo};
use rustc_hash::FxHashSet;
use std::ops::Range;

pub fn check(facts: &Facts, verdict: &mut Verdict) {
    let partitions = facts.events.iter().enumerate().filter_map(|(until, event)| match event {
        Event::WereApart { peers, since } => Some((&peers[..], *since..until)),
        _ => None,
    });
    let partitions: Vec<_> = partitions.collect();
    let last: FxHashSet<CharNo> = facts.last_views().flat_map(|view| view.text.iter().copied()).collect();
    for (at, &event) in facts.events.iter().enumerate() {
        let Event::Reached { peer, id, got, .. } = event else { continue };
        let fate = &facts.edits[facts.edit_by_id[id.as_str()]];
        if fate.edit.peer != *peer {
            continue;
        }
        let mut around = partitions.iter().filter(|(_, during)| during.contains(&fate.sent) && during.contains(&at));
        verdict.tally("reaches asked across a partition", around.clone().count().min(1));
        if around.any(|(apart, during)| crossed(facts, *peer, &got.reach, apart, during.start..at)) {
            verdict.breach("reach-true", format!("@{at}: {fate} is said to reach {}, across a partition", got.reach));
        }
        if facts.settled.is_some() && is_safe(facts, fate, &got.reach) {
            verdict.tally("edits that outlived their disk by their reach", facts.lost_its_disk(fate).into());
            let is_kept = |new: &CharNo| last.contains(new) || !facts.characters[*new].deleters.is_empty();
            if !fate.inserted.iter().all(is_kept) {
                verdict.breach("reach-true", format!("@{at}: {fate} was said to reach {}, and is lost", got.reach));
            }
        }
    }
}

/// Whether an edit of that author must have crossed the partition, to get so far.
fn crossed(facts: &Facts, author: PeerNo, reach: &str, apart: &[PeerNo], during: Range<Moment>) -> bool {
    let (near, far): (Vec<_>, Vec<_>) = INVITED.partition(|peer| apart.contains(peer) == apart.contains(&author));
    match reach {
        "this-peer" => false,
        "another-site" => near.iter().all(|&peer| PEERS[peer].1 == PEERS[author].1),
        _ => far.iter().any(|&peer| stays_member(facts, peer, during.start, during.end)),
    }
}

/// At another site it survives its author's disk, but perhaps not a second one, nor a revocation.
fn is_safe(facts: &Facts, fate: &Fate, reach: &str) -> bool {
    let mut others = INVITED.filter(|&peer| peer != fate.edit.peer);
    reach == "everyone"
        || reach == "another-site"
            && facts.revoked.is_empty()
            && !others.any(|peer| facts.lost_a_disk_after(peer, fate.sent))
}
