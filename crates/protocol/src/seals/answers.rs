//! What an author has to add to the conflicts of a text.

use super::conflicts::Clash;
use super::kept::UNCUT;
use super::line;
use super::passage::{Origin, Run, stand_in_a_row};
use super::seal::{Demand, Seal, Verdict};
use super::text::{Text, touch};
use super::wording;
use crate::change::Index;
use driftline_text::{Splice, Version};
use std::collections::BTreeSet;
use std::ops::Range;

/// For each conflict. The newest are given.
const MOST_ANSWERS: usize = 8;
/// A conflict that has the wordings of this many peers gets no other's.
const MOST_SIDES: usize = 3;
/// While more peers than this have unbroken seals in a document, many have just come back, and answers would crowd their
/// edits off the links. Those seals go within minutes, and that starts another review.
const MOST_LATE_AUTHORS: usize = 4;

/// One of this peer's wordings that still has a place in the text.
struct Candidate<'a> {
    ours: &'a Seal,
    /// A checkpoint that has its edit.
    cut: Index,
    extent: Range<usize>,
    is_broken: bool,
}

/// Those of one author's `kept` wordings, each with a checkpoint that has its edit, that the readers of `seals` lack.
pub fn due(text: Text, seals: &[&Seal], clashes: &[Clash], kept: &[(Index, String)]) -> Vec<Seal> {
    let in_conflict = BTreeSet::from_iter(clashes.iter().flat_map(|clash| &clash.seals));
    let unbroken = seals.iter().enumerate().filter(|(at, _)| !in_conflict.contains(at));
    if BTreeSet::from_iter(unbroken.map(|(_, seal)| seal.author())).len() > MOST_LATE_AUTHORS {
        return Vec::new();
    }
    let (mut due, mut given) = (Vec::new(), vec![0; clashes.len()]);
    for (cut, line) in kept.iter().rev().filter(|(cut, _)| may_object(*cut) || !clashes.is_empty()) {
        let Some(ours) = &line::read(line) else { continue };
        let candidate = match ours.judge(text) {
            Verdict::Intact(extent) => Candidate { ours, cut: *cut, extent, is_broken: false },
            Verdict::Broken(extent) => Candidate { ours, cut: *cut, extent, is_broken: true },
            Verdict::Spent => continue,
        };
        let at = clashes.partition_point(|clash| clash.extent.end < candidate.extent.start);
        match clashes.get(at).filter(|clash| touch(&clash.extent, &candidate.extent)) {
            Some(clash) if given[at] < MOST_ANSWERS && candidate.answers(text, clash, seals) => {
                given[at] += 1;
                due.push(Seal { is_answer: true, ..candidate.shortened_to(text, &clash.extent) });
            }
            // Its author has seen every prompt edit, so no third peer takes it for a rival.
            None if may_object(*cut) && candidate.objects(text, seals) => {
                due.push(Seal { is_answer: false, seen: UNCUT, ..candidate.shortened_to(text, &candidate.extent) })
            }
            _ => {}
        }
    }
    due.reverse();
    due
}

/// Whether a wording whose edit lies in this `cut` may need a seal of its own. One that no checkpoint has was published, and
/// cannot have served yet. So if its seal is gone, someone who had seen it has edited there, and is no rival.
fn may_object(cut: Index) -> bool {
    cut != UNCUT
}

impl Candidate<'_> {
    /// With only as much of its context as it takes to get past `extent`, and no copy of text that stands in the document.
    fn shortened_to(&self, text: Text, extent: &Range<usize>) -> Seal {
        let mut seal = self.ours.clone();
        let is_past =
            |run: &Run| text.stretches(run.ids).iter().any(|it| it.start < extent.start || extent.end < it.end);
        seal.context = seal.context.map(|side| side.iter().flat_map(|run| run.split_at_deletions(text)).collect());
        let [before, after] = &mut seal.context;
        let needed = |runs: &mut dyn Iterator<Item = &Run>| runs.take_while(|run| !is_past(run)).count();
        let left = needed(&mut seal.passage.left.iter().chain(before.iter().rev()));
        before.drain(..before.len().saturating_sub(left));
        after.truncate(needed(&mut seal.passage.right.iter().chain(&*after)));
        for run in before.iter_mut().chain(after).chain(&mut seal.passage.runs) {
            if stand_in_a_row(text, [&*run], None) {
                run.text = None;
            }
        }
        seal
    }

    /// Whether it is a side of `clash`, of which the published seals say less.
    fn answers(&self, text: Text, clash: &Clash, seals: &[&Seal]) -> bool {
        let is_late = seals.iter().any(|seal| self.is_published_as(seal));
        let mut seals = clash.seals.iter().map(|&at| seals[at]);
        let others = seals.clone().map(Seal::author).filter(|&author| author != self.ours.author());
        if BTreeSet::from_iter(others).len() >= MOST_SIDES {
            return false;
        }
        let says_all = |seal: &Seal| {
            let wording = wording::of_seal(text, seal, &clash.extent);
            seal.is_answer || wording.is_some_and(|it| it.replaces == clash.extent && !it.is_partial)
        };
        let mut published = seals.clone().filter(|seal| self.is_published_as(seal)).peekable();
        match published.peek() {
            Some(_) => !published.any(says_all),
            None if seals.clone().any(|seal| self.is_outdated_by(seal) && says_all(seal)) => false,
            None => {
                still_stands(text, self.ours)
                    && seals.any(|seal| self.may_have_crossed(seal) || is_late && seal.seen == UNCUT)
            }
        }
    }

    /// Whether a late edit has broken it, in a way that the edit's own seal cannot show. Typing a line anew, for one, brings
    /// back a word that was deleted from it meanwhile, and only who deleted it can tell.
    fn objects(&self, text: Text, seals: &[&Seal]) -> bool {
        if !self.is_broken || !still_stands(text, self.ours) || seals.iter().any(|seal| self.is_published_as(seal)) {
            return false;
        }
        let named = Version::from_iter(self.ours.passage.all_runs().map(|run| run.ids));
        let added = Version::from_iter(self.ours.passage.added());
        let has_seen_some = |theirs: &Seal| theirs.all_runs().any(|run| added.touches(run.ids));
        let merged = Version::from_iter(text.ids(self.extent.clone()));
        let line = Version::from_iter(self.ours.all_runs().map(|run| run.ids));
        let meets = |theirs: &Seal| {
            let names = |ids: &Version| theirs.all_runs().any(|run| ids.touches(run.ids));
            theirs.passage.added().any(|ids| merged.touches(ids))
                || names(&line)
                    && match theirs.judge(text) {
                        // At the end of a text, it takes what is left of ours for an appended line.
                        Verdict::Intact(place) => theirs.passage.right.is_none() && place.end <= self.extent.end,
                        Verdict::Broken(_) => names(&named),
                        Verdict::Spent => true,
                    }
        };
        let mut rivals = seals
            .iter()
            .filter(|theirs| theirs.demand != Demand::Settled && !theirs.demand.is_of_lines() && meets(theirs));
        rivals.any(|theirs| !has_seen_some(theirs) && self.may_have_crossed(theirs))
    }

    /// Readers prefer an answer to a seal, and would take this wording for its author's last.
    fn is_outdated_by(&self, seal: &Seal) -> bool {
        !seal.is_answer && seal.edit.stream == self.ours.edit.stream && seal.edit > self.ours.edit
    }

    fn is_published_as(&self, seal: &Seal) -> bool {
        seal.key() == self.ours.key()
    }

    /// Whether it was made without seeing the edit of `seal`, whose author may not have seen this one.
    fn may_have_crossed(&self, seal: &Seal) -> bool {
        let last_typed = self.ours.passage.runs.iter().filter(|run| run.origin == Origin::Pasted).map(|run| run.ids);
        let last_typed = Version::from_iter(last_typed);
        let named = Version::from_iter(self.ours.passage.all_runs().map(|run| run.ids));
        !seal.is_answer
            && !seal.passage.added().any(|ids| named.touches(ids))
            && seal.author() != self.ours.author()
            && seal.seen < self.cut
            && !seal.all_runs().any(|run| last_typed.touches(run.ids))
    }
}

/// Otherwise someone has corrected it since, and it is nobody's wording any longer.
fn still_stands(text: Text, answer: &Seal) -> bool {
    answer.passage.runs.iter().filter(|run| run.is_added()).all(|run| stand_in_a_row(text, [run], None))
}

/// Deletes the second copy of a wording with which two readers have settled one conflict. Every peer picks the same.
pub fn repeated_settlement(text: Text, seal: &Seal) -> Option<Splice> {
    let Verdict::Broken(extent) = (seal.demand == Demand::Settled).then(|| seal.judge(text))? else { return None };
    let [ours] = &Vec::from_iter(seal.passage.added().flat_map(|ids| text.stretches(ids)))[..] else { return None };
    let known = Version::from_iter(seal.all_runs().map(|run| run.ids));
    let is_a_copy = |start: usize| {
        let theirs = start..start + ours.len();
        extent.start <= theirs.start
            && theirs.end <= extent.end
            && text.slice(theirs.clone()) == text.slice(ours.clone())
            && !text.ids(theirs).into_iter().any(|ids| known.touches(ids))
    };
    let second = match ours.start.checked_sub(ours.len()).is_some_and(is_a_copy) {
        true => ours.start,
        false => Some(ours.end).filter(|&start| is_a_copy(start))?,
    };
    Some(Splice { position: second, deleted: ours.len(), inserted: "".into() })
}
