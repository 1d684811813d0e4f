//! The conflicts of a text: a pure function of its live characters and its seals, and so the same on every peer.

use super::seal::{Demand, Seal, Verdict};
use super::sequels;
use super::text::{Text, covers, hull, touch};
use super::wording::{self, Unseen, Wording};
use crate::api::Side;
use crate::identity::PeerId;
use driftline_text::Version;
use std::cmp::Reverse;
use std::ops::Range;

/// Broken seals that touch each other, with the answers to them.
pub struct Clash {
    pub extent: Range<usize>,
    /// Their places in the list that was judged, in order.
    pub seals: Vec<usize>,
}

/// What was put into a passage from which the late authors deleted nothing.
pub struct Additions {
    pub sealed: Version,
    /// By their prompt rivals.
    unsealed: Version,
}

/// From left to right.
pub fn find(text: Text, seals: &[&Seal]) -> Vec<Clash> {
    let extent_of = |text: Text, seal: &Seal| match seal.judge(text) {
        Verdict::Broken(extent) => Some(extent),
        Verdict::Intact(extent) if seal.is_answer => Some(extent),
        _ => None,
    };
    let mut parts = text.for_judging(seals.len(), |text| {
        Vec::from_iter(seals.iter().enumerate().filter_map(|(at, seal)| Some((extent_of(text, seal)?, at))))
    });
    parts.sort_by_key(|(extent, _)| extent.start);
    let mut clashes = Vec::<Clash>::new();
    for (extent, at) in parts {
        match clashes.last_mut().filter(|last| touch(&last.extent, &extent)) {
            Some(last) => {
                last.extent.end = last.extent.end.max(extent.end);
                last.seals.push(at);
            }
            None => clashes.push(Clash { extent, seals: vec![at] }),
        }
    }
    clashes.retain(|clash| clash.seals.iter().any(|&at| !seals[at].is_answer));
    clashes.iter_mut().for_each(|clash| clash.seals.sort_unstable());
    clashes
}

/// Where any of `seals` stands but this `dispute`. Its wordings say nothing of that.
fn changed_by_others(text: Text, seals: &[&Seal], dispute: &Seal) -> Vec<Range<usize>> {
    seals.iter().filter(|&&seal| seal != dispute).filter_map(|seal| seal.place(text)).collect()
}

impl Clash {
    /// Each author's wording for all of its extent, in the order in which they were published.
    pub fn sides(&self, text: Text, seals: &[&Seal]) -> Vec<Side> {
        let additions = self.only_additions(text, seals);
        let unsealed = additions.as_ref().map(|it| it.unsealed.clone()).unwrap_or_default();
        let (all, seals) = (seals, Vec::from_iter(self.seals.iter().map(|&at| seals[at])));
        let (mut sides, mut authors) = (Vec::new(), Vec::new());
        for seal in &seals {
            if let (Demand::Disputed(disputed), Verdict::Broken(replaces)) = (&seal.demand, seal.judge(text)) {
                for Side { author, text: words, is_partial } in disputed.iter().cloned() {
                    let wording = vec![Wording {
                        replaces: replaces.clone(),
                        text: words,
                        is_partial,
                        has_text_ends: [false; 2],
                    }];
                    let unseen = Unseen { changed: changed_by_others(text, &seals, seal), ..Unseen::default() };
                    sides.push((author, wording::join(text, wording, self.extent.clone(), &unseen)));
                }
            } else if !authors.contains(&seal.author()) {
                authors.push(seal.author());
                sides.push((Some(seal.author()), self.wording_of(text, all, seal.author(), &unsealed)));
            }
        }
        if let Some((Additions { sealed, .. }, longest)) = additions.zip(unsealed.spans().max_by_key(|ids| ids.len)) {
            let wording =
                wording::join(text, Vec::new(), self.extent.clone(), &Unseen { added: sealed, changed: Vec::new() });
            sides.push((Some(PeerId::author_of(longest.start.stream)), wording));
        }
        let mut distinct = Vec::new();
        for (author, Wording { text, is_partial, .. }) in sides {
            let side = Side { author, text, is_partial };
            if !distinct.contains(&side) {
                distinct.push(side);
            }
        }
        distinct
    }

    /// If its late authors have only added, the other side is the merged text without their additions, and needs no answer.
    pub fn only_additions(&self, text: Text, seals: &[&Seal]) -> Option<Additions> {
        let seals = self.seals.iter().map(|&at| seals[at]);
        let bounds = |Seal { demand, passage, is_answer, .. }: &Seal| {
            let end = if passage.right.is_none() { text.len() } else { passage.end(text)? };
            Some(passage.start(text)?..end).filter(|_| demand.only_adds() && *demand != Demand::FirstText && !is_answer)
        };
        hull(seals.clone().map(bounds).collect::<Option<Vec<_>>>()?).filter(|it| covers(it, &self.extent))?;
        let sealed = Version::from_iter(seals.clone().flat_map(|seal| seal.passage.added_with_corrections(text)));
        let mut known = Version::from_iter(seals.flat_map(|seal| seal.passage.found()));
        known.merge(&sealed);
        Some(Additions { unsealed: Version::from(text.ids(self.extent.clone())).without(&known), sealed })
    }

    fn wording_of(&self, text: Text, all: &[&Seal], author: PeerId, unsealed: &Version) -> Wording {
        let seals = Vec::from_iter(self.seals.iter().map(|&at| all[at]));
        let undisputed = seals.iter().rev().filter(|seal| !matches!(seal.demand, Demand::Disputed(_)));
        let (mut own, others): (Vec<&Seal>, Vec<&Seal>) = undisputed.partition(|seal| seal.author() == author);
        // An answer says most, and the newest has the author's earlier edits in it.
        own.sort_by_key(|seal| (!seal.is_answer, Reverse(seal.edit)));
        let known = Version::from_iter(own.iter().flat_map(|seal| seal.all_runs()).map(|run| run.ids));
        let others = others.iter().filter(|seal| !seal.passage.added().any(|ids| known.touches(ids)));
        let added = others.flat_map(|seal| seal.passage.added_with_corrections(text)).chain(unsealed.spans()).collect();
        let deleters = seals.iter().filter(|seal| !own.contains(seal) && !seal.demand.only_adds());
        let unseen = Unseen { added, changed: deleters.filter_map(|seal| seal.place(text)).collect() };
        let wordings = own.iter().filter_map(|seal| sequels::wording(text, seal, &self.extent, all));
        wording::join(text, wordings.collect(), self.extent.clone(), &unseen)
    }
}
