//! The conflicts of a text: a pure function of its live characters and its seals, and so the same on every peer.

use super::choices::{Choices, Quotation};
use super::kept::UNCUT;
use super::passage::stand_in_a_row;
use super::seal::{Demand, Seal, Verdict};
use super::since::Since;
use super::text::{IdSet, Text, covers, hull, touch};
use super::wording::{self, Unseen, Wording};
use crate::api::Side;
use crate::identity::PeerId;
use driftline_text::Version;
use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

/// A conflict that has the wordings of this many peers gets no other's.
pub const MOST_SIDES: usize = 3;

/// Broken seals that touch each other, with the answers to them.
pub struct Clash {
    pub extent: Range<usize>,
    /// Their places in the list that was judged, in order.
    pub seals: Vec<usize>,
}

/// What was put into a passage from which the late authors deleted nothing.
struct Additions {
    sealed: Version,
    /// By their prompt rivals.
    unsealed: Version,
}

/// From left to right.
pub fn find(text: Text, seals: &[&Seal]) -> Vec<Clash> {
    let settled_ends = LazyCell::new(|| {
        seals.iter().filter(|it| it.demand == Demand::Settled).filter_map(|it| it.passage.end(text)).collect()
    });
    let extent_of = |text: Text, seal: &Seal| match seal.judge(text) {
        Verdict::Broken(extent) => match before_appended_lines(text, seal, &settled_ends) {
            Some(place) => seal.is_answer.then_some(place),
            None => Some(extent),
        },
        Verdict::Intact(extent) if seal.is_answer => Some(extent),
        _ => None,
    };
    let unjudged = seals.iter().filter(|&&seal| !text.verdicts.is_some_and(|known| known.has(seal))).count();
    let mut parts = text.for_judging(unjudged, |text| {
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
    for Clash { extent, seals } in &mut clashes {
        seals.sort_unstable();
        // Where two deletes have taken the end of a line, the space that is left shows which line it is.
        if extent.start == extent.end
            && extent.start > 0
            && text.is_line_end(extent.end)
            && text.slice(extent.start - 1..extent.end) == " "
        {
            extent.start -= 1;
        }
    }
    clashes
}

/// The place of a settlement of the text's end, if nothing has broken it but what lies beyond another settlement too. Anything
/// else that follows it may be a longer choice.
fn before_appended_lines(
    text: Text,
    seal: &Seal,
    settled_ends: &LazyCell<BTreeSet<usize>, impl FnOnce() -> BTreeSet<usize>>,
) -> Option<Range<usize>> {
    let passage = Some(&seal.passage).filter(|it| seal.demand == Demand::Settled && it.right.is_none())?;
    let place = passage.place(text).filter(|it| text.is_line_start(it.end) || text.is_line_end(it.end))?;
    (settled_ends.contains(&place.end) && stand_in_a_row(text, passage.all_runs(), passage.left.is_none().then_some(0)))
        .then_some(place)
}

/// What any of `seals` has done but this `dispute`. Its wordings say nothing of that.
fn beside_a_dispute(text: Text, seals: &[&Seal], dispute: &Seal) -> Unseen {
    let others = seals.iter().filter(|&&seal| seal != dispute);
    let disputes = others.clone().filter(|seal| matches!(seal.demand, Demand::Disputed(_)));
    let disputed = disputes.flat_map(|seal| &seal.passage.runs).map(|run| run.ids).collect();
    Unseen { changed: others.filter_map(|seal| seal.place(text)).collect(), disputed, ..Unseen::default() }
}

/// Whether these `words` are just the passage of a `dispute` over their `author`'s new text, and that has been edited since. The
/// rival who wrote them down may not have had all of that author's edits yet.
fn is_outdated(text: Text, dispute: &Seal, author: Option<PeerId>, words: &str) -> bool {
    let runs = &dispute.passage.runs;
    dispute.seen == UNCUT
        && author == Some(dispute.author())
        && runs.iter().map(|run| run.ids.len).sum::<u64>() == words.chars().count() as u64
        && !stand_in_a_row(text, runs, None)
}

/// Only a live neighbour says how far that reached.
fn may_have_deleted(text: Text, seal: &Seal) -> Range<usize> {
    seal.passage.start(text).unwrap_or(0)..seal.passage.end(text).unwrap_or(text.len())
}

impl Clash {
    /// Whether it has a [fence](super::fences), or so many seals that nobody works out its sides.
    pub fn is_crowded(&self, text: Text, seals: &[&Seal]) -> bool {
        self.seals.len() >= text.crowd() || self.seals.iter().any(|&at| seals[at].bounds.has_pegs)
    }

    /// Each author's wording for all of its extent, in the order in which they were published.
    pub fn sides(&self, text: Text, seals: &[&Seal]) -> Vec<Side> {
        self.quotations(text, seals).iter().map(Quotation::side).collect()
    }

    /// Those, and what choosing each would do.
    pub fn choices(&self, text: Text, seals: &[&Seal]) -> Choices {
        if self.is_crowded(text, seals) {
            return Choices { sides: Vec::new(), results: Vec::new(), later: Vec::new() };
        }
        let parties = Vec::from_iter(self.seals.iter().map(|&at| seals[at]));
        let since = Since::of(&parties, seals);
        text.charge(seals.len());
        let parties = Vec::from_iter(parties.into_iter().filter(|seal| !seal.only_marks()));
        text.for_judging(self.seals.len(), |text| {
            Choices::of(text, self.extent.clone(), &parties, &self.quotations(text, seals), &since)
        })
    }

    fn quotations(&self, text: Text, seals: &[&Seal]) -> Vec<Quotation> {
        text.for_judging(self.seals.len(), |text| self.read_sides(text, seals))
    }

    fn read_sides(&self, text: Text, seals: &[&Seal]) -> Vec<Quotation> {
        let additions = self.only_additions(text, seals);
        let unsealed = additions.as_ref().map(|it| it.unsealed.clone()).unwrap_or_default();
        let around = IdSet::of(text.ids(self.extent.start.saturating_sub(1)..self.extent.end + 1).into_iter());
        let is_near = |(at, seal): &(usize, &&Seal)| {
            self.seals.binary_search(at).is_ok()
                || !seal.bounds.is_early && seal.passage.all_runs().any(|run| around.touches(run.ids))
        };
        let near = Vec::from_iter(
            seals.iter().enumerate().filter(is_near).map(|(_, &seal)| seal).filter(|it| !it.only_marks()),
        );
        let seals = Vec::from_iter(self.seals.iter().map(|&at| seals[at]));
        let (mut sides, mut authors) = (Vec::new(), Vec::new());
        for seal in &seals {
            if let (Demand::Disputed(disputed), Verdict::Broken(replaces)) = (&seal.demand, seal.judge(text)) {
                for Side { author, text: words, is_partial } in disputed.iter().cloned() {
                    let is_outdated = is_outdated(text, seal, author, &words);
                    let is_bounded = [replaces.start == self.extent.start, replaces.end == self.extent.end];
                    let wording =
                        Wording { replaces: replaces.clone(), text: words, pieces: None, is_partial, is_bounded };
                    let wording = vec![if is_outdated { wording.cut_short() } else { wording }];
                    let unseen = beside_a_dispute(text, &near, seal);
                    sides.push((author, wording::join(text, wording, self.extent.clone(), &unseen)));
                }
            } else if !authors.contains(&seal.author()) {
                authors.push(seal.author());
                sides.push((Some(seal.author()), self.wording_of(text, &seals, &near, seal.author(), &unsealed)));
            }
        }
        let published = sides.len();
        if let Some((Additions { sealed, .. }, longest)) = additions.zip(unsealed.spans().max_by_key(|ids| ids.len)) {
            let wording =
                wording::join(text, Vec::new(), self.extent.clone(), &Unseen { added: sealed, ..Unseen::default() });
            sides.push((Some(PeerId::author_of(longest.start.stream)), wording));
        }
        let mut distinct = Vec::<Quotation>::new();
        for (at, (author, wording)) in sides.into_iter().enumerate() {
            let mut own = seals.iter().filter(|seal| Some(seal.author()) == author && !seal.only_marks());
            let only_adds = at < published && wording.pieces.is_some() && own.all(|seal| seal.demand.only_adds());
            let quotation = Quotation { author, wording, only_adds, is_inferred: at >= published };
            if !distinct.iter().any(|it| it.side() == quotation.side()) {
                distinct.push(quotation);
            }
        }
        distinct
    }

    /// If its late authors have only added, the other side is the merged text without their additions, until it answers.
    fn only_additions(&self, text: Text, seals: &[&Seal]) -> Option<Additions> {
        let (all, mut seals) = (seals, self.seals.iter().map(|&at| seals[at]).filter(|seal| !seal.only_marks()));
        let bounds = |Seal { demand, passage, is_answer, .. }: &Seal| {
            let end = if passage.right.is_none() { text.len() } else { passage.end(text)? };
            Some(passage.start(text)?..end).filter(|_| demand.only_adds() && *demand != Demand::FirstText && !is_answer)
        };
        hull(seals.clone().map(bounds).collect::<Option<Vec<_>>>()?).filter(|it| covers(it, &self.extent))?;
        let sealed = Version::from_iter(seals.clone().flat_map(|seal| seal.passage.added_with_corrections(text)));
        let mut known = Version::from_iter(seals.clone().flat_map(|seal| seal.passage.found()));
        known.merge(&sealed);
        let unsealed = Version::from(text.ids(self.extent.clone())).without(&known);
        let has_gone_on =
            |seal: &Seal| unsealed.spans().any(|ids| ids.start.stream == seal.edit.stream && ids.start > seal.edit);
        // What an author found may be its own paste, which the rival had not seen either.
        let is_in_its_paste = |seal: &Seal| {
            let mut pastes = all.iter().filter(|it| seal.is_later_than(it)).flat_map(|it| it.passage.added());
            pastes.any(|ids| known.touches(ids) && !sealed.touches(ids))
        };
        (!seals.any(|seal| seal.demand.is_of_lines() && has_gone_on(seal) || is_in_its_paste(seal)))
            .then_some(Additions { unsealed, sealed })
    }

    /// From its own `seals`. Those that are `near` it may be intact.
    fn wording_of(&self, text: Text, seals: &[&Seal], near: &[&Seal], author: PeerId, unsealed: &Version) -> Wording {
        let undisputed = seals.iter().rev().filter(|seal| !matches!(seal.demand, Demand::Disputed(_)));
        let (mut own, others): (Vec<&Seal>, Vec<&Seal>) = undisputed.partition(|seal| seal.author() == author);
        // An answer says most, and the newest has the author's earlier edits in it.
        own.sort_by_key(|seal| {
            (!seal.is_answer, Reverse((seal.edit, seal.all_runs().map(|run| run.ids.len).sum::<u64>())))
        });
        let known = Version::from_iter(own.iter().flat_map(|seal| seal.all_runs()).map(|run| run.ids));
        let others = others.iter().filter(|seal| !seal.passage.added().any(|ids| known.touches(ids)));
        let added = others.flat_map(|seal| seal.passage.added_with_corrections(text)).chain(unsealed.spans()).collect();
        let deleters = near.iter().filter(|seal| !own.contains(seal) && !seal.demand.only_adds());
        let changed = deleters.clone().map(|seal| may_have_deleted(text, seal)).collect();
        let intact = near.iter().filter(|seal| seal.author() != author && !seals.contains(seal));
        let cut_off = own.iter().filter(|seal| seal.passage.right.is_some() && seal.passage.end(text).is_none());
        let cuts = cut_off.filter_map(|seal| Some(seal.passage.remains(text)?.end)).collect();
        let unseen = Unseen { added, changed, cuts, disputed: intact.flat_map(|seal| seal.passage.added()).collect() };
        let wordings = own.iter().filter_map(|seal| wording::of_seal(text, seal, &self.extent));
        let wording = wording::join(text, wordings.collect(), self.extent.clone(), &unseen);
        // A rival's new end can land among lines that this author put above the old one, which would then be lost with it.
        let has_replaced_the_end = |seal: &&Seal| {
            seal.bounds.has_cut_the_end && seal.author() != author && seal.passage.added().next().is_some()
        };
        let is_displaced = text.authors(self.extent.end..self.extent.end + 1) == [author]
            && !own.iter().any(|seal| {
                seal.passage.right.is_none() || seal.has_text_ends()[1] && seal.passage.end(text).is_none()
            })
            && deleters.clone().any(has_replaced_the_end);
        if is_displaced { wording.cut_short() } else { wording }
    }
}
