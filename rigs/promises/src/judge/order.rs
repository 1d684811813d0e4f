//! Nothing is reordered, and each insert stands where its author put it.
//!
//! A character is *steady* unless it may have been issued again. All texts ever shown, and all that authors meant, must
//! agree on one order of the steady characters, the deleted ones included. The others must keep their own order, and
//! stay between the characters that their author saw around them.

use super::Verdict;
use super::bounds;
use super::facts::{CharNo, Facts, Fate};
use crate::record::Moment;

/// For each character, those that were seen right after it, and where first.
struct Precedence(Vec<Vec<(CharNo, Moment)>>);

pub fn check(facts: &Facts, orphans: &[bool], verdict: &mut Verdict) {
    let is_untold: Vec<bool> =
        facts.edits.iter().zip(orphans).map(|(fate, &orphan)| orphan || facts.may_be_void(fate)).collect();
    let is_steady: Vec<bool> =
        facts.characters.iter().map(|it| !is_untold[it.edit] && facts.edits[it.edit].outcomes.is_empty()).collect();
    verdict.tally("steady characters", is_steady.iter().filter(|&&is_steady| is_steady).count());
    bounds::check(facts, &is_untold, &is_steady, verdict);

    let mut precedence = Precedence(vec![Vec::new(); facts.characters.len()]);
    for view in &facts.views {
        precedence.add(facts.placed(view).filter(|&character| is_steady[character]), view.at);
    }
    for fate in facts.edits.iter().filter(|fate| !fate.is_rejected) {
        for insert in &fate.edit.inserts {
            let meant = [&insert.left, &insert.text, &insert.right].into_iter().flat_map(|part| facts.numbers(part));
            precedence.add(meant.filter(|&it| is_steady[it] && facts.was_there(fate, it)), fate.sent);
        }
    }
    if let Some(cycle) = precedence.find_cycle() {
        let steps: Vec<_> = cycle.iter().map(|&(it, at)| format!("{} before @{at}", facts.describe(it))).collect();
        verdict
            .breach("one-order", format!("a circle of {}: {}", steps.len(), steps[..steps.len().min(12)].join(", ")));
    }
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
