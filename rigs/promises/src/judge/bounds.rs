//! Each insert stands where its author put it, or, if it is reported as moved, at the nearest place that is left.

use super::Verdict;
use super::facts::{CharNo, EditNo, Facts, Fate};
use crate::layout::FOUNDERS;
use crate::record::Moment;
use rustc_hash::FxHashMap;
use std::cmp::Ordering;

/// What a character must follow and precede, in any text that has both.
#[derive(Clone, Default)]
struct Bounds {
    /// The last of its own insert before it. Nothing excuses passing those.
    own: Vec<CharNo>,
    after: Vec<CharNo>,
    before: Vec<CharNo>,
    /// The moved character that it was typed on from, and the deleted ones that it may pass along with that one.
    leader: Option<CharNo>,
    passable: Vec<CharNo>,
    /// If it is reported as moved: those that it may have been anchored at, and that were issued again themselves.
    anchors: Vec<CharNo>,
}

/// An edit is *untold* if it may have been issued again or taken back with nobody left to report it.
pub fn check(facts: &Facts, is_untold: &[bool], is_steady: &[bool], verdict: &mut Verdict) {
    let known_to_all = known_to_all(facts);
    let bounds = find_bounds(facts, is_untold, is_steady, &known_to_all);
    // For each character, the last view that had it, and where.
    let mut places = vec![(Moment::MAX, 0); bounds.len()];
    let mut seen = FxHashMap::default();
    for view in &facts.views {
        let text = Vec::from_iter(facts.placed(view));
        text.iter().zip(0..).for_each(|(&character, place)| places[character] = (view.at, place));
        let place_of = |character: CharNo| (places[character].0 == view.at).then(|| places[character].1);
        for (&character, place) in text.iter().zip(0..) {
            let Bounds { own, after, before, leader, passable, anchors } = &bounds[character];
            let mut is_amiss = |other: CharNo, side: Ordering| {
                let Some(there) = place_of(other).filter(|there| there.cmp(&place) == side) else { return false };
                // Where the text still has the one that it followed, that one is ahead of it, and has passed as well.
                let went_along = |it: CharNo| place_of(it).is_none_or(|it| it < place && there.cmp(&it) == side);
                let mut has_passed = |it: CharNo| {
                    *seen.entry((other, side, it)).or_insert_with(|| was_ever_shown(facts, other, side, it))
                };
                // Only what was put behind the same anchor can come between them, and nothing that was there before it.
                let is_close_behind = |anchor: CharNo| {
                    let is_older = |&it: &CharNo| is_steady[it] && known_to_all[it] < facts.origin(anchor).sent;
                    let between = place_of(anchor).map_or(&[][..], |it| &text[it + 1..place]);
                    !between.iter().any(|it| after.contains(it) || is_older(it))
                };
                own.contains(&other)
                    || !(passable.contains(&other) && leader.is_some_and(went_along)
                        || anchors.iter().any(|&it| went_along(it) && is_close_behind(it) && has_passed(it)))
            };
            let after = own.iter().chain(after).map(|&other| (other, Ordering::Greater));
            let mut all = after.chain(before.iter().map(|&other| (other, Ordering::Less)));
            if let Some((other, _)) = all.find(|&(other, side)| is_amiss(other, side)) {
                let (it, other) = (facts.describe(character), facts.describe(other));
                verdict.breach("between-neighbours", format!("{} has {it} on the wrong side of {other}", view.place()));
                break;
            }
        }
    }
}

fn find_bounds(facts: &Facts, is_untold: &[bool], is_steady: &[bool], known_to_all: &[Moment]) -> Vec<Bounds> {
    let may_have_moved = |edit: EditNo| is_untold[edit] || facts.edits[edit].was("moved");
    let edit_of = |character: CharNo| facts.characters[character].edit;
    let is_kept = |character: CharNo| facts.characters[character].deleters.is_empty();
    let told = |leader: CharNo| facts.origin(leader).first_reported;
    let mut bounds = vec![Bounds::default(); facts.characters.len()];
    for (edit, fate) in facts.edits.iter().enumerate().filter(|(_, fate)| !fate.is_rejected) {
        for insert in &fate.edit.inserts {
            let [left, text, right] = [&insert.left, &insert.text, &insert.right].map(|part| facts.numbers(part));
            let neighbours = [left.last().copied(), right.first().copied()];
            let made = fate.made.and_then(|view| facts.views[view].text.windows(2).find(|pair| pair[1] == text[0]));
            let is_inside_a_passage = matches!(neighbours, [Some(left), Some(right)]
                if left + 1 == right && edit_of(left) == edit_of(right) && is_kept(left)
                    && facts.origin(left).edit.inserts.len() == 1 && fate.edit.base.is_some());
            let binds = |&character: &CharNo| {
                let is_neighbour = neighbours.contains(&Some(character));
                // It follows the character that it names, wherever that goes.
                let is_anchor = made.is_some_and(|pair| pair[0] == character);
                let holds_it = if may_have_moved(edit) {
                    (is_anchor || is_inside_a_passage) && is_kept(character) && !is_untold[edit_of(character)]
                } else {
                    is_anchor || !may_have_moved(edit_of(character))
                };
                // Whoever carries this edit places it by the characters that it has, which may be fewer.
                let is_landmark =
                    is_steady[text[0]] || known_to_all[character] < fate.sent && !facts.lost_its_disk(fate);
                // A moved edit passes what its carrier knew to be deleted, which another peer may still show.
                facts.was_there(fate, character)
                    && (!fate.was("moved") || is_kept(character))
                    && (is_steady[character] && is_landmark || is_neighbour && holds_it)
            };
            let [after, before] = [&left, &right].map(|side| side.iter().copied().filter(binds).collect::<Vec<_>>());

            // What was typed on from a moved edit goes along, and that shows if a revoked peer's delete is taken back.
            let leader = neighbours[0].and_then(|it| facts.origin(it).was("moved").then_some(it).or(bounds[it].leader));
            let leader = leader.filter(|&leader| Some(fate.sent) < told(leader));
            let is_passable = |&character: &CharNo| {
                let mut deleters = facts.characters[character].deleters.iter().map(|&it| &facts.edits[it]);
                !neighbours.contains(&Some(character))
                    && deleters.any(|it| it.was("refused") && Some(it.sent) < leader.and_then(told))
            };
            let passable = after.iter().chain(&before).copied().filter(is_passable).collect();

            // It is anchored at the nearest character on its left that is live, so at none beyond one that is kept.
            let is_beyond_the_record = fate.was("moved") && !left.iter().any(|&it| is_kept(it));
            let shown = is_beyond_the_record.then(|| shown_on_its_left(facts, fate, &left, text[0])).flatten();
            let on_its_left = shown.unwrap_or(&left);
            let anchors = &on_its_left[on_its_left.iter().rposition(|&it| is_kept(it)).unwrap_or(0)..];
            let anchors = anchors.iter().copied().filter(|&it| fate.was("moved") && !is_steady[it]).collect();

            let shared = Bounds { own: Vec::new(), after, before, leader, passable, anchors };
            for (nth, &character) in text.iter().enumerate() {
                bounds[character] = shared.clone();
                bounds[character].own = text[nth.saturating_sub(2)..nth].into();
            }
        }
    }
    bounds
}

/// All that stood before `first` when its author's peer first showed it, if that was still right behind the recorded `left`.
fn shown_on_its_left<'f>(facts: &'f Facts, fate: &Fate, left: &[CharNo], first: CharNo) -> Option<&'f [CharNo]> {
    let later = &facts.views[facts.views.partition_point(|view| view.at < fate.sent)..];
    let mut own = later.iter().filter(|view| view.peer == fate.edit.peer && view.doc == fate.edit.doc);
    let shown = own.find_map(|view| Some(&view.text[..view.text.iter().position(|&it| it == first)?]))?;
    (!left.is_empty() && shown.ends_with(left)).then_some(shown)
}

/// For each character, by when every founder had shown it.
fn known_to_all(facts: &Facts) -> Vec<Moment> {
    let mut first_shown = vec![[Moment::MAX; FOUNDERS.end]; facts.characters.len()];
    for view in facts.views.iter().rev().filter(|view| FOUNDERS.contains(&view.peer)) {
        view.text.iter().for_each(|&character| first_shown[character][view.peer] = view.at);
    }
    first_shown.into_iter().map(|moments| moments.into_iter().fold(0, Moment::max)).collect()
}

/// Whether any text has the one on that side of the other.
fn was_ever_shown(facts: &Facts, one: CharNo, side: Ordering, other: CharNo) -> bool {
    facts.views.iter().any(|view| {
        let [one, other] = [one, other].map(|character| view.text.iter().position(|&it| it == character));
        one.zip(other).is_some_and(|(one, other)| one.cmp(&other) == side)
    })
}
