//! No peer changes an order that it has shown without a notice of its own, and each notice has a cause.

use super::Verdict;
use super::facts::{CharNo, Facts, Source};
use crate::layout::name;
use crate::record::{Event, Reordering};

pub fn check(facts: &Facts, verdict: &mut Verdict) {
    let mut all = Vec::new();
    for (at, &event) in facts.events.iter().enumerate() {
        let Event::Reorderings { peer, notices } = event else { continue };
        let is_damage = |event: &&Event| matches!(event, Event::DiskDamaged { peer: it, .. } if it == peer);
        for notice in notices {
            all.push((*peer, notice));
            let [was, is] = [&notice.before, &notice.after].map(|passages| {
                let mut sorted = passages.clone();
                sorted.sort();
                sorted
            });
            let is_true =
                if was.is_empty() { facts.events.iter().any(is_damage) } else { notice.before != notice.after };
            if was != is || !is_true {
                verdict.breach("order-told", format!("@{at}: {} has the false notice {notice:?}", name(*peer)));
            }
        }
    }
    let mut places = vec![(usize::MAX, 0); facts.characters.len()];
    for (number, view) in facts.views.iter().enumerate().filter(|_| facts.settled.is_some()) {
        let Source::Change { previous, opened } = view.source else { continue };
        view.text.iter().zip(0..).for_each(|(&character, place)| places[character] = (number, place));
        let kept = Vec::from_iter(facts.views[previous].text.iter().copied().filter(|&it| places[it].0 == number));
        for pair in kept.windows(2).filter(|pair| places[pair[0]].1 > places[pair[1]].1) {
            verdict.tally("changes of order", 1);
            let is_told = all.iter().any(|&(peer, notice)| peer == view.peer && tells(facts, notice, pair));
            if !is_told && !facts.lost_a_disk_after(view.peer, opened) {
                let [left, right] = [0, 1].map(|it| facts.describe(pair[it]));
                verdict.breach("order-told", format!("{} has {right} before {left}, with no notice", view.place()));
            }
        }
    }
}

/// Whether it has the first of the pair before the second, and then after it.
fn tells(facts: &Facts, notice: &Reordering, pair: &[CharNo]) -> bool {
    let is_in_order = |passages: &[String]| {
        let place = |it: CharNo| passages.iter().position(|text| text.contains(facts.characters[it].glyph));
        Some(place(pair[0])? < place(pair[1])?)
    };
    notice.before.is_empty() || [&notice.before, &notice.after].map(|it| is_in_order(it)) == [Some(true), Some(false)]
}
