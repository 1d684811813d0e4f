//! Nothing is reordered, and each insert stands where its author put it.
//!
//! A character is *steady* unless it may have been issued again. All texts ever shown, and all that authors meant, must
//! agree on one order of the steady characters, the deleted ones included. The others must keep their own order, and
//! stay between the characters that their author saw around them.

use super::Verdict;
use super::facts::{CharNo, EditNo, Facts, Fate};
use crate::layout::FOUNDERS;
use crate::record::Moment;
use std::cmp::Ordering;

/// For each character, those that were seen right after it, and where first.
struct Precedence(Vec<Vec<(CharNo, Moment)>>);

/// What a character must follow and precede, in any text that has both.
#[derive(Clone, Default)]
struct Bounds {
    after: Vec<CharNo>,
    before: Vec<CharNo>,
}

pub fn check(facts: &Facts, orphans: &[bool], verdict: &mut Verdict) {
    let is_untold = |edit: EditNo| orphans[edit] || facts.may_be_void(&facts.edits[edit]);
    let may_have_moved = |edit: EditNo| is_untold(edit) || facts.edits[edit].was("moved");
    let is_steady: Vec<bool> =
        facts.characters.iter().map(|it| !is_untold(it.edit) && facts.edits[it.edit].outcomes.is_empty()).collect();
    verdict.tally("steady characters", is_steady.iter().filter(|&&is_steady| is_steady).count());

    let mut precedence = Precedence(vec![Vec::new(); facts.characters.len()]);
    for view in &facts.views {
        precedence.add(view.text.iter().copied().filter(|&character| is_steady[character]), view.at);
    }
    let known_to_all = known_to_all(facts);
    let mut bounds = vec![Bounds::default(); facts.characters.len()];
    // For each character, when the moved insert that it was typed on from was first reported.
    let mut move_told = vec![None; facts.characters.len()];
    for (edit, fate) in facts.edits.iter().enumerate().filter(|(_, fate)| !fate.is_rejected) {
        for insert in &fate.edit.inserts {
            let [left, text, right] = [&insert.left, &insert.text, &insert.right].map(|part| facts.numbers(part));
            // An edit that is carried over a deletion can only keep its place among what is left.
            let answered = fate.saved.unwrap_or(Moment::MAX);
            let was_there = |character: &CharNo| {
                !facts.may_be_gone(*character, answered)
                    || fate.made.is_some_and(|view| facts.views[view].text.contains(character))
            };
            let meant = left.iter().chain(&text).chain(&right).copied();
            precedence.add(meant.filter(|it| is_steady[*it] && was_there(it)), fate.sent);

            let neighbours = [left.last(), right.first()];
            let told = left.last().and_then(|&it| {
                let anchor = facts.origin(it);
                anchor.first_reported.filter(|_| anchor.was("moved")).max(move_told[it])
            });
            let told = told.filter(|&told| fate.sent < told);
            text.iter().for_each(|&character| move_told[character] = told);
            let binds = |character: &CharNo| {
                let is_neighbour = neighbours.contains(&Some(character)) && !may_have_moved(edit);
                // Whoever carries this edit places it by the characters that it has, which may be fewer.
                let is_landmark =
                    is_steady[text[0]] || known_to_all[*character] < fate.sent && !facts.lost_its_disk(fate);
                // A moved edit passes what its carrier knew to be deleted, which another peer may still show.
                // What was typed on from it goes along, and that shows if a revoked peer's delete is taken back.
                let deleters = &facts.characters[*character].deleters;
                let is_back =
                    deleters.iter().map(|&it| &facts.edits[it]).any(|it| it.was("refused") && Some(it.sent) < told);
                let may_be_passed = fate.was("moved") && !deleters.is_empty() || is_back && !is_neighbour;
                was_there(character)
                    && !may_be_passed
                    && (is_steady[*character] && is_landmark
                        || is_neighbour && !may_have_moved(facts.characters[*character].edit))
            };
            let [left, right] = [&left, &right].map(|side| side.iter().copied().filter(binds).collect::<Vec<_>>());
            for (nth, &character) in text.iter().enumerate() {
                let after = [&left, &text[nth.saturating_sub(2)..nth]].concat();
                bounds[character] = Bounds { after, before: right.clone() };
            }
        }
    }
    check_bounds(facts, &bounds, verdict);
    if let Some(cycle) = precedence.find_cycle() {
        let steps: Vec<_> = cycle.iter().map(|&(it, at)| format!("{} before @{at}", facts.describe(it))).collect();
        verdict
            .breach("one-order", format!("a circle of {}: {}", steps.len(), steps[..steps.len().min(12)].join(", ")));
    }
}

/// For each character, by when every founder had shown it.
fn known_to_all(facts: &Facts) -> Vec<Moment> {
    let mut first_shown = vec![[Moment::MAX; FOUNDERS.end]; facts.characters.len()];
    for view in facts.views.iter().rev().filter(|view| FOUNDERS.contains(&view.peer)) {
        view.text.iter().for_each(|&character| first_shown[character][view.peer] = view.at);
    }
    first_shown.into_iter().map(|moments| moments.into_iter().fold(0, Moment::max)).collect()
}

/// Whether any two texts have a character of this edit on different sides of another.
pub fn was_reordered(facts: &Facts, fate: &Fate) -> bool {
    fate.inserted.iter().any(|character| {
        let mut is_left = vec![None; facts.characters.len()];
        facts.views.iter().filter(|view| view.doc == fate.edit.doc).any(|view| {
            let Some(place) = view.text.iter().position(|other| other == character) else { return false };
            view.text.iter().zip(0..).any(|(&other, at)| *is_left[other].get_or_insert(at < place) != (at < place))
        })
    })
}

fn check_bounds(facts: &Facts, bounds: &[Bounds], verdict: &mut Verdict) {
    // For each character, the last view that had it, and where.
    let mut places = vec![(Moment::MAX, 0); bounds.len()];
    for view in &facts.views {
        view.text.iter().zip(0..).for_each(|(&character, place)| places[character] = (view.at, place));
        for (&character, place) in view.text.iter().zip(0..) {
            let stands = |other: &&CharNo, side| places[**other].0 == view.at && places[**other].1.cmp(&place) == side;
            let Bounds { after, before } = &bounds[character];
            let too_far_right = after.iter().find(|other| stands(other, Ordering::Greater));
            if let Some(&other) = too_far_right.or_else(|| before.iter().find(|other| stands(other, Ordering::Less))) {
                let (it, other) = (facts.describe(character), facts.describe(other));
                verdict.breach("between-neighbours", format!("{} has {it} on the wrong side of {other}", view.place()));
                break;
            }
        }
    }
}

impl Precedence {
    fn add(&mut self, mut text: impl Iterator<Item = CharNo>, at: Moment) {
        let Some(mut left) = text.next() else { return };
        for right in text {
            if !self.0[left].iter().rev().any(|&(known, _)| known == right) {
                self.0[left].push((right, at));
            }
            left = right;
        }
    }

    /// Each step is a character, and where it was seen before the next.
    fn find_cycle(&self) -> Option<Vec<(CharNo, Moment)>> {
        let (mut tried, mut is_on_path) = (vec![0; self.0.len()], vec![false; self.0.len()]);
        for start in 0..self.0.len() {
            let mut path = vec![start];
            while let Some(&here) = path.last() {
                let Some(&(next, _)) = self.0[here].get(tried[here]) else {
                    is_on_path[here] = false;
                    path.pop();
                    continue;
                };
                (is_on_path[here], tried[here]) = (true, tried[here] + 1);
                if is_on_path[next] {
                    let cycle = path.iter().skip_while(|&&step| step != next);
                    return Some(cycle.map(|&step| (step, self.0[step][tried[step] - 1].1)).collect());
                }
                path.push(next);
            }
        }
        None
    }
}
