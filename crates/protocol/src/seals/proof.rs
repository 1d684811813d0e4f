//! The last check of a choice. It looks only at the result, so it holds however that was worked out.
//!
//! Each sentence must read as one of the sides had it, in words that one author wrote, and none may go unless another takes its
//! place. Otherwise the side cannot be chosen. It must also spare all that is [undisputed](super::undisputed).

use super::letters::{self, Letter, Place, Word};
use super::sentences;
use driftline_text::{Id, Version};
use std::collections::BTreeSet;

/// A side, without what has been deleted since the merge.
pub struct Party<'a> {
    pub letters: &'a [Letter],
    pub words: Vec<Word<'a>>,
    /// All that its author's seals name.
    pub named: &'a Version,
    pub has_ids: bool,
    pub is_whole: bool,
    /// Its author is known to have deleted nothing there.
    pub only_adds: bool,
    /// Its author has deleted the end of the text.
    pub has_cut_the_end: bool,
}

/// What is known of a conflict, and of the side that is chosen.
pub struct Evidence<'a> {
    /// The passage as it reads, with the id of each letter.
    pub merged: &'a [Word<'a>],
    pub ids: &'a [Id],
    /// The ids of the characters before and after it.
    pub neighbours: [Option<Id>; 2],
    /// The chosen side, and then its rivals.
    pub parties: &'a [Party<'a>],
    pub is_a_rival_partial: bool,
    /// By the seals' authors.
    pub added: &'a Version,
    /// Whether the passage begins in mid-sentence, and whether it ends so.
    pub is_open: [bool; 2],
    /// Someone has since deleted from what a side wrote.
    pub is_corrected: bool,
    /// Whether a sentence that a rival has deleted may stand outside the passage, as it was before the chosen side changed it.
    pub may_have_been_moved: &'a dyn Fn(&[Word]) -> bool,
}

/// `text` should spell these `words`, of which some `are_later` than all sides.
pub fn holds(evidence: &Evidence, text: &str, words: &[Word], are_later: &[bool]) -> bool {
    let bare = Vec::from_iter(text.chars().map(|c| Letter { c, place: Place::Deleted(None) }));
    let mut result = letters::words(&bare);
    if !result.iter().map(Word::text).eq(words.iter().map(Word::text)) {
        return false;
    }
    std::iter::zip(&mut result, words).for_each(|(spelt, word)| spelt.letters = word.letters);
    std::iter::zip(&result, are_later).all(|(word, &is_later)| is_later || evidence.has_one_author(word))
        && evidence.has_only_written_sentences(&result, are_later)
        && evidence.replaces_what_goes(&result)
}

pub fn texts(words: &[Word]) -> Vec<String> {
    words.iter().map(Word::text).collect()
}

/// A single word may be a garbled one.
fn is_a_line(sentence: &[Word]) -> bool {
    matches!(sentence, [_, .., last] if letters::line_breaks(last.after) > 0)
}

impl Evidence<'_> {
    fn sentences<'w>(&self, words: &'w [Word<'w>]) -> impl Iterator<Item = &'w [Word<'w>]> + use<'w> {
        sentences::split(words, !self.is_open[0]).into_iter().map(|it| &words[it])
    }

    pub fn id(&self, letter: &Letter) -> Option<Id> {
        letter.id(self.ids)
    }

    /// Whether one author had all that was added to this `word`, and the letters beside that.
    fn has_one_author(&self, word: &Word) -> bool {
        let ids = Vec::from_iter(word.letters.iter().filter_map(|it| self.id(it)));
        let joints = ids.windows(2).filter(|it| it[0].plus(1) != it[1] && it.iter().any(|&id| self.added.contains(id)));
        joints.clone().next().is_none()
            || self.parties.iter().any(|it| joints.clone().flatten().all(|&id| it.named.contains(id)))
    }

    /// Later words can have changed a sentence, or moved its end.
    fn has_only_written_sentences(&self, result: &[Word], are_later: &[bool]) -> bool {
        let written = BTreeSet::from_iter(self.parties.iter().flat_map(|it| self.sentences(&it.words)).map(texts));
        self.is_corrected
            || sentences::split(result, !self.is_open[0]).into_iter().all(|it| {
                are_later[it.start.saturating_sub(1)..result.len().min(it.end + 1)].contains(&true)
                    || written.contains(&texts(&result[it]))
            })
    }

    /// A whole sentence that a rival wrote may go only for another version of it, for one that only the chosen side has, or
    /// because that side has deleted all.
    fn replaces_what_goes(&self, result: &[Word]) -> bool {
        let rivals = &self.parties[1..];
        let written = BTreeSet::from_iter(rivals.iter().flat_map(|it| self.sentences(&it.words)).map(texts));
        let stays = BTreeSet::from_iter(result.iter().flat_map(Word::places));
        let goes = |sentence: &[Word]| {
            !sentence.iter().flat_map(Word::places).any(|at| stays.contains(&at))
                && (self.is_a_rival_partial && is_a_line(sentence) || written.contains(&texts(sentence)))
        };
        let unpaired = |ours: &[Word], theirs: &[Word]| {
            let all = sentences::pair(ours, theirs, [false; 2]).into_iter();
            Vec::from_iter(all.filter(|it| it.ours.is_none()).map(|it| it.words))
        };
        // Each rival may have a version of one sentence.
        let mut lost = Vec::from_iter(self.sentences(self.merged).filter(|it| goes(it)).flatten().copied());
        for _ in rivals {
            lost = unpaired(result, &lost).into_iter().flat_map(|it| &lost[it]).copied().collect();
        }
        let new: usize = rivals.iter().map(|rival| unpaired(&rival.words, result).len()).sum();
        lost.is_empty()
            || !self.is_a_rival_partial && (self.parties[0].words.is_empty() || self.sentences(&lost).count() <= new)
    }
}
