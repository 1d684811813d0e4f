//! What must hold of each text by itself, and of the last texts together.

use super::Verdict;
use super::facts::{Facts, View};
use crate::layout::name;
use crate::record::Event;
use rustc_hash::FxHashMap;

pub fn check(facts: &Facts, verdict: &mut Verdict) {
    let mut last_seen_in = vec![usize::MAX; facts.characters.len()];
    let mut versions = FxHashMap::<_, &View>::default();
    for (number, view) in facts.views.iter().enumerate() {
        for &character in &view.text {
            let origin = facts.origin(character);
            let promise = if std::mem::replace(&mut last_seen_in[character], number) == number {
                "nothing-doubled"
            } else if origin.is_rejected {
                "all-or-none"
            } else if origin.edit.doc != view.doc {
                "nothing-invented"
            } else {
                continue;
            };
            verdict.breach(promise, format!("{} has {}", view.place(), facts.describe(character)));
        }
        let first = versions.entry((view.peer, view.doc, view.version)).or_insert(view);
        if first.text != view.text {
            verdict.breach("changes-add-up", format!("{} differs from the same version @{}", view.place(), first.at));
        }
    }
    verdict.tally("texts", facts.views.len());

    for (at, &event) in facts.events.iter().enumerate() {
        let Event::Authors { peer, doc, got } = event else { continue };
        let Some(view) = versions.get(&(*peer, *doc, got.version.as_str())) else { continue };
        verdict.tally("lists of authors", 1);
        let told = got.runs.iter().flat_map(|(author, len)| std::iter::repeat_n(author.as_str(), *len));
        if !told.eq(view.text.iter().map(|&character| name(facts.origin(character).edit.peer))) {
            verdict.breach("authors-true", format!("@{at}: not the authors of the text {}", view.place()));
        }
    }

    let mut last = FxHashMap::<_, &View>::default();
    for view in facts.last_views() {
        let first = last.entry(view.doc).or_insert(view);
        if first.text != view.text {
            verdict.breach("same-text", format!("{} differs from {}", view.place(), first.place()));
        }
    }
}
