//! Nothing but cleanup waits for a silent member. While one is still away, the others have the same texts, and every
//! report that is owed has been made.

use super::Verdict;
use super::facts::{CharNo, Facts, View};
use crate::layout::name;
use crate::record::Event;
use rustc_hash::{FxHashMap, FxHashSet};

pub fn check(facts: &Facts, verdict: &mut Verdict) {
    for (end, &event) in facts.events.iter().enumerate() {
        let &Event::RestedWithout { peer: away, since } = event else { continue };
        verdict.tally("fleets judged while a member was away", 1);
        let looks = facts.views.iter().filter(|view| (since..end).contains(&view.at));
        let mut texts = FxHashMap::<_, &View>::default();
        for view in looks.rev().filter(|view| view.peer != away && !facts.revoked.contains(&view.peer)) {
            let first = texts.entry(view.doc).or_insert(view);
            if first.text != view.text {
                let (one, other) = (view.place(), first.place());
                verdict.breach("waits-for-nobody", format!("{one} differs from {other}, while {} is away", name(away)));
            }
        }

        let shown: FxHashSet<CharNo> = texts.values().flat_map(|view| view.text.iter().copied()).collect();
        for fate in facts.edits.iter().filter(|fate| fate.edit.peer != away && !facts.lost_its_disk(fate)) {
            let is_owed = fate.was("refused") || facts.is_owed_a_report(fate);
            if is_owed && fate.first_reported.is_some_and(|reported| reported > end) {
                verdict.breach("waits-for-nobody", format!("{fate} was reported only once {} was back", name(away)));
            }
            let is_missing = |&new: &CharNo| !shown.contains(&new) && !facts.may_be_gone(new, end);
            if fate.saved.is_some_and(|saved| saved < since) && fate.inserted.iter().any(is_missing) {
                verdict.breach("waits-for-nobody", format!("{fate} is not delivered while {} is away", name(away)));
            }
        }
    }
}
