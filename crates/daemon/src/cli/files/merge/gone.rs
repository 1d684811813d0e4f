//! Lines that neither side has where they were. If one comes again, it was moved, and also deleted or moved elsewhere.

use super::super::lines::{Line, after_item_number, words};
use super::rewrites::are_alike;
use super::side::Side;
use std::collections::{HashMap, HashSet};

pub struct Gone<'a> {
    texts: HashSet<&'a str>,
    /// By the words that no other line of the base has.
    by_word: HashMap<&'a str, Line<'a>>,
}

impl<'a> Gone<'a> {
    pub fn of(theirs: &Side<'a>, ours: &Side<'a>) -> Gone<'a> {
        let base = ours.base;
        let is_gone = |&at: &usize| theirs.partners[at].is_none() && ours.partners[at].is_none();
        let gone = Vec::from_iter((0..base.len()).filter(is_gone).filter(|&at| !base[at].is_blank()));
        let words_at = |at: usize| words(after_item_number(base[at].text)).map(move |word| (word, at));
        let mut bearers = HashMap::<&str, usize>::from_iter(gone.iter().copied().flat_map(words_at));
        for (word, at) in (0..base.len()).filter(|_| !gone.is_empty()).flat_map(words_at) {
            if bearers.get(word).is_some_and(|&bearer| bearer != at) {
                bearers.remove(word);
            }
        }
        Gone {
            texts: gone.iter().map(|&at| after_item_number(base[at].text)).collect(),
            by_word: bearers.into_iter().map(|(word, at)| (word, base[at])).collect(),
        }
    }

    /// Whether `line` is one of them, as it was or changed.
    pub fn has(&self, line: Line) -> bool {
        self.texts.contains(after_item_number(line.text))
            || words(line.text).filter_map(|word| self.by_word.get(word)).any(|&was| are_alike(was, line))
    }
}
