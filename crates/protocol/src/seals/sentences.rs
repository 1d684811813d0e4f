//! Which sentences of two wordings are versions of each other. Only those are in dispute.

use super::letters::{Word, line_breaks};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A word that more sentences have says nothing of which is which, and would make the search quadratic.
const MOST_WITH_A_WORD: usize = 50;

/// A sentence of a rival's wording.
pub struct Sentence {
    /// Its places among the rival's words.
    pub words: Range<usize>,
    /// Those of the same sentence among ours, if we have it.
    pub ours: Option<Range<usize>>,
}

/// Whether a sentence ends with a `word` that white space follows. The number of a step, such as "3.", ends none.
pub fn has_a_stop(word: &str, begins_a_line: bool) -> bool {
    let rest = word.trim_end_matches(['"', '”', '’', ')', '*', '_']).strip_suffix(['.', '!', '?', '。', '！', '？']);
    rest.is_some_and(|rest| !begins_a_line || rest.parse::<u32>().is_err())
}

pub fn split(words: &[Word], begins_a_sentence: bool) -> Vec<Range<usize>> {
    let ends = |&at: &usize| {
        let begins_a_line = line_breaks(words[at].before) > 0 || at == 0 && begins_a_sentence;
        at + 1 == words.len() || line_breaks(words[at].after) > 0 || has_a_stop(&words[at].text(), begins_a_line)
    };
    (0..words.len()).filter(ends).scan(0, |start, last| Some(std::mem::replace(start, last + 1)..last + 1)).collect()
}

/// The sentences of `theirs`. Two are the same if they share a character, go on in the same text where the passage `is_open` at
/// its start or its end, or have half of their words in common.
pub fn pair(ours: &[Word], theirs: &[Word], is_open: [bool; 2]) -> Vec<Sentence> {
    let [own, rival] = [ours, theirs].map(|words| split(words, !is_open[0]));
    let places = |words: &[Word]| Vec::from_iter(words.iter().flat_map(Word::places));
    let owners =
        own.iter().enumerate().flat_map(|(n, it)| places(&ours[it.clone()]).into_iter().map(move |at| (at, n)));
    let owners = BTreeMap::from_iter(owners);
    // Whoever types "hours. Never refuel" before an old full stop has given that to a new sentence.
    let by_id = |it: &Range<usize>| {
        let letters = theirs[it.clone()].iter().flat_map(|word| word.letters).filter(|it| it.c.is_alphanumeric());
        letters.filter_map(|it| owners.get(&it.at()?).copied()).next_back()
    };
    let mut pairs = Vec::from_iter(rival.iter().map(by_id));
    let goes_on = |words: &[Word]| {
        let edges = [words.first().map(|it| it.before), words.last().map(|it| it.after)];
        [0, 1].map(|edge| is_open[edge] && edges[edge].is_some_and(|space| line_breaks(space) == 0))
    };
    let ([our_start, our_end], [their_start, their_end]) = (goes_on(ours), goes_on(theirs));
    if our_start && their_start {
        pairs[0].get_or_insert(0);
    }
    if our_end && their_end && !pairs.contains(&Some(own.len() - 1)) {
        pairs[rival.len() - 1].get_or_insert(own.len() - 1);
    }
    let spelt = |words: &[Word], all: &[Range<usize>]| Vec::from_iter(all.iter().map(|it| terms(&words[it.clone()])));
    pair_by_words(&spelt(ours, &own), &spelt(theirs, &rival), &mut pairs);
    rival.into_iter().zip(pairs).map(|(words, it)| Sentence { words, ours: it.map(|it| own[it].clone()) }).collect()
}

/// The only sentence of `ours` that has no pair among `theirs`.
pub fn odd_one(ours: &[Word], theirs: &[Sentence], begins_a_sentence: bool) -> Option<Range<usize>> {
    let mut odd = split(ours, begins_a_sentence);
    let paired = BTreeSet::from_iter(theirs.iter().filter_map(|it| Some(it.ours.as_ref()?.start)));
    odd.retain(|it| !paired.contains(&it.start));
    if let [only] = &odd[..] { Some(only.clone()) } else { None }
}

pub fn share_a_word(ours: &[Word], theirs: &[Word]) -> bool {
    !terms(ours).is_disjoint(&terms(theirs))
}

/// How many of their [`terms`] two sentences have in common, in per cent.
pub fn likeness(ours: &BTreeSet<String>, theirs: &BTreeSet<String>) -> usize {
    200 * ours.intersection(theirs).count() / (ours.len() + theirs.len())
}

/// Without the marks of lists, tables and headings, unless it has nothing else.
pub fn terms(sentence: &[Word]) -> BTreeSet<String> {
    let words = Vec::from_iter(sentence.iter().map(Word::text));
    let cells = words.iter().flat_map(|it| it.split([',', ';', '|']));
    let bare = cells.map(|it| it.trim_matches(|c: char| !c.is_alphanumeric()).to_lowercase());
    let terms = BTreeSet::from_iter(bare.filter(|it| !it.is_empty()));
    if terms.is_empty() { words.into_iter().collect() } else { terms }
}

/// Gives those of `theirs` that have no pair yet one of `ours` that has none, the most alike first.
fn pair_by_words(ours: &[BTreeSet<String>], theirs: &[BTreeSet<String>], pairs: &mut [Option<usize>]) {
    let mut taken = BTreeSet::from_iter(pairs.iter().flatten().copied());
    let mut equal = BTreeMap::<_, Vec<usize>>::new();
    (0..ours.len()).rev().filter(|it| !taken.contains(it)).for_each(|it| equal.entry(&ours[it]).or_default().push(it));
    for (terms, pair) in theirs.iter().zip(&mut *pairs).filter(|(_, pair)| pair.is_none()) {
        *pair = equal.get_mut(terms).and_then(Vec::pop);
        taken.extend(*pair);
    }
    let mut having = BTreeMap::<_, Vec<usize>>::new();
    for own in (0..ours.len()).filter(|it| !taken.contains(it)) {
        ours[own].iter().for_each(|term| having.entry(term).or_default().push(own));
    }
    having.retain(|_, all| all.len() <= MOST_WITH_A_WORD);
    let mut alike = Vec::new();
    for (rival, terms) in theirs.iter().enumerate().filter(|&(at, _)| pairs[at].is_none()) {
        let mut shared = BTreeMap::<usize, usize>::new();
        terms.iter().filter_map(|it| having.get(it)).flatten().for_each(|&own| *shared.entry(own).or_default() += 1);
        let percents = shared.into_iter().map(|(own, count)| (200 * count / (terms.len() + ours[own].len()), own));
        alike.extend(percents.filter(|&(percent, _)| percent >= 50).map(|(percent, own)| (100 - percent, rival, own)));
    }
    alike.sort_unstable();
    for (_, rival, own) in alike {
        if pairs[rival].is_none() && taken.insert(own) {
            pairs[rival] = Some(own);
        }
    }
}
