//! Lines that read the same, where others have come or gone between them.
//!
//! To drop "---, Hut a" before "---, Hut b" gives the text that dropping "Hut a, ---" does. The pairing has had to choose,
//! so the merge is also made with the two outermost choices, and whatever depends on the choice is named.

use super::super::common::Pair;
use super::super::lines::{Line, headings, words};
use std::collections::{HashMap, HashSet};

/// The pairs with each line as early among its twins as it can be, and as late.
pub fn outermost(old: &[Line], new: &[Line], pairs: &[Pair]) -> [Vec<Pair>; 2] {
    let (old, new) = (Text::of(old), Text::of(new));
    let (mut earliest, mut latest) = (pairs.to_vec(), pairs.to_vec());
    let mut first = (0, 0);
    for pair in &mut earliest {
        *pair = (old.twin(pair.0, first.0..pair.0), new.twin(pair.1, first.1..pair.1));
        first = (pair.0 + 1, pair.1 + 1);
    }
    let mut end = (old.lines.len(), new.lines.len());
    // What is added at the end of a log follows the entries that read like it.
    if let Some(&(_, last)) = pairs.last().filter(|pair| pair.0 + 1 == end.0) {
        end.1 = last + 1;
    }
    for pair in latest.iter_mut().rev() {
        *pair = (old.twin(pair.0, (pair.0..end.0).rev()), new.twin(pair.1, (pair.1..end.1).rev()));
        end = *pair;
    }
    [earliest, latest]
}

/// The lines that may belong to another section than their partners do.
///
/// A section with a new heading may have been renamed, or have made way for another of the same form. Only a line that
/// is unchanged, and that none in another section resembles, says which.
pub fn under_another_heading(old: &[Line], new: &[Line], pairs: &[Pair]) -> HashSet<usize> {
    let [headings, new_headings] = [old, new].map(|lines| Text::of(lines).headings);
    let has_its_words = |&&(at, partner): &&Pair| {
        let kept = HashSet::<&str>::from_iter(words(new[partner].text));
        words(old[at].text).all(|word| kept.contains(word))
    };
    let kept = pairs.iter().filter(|&&(at, _)| headings[at] == Some(at)).filter(has_its_words);
    let kept = HashMap::<usize, usize>::from_iter(kept.copied());
    let mut is_adrift = Vec::from_iter(headings.iter().map(|it| it.is_some_and(|it| !kept.contains_key(&it))));
    for &(at, partner) in pairs {
        let both = headings[at].zip(new_headings[partner]);
        is_adrift[at] |= both.is_some_and(|(heading, new_heading)| kept.get(&heading) != Some(&new_heading));
    }
    // A line between two sections may belong to either.
    for at in (1..old.len()).filter(|&at| headings[at].is_none()) {
        is_adrift[at] |= is_adrift[at - 1];
    }
    for at in (1..old.len()).rev().filter(|&at| headings[at - 1].is_none()) {
        is_adrift[at - 1] |= is_adrift[at];
    }
    let form =
        |at: usize| old[at].text.rsplit_once(' ').map_or(old[at].text, |(but_the_last_word, _)| but_the_last_word);
    // The items of one list resemble each other too, but that makes it no form.
    let (mut first_sections, mut shared, mut section) = (HashMap::new(), HashSet::new(), None);
    for (at, heading) in headings.iter().enumerate() {
        section = heading.or(section);
        shared.extend((*first_sections.entry(form(at)).or_insert(section) != section).then(|| form(at)));
    }
    // Another number in a title is mostly a new date.
    let has_another_name = |heading: usize, new_heading: Option<usize>| {
        let is_kept = |word| new_heading.is_some_and(|it| words(new[it].text).any(|other| other == word));
        words(old[heading].text).any(|word| !word.starts_with(char::is_numeric) && !is_kept(word))
    };
    let is_unsure = |&&(at, partner): &&Pair| {
        // Without a "#", the heading may be just the first of many changed rows.
        let is_marked = headings[at].is_some_and(|it| old[it].text.starts_with('#'));
        let is_renamed = || headings[at].is_some_and(|it| has_another_name(it, new_headings[partner]));
        let says_nothing =
            || shared.contains(form(at)) || is_marked && (old[at].text != new[partner].text || is_renamed());
        is_adrift[at] && headings[at] != Some(at) && !old[at].text.is_empty() && says_nothing()
    };
    pairs.iter().filter(is_unsure).map(|pair| pair.0).collect()
}

struct Text<'a> {
    lines: Vec<&'a str>,
    first_words: Vec<Option<&'a str>>,
    counts: HashMap<&'a str, usize>,
    /// The heading to which each line belongs. One without a "#" holds only its own paragraph, and none holds a rule,
    /// a blank line, or the line right above the next.
    headings: Vec<Option<usize>>,
}

impl<'a> Text<'a> {
    fn of(lines: &[Line<'a>]) -> Text<'a> {
        let texts = Vec::from_iter(lines.iter().map(|line| line.text));
        let (are_headings, mut heading) = (headings(&texts), None);
        let headings = (0..lines.len()).map(|at| {
            heading = if are_headings[at] { Some(at) } else { heading };
            heading.take_if(|it| lines[at].is_blank() && !texts[*it].starts_with('#'));
            let is_between = lines[at].is_blank() || are_headings.get(at + 1) == Some(&true);
            heading.filter(|_| are_headings[at] || !is_between)
        });
        let mut counts = HashMap::new();
        texts.iter().for_each(|&text| *counts.entry(text).or_default() += 1);
        let first_words = texts.iter().map(|text| text.split_whitespace().next()).collect();
        Text { headings: headings.collect(), first_words, counts, lines: texts }
    }

    /// The first of `others` that nothing tells from the line `at`, or else that line. A line may also have grown,
    /// and one that repeats may have become another with the same first word.
    fn twin(&self, at: usize, mut others: impl Iterator<Item = usize>) -> usize {
        let is_twin = |&other: &usize| {
            let are_apart = self.headings[at].zip(self.headings[other]).is_some_and(|(one, other)| one != other);
            other != at && !are_apart && self.first_words[at] == self.first_words[other] && {
                let [one, other] = [at, other].map(|at| self.lines[at]);
                one.starts_with(other) || other.starts_with(one) || self.counts[one] > 1 || self.counts[other] > 1
            }
        };
        others.find(is_twin).unwrap_or(at)
    }
}
