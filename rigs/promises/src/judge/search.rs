//! A search at rest finds exactly what the last texts say. Under load, `memory` holds it to what a read would show.

use super::Verdict;
use super::facts::Facts;
use crate::layout::{DOCS, name};
use crate::record::{Event, Found, Hit};
use std::cmp::Reverse;

pub fn check(facts: &Facts, verdict: &mut Verdict) {
    for (at, &event) in facts.events.iter().enumerate().skip(facts.settled.unwrap_or(usize::MAX)) {
        let Event::Searched { peer, query, found, .. } = event else { continue };
        let query = query.to_lowercase();
        let mut words: Vec<&str> = query.split_whitespace().collect();
        words.sort_unstable();
        words.dedup();
        verdict.tally("searches at rest", 1);
        let is_in_order = found.is_sorted_by_key(|found| Reverse((found.named, found.matches)));
        let mut flaw = (!is_in_order).then_some("is out of order");
        for view in facts.last_views().filter(|view| view.peer == *peer) {
            let text: String = view.text.iter().map(|&character| facts.characters[character].glyph).collect();
            let doc = DOCS[view.doc].0;
            let is_due = words.iter().all(|word| doc.contains(word) || text.contains(word));
            flaw = flaw.or(match Vec::from_iter(found.iter().filter(|found| found.name == doc))[..] {
                [] => is_due.then_some("misses a document"),
                [found] if is_due => find_flaw(found, &words, &text),
                _ => Some("has a document too many"),
            });
        }
        if let Some(flaw) = flaw {
            verdict.breach("search-as-read", format!("@{at}: {}'s search for {query} {flaw}: {found:?}", name(*peer)));
        }
    }
}

fn find_flaw(found: &Found, words: &[&str], text: &str) -> Option<&'static str> {
    let is_right = |hit: &Hit| {
        let Some((start, _)) = text.char_indices().nth(hit.position) else { return false };
        let (before, rest) = text.split_at(start);
        words.contains(&hit.text.as_str())
            && before.ends_with(&hit.before)
            && rest.strip_prefix(&hit.text).is_some_and(|after| after.starts_with(&hit.after))
    };
    // The manual leaves open whether a word in the name is a match.
    let in_text = words.iter().filter(|word| text.contains(*word)).count();
    if found.named != words.iter().all(|word| found.name.contains(word)) {
        Some("is wrong about a name")
    } else if !(in_text..=words.len()).contains(&found.matches) {
        Some("miscounts")
    } else if found.hits.len() > 3 || found.hits.is_empty() != (in_text == 0) {
        Some("has the wrong number of hits")
    } else {
        (!found.hits.iter().all(is_right)).then_some("has a hit that is not in the text")
    }
}
