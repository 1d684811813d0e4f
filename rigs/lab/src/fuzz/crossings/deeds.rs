//! One person's change to a manual in which no word stands twice.

use crate::fleet::Fleet;
use rand::Rng;
use rand::rngs::SmallRng;
use std::ops::Range;
use std::time::Duration;

const KEY: Duration = Duration::from_millis(100);

/// How a change is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Keys,
    /// All of the old text is deleted and all of the new typed, in one edit.
    Paste,
    /// A paste as one patch. It also covers so many bytes on each side, which it leaves as they are.
    OnePatch([usize; 2]),
    Import,
    /// The old text is deleted, and a restore brings it back.
    WipeAndRestore,
    WipeAndUndo,
}

#[derive(Debug)]
pub struct Deed {
    pub old: Range<usize>,
    pub new: String,
    pub way: Way,
}

/// Never gives the same word twice, and none that two others could be run together into.
#[derive(Default)]
pub struct Words(u32);

impl Words {
    pub fn next(&mut self) -> String {
        self.0 += 1;
        format!("w{:03}x", self.0)
    }

    pub fn lines(&mut self, rng: &mut SmallRng, count: usize) -> String {
        (0..count).map(|_| Vec::from_iter((0..rng.random_range(2..6)).map(|_| self.next())).join(" ") + "\n").collect()
    }
}

impl Deed {
    /// Two that are drawn for one `focus`, which is a line of the text, are likely to meet.
    pub fn draw(rng: &mut SmallRng, words: &mut Words, text: &str, focus: usize) -> Deed {
        let starts = Vec::from_iter([0].into_iter().chain(text.match_indices('\n').map(|(at, _)| at + 1)));
        let count = starts.len() - 1;
        let at = if rng.random_bool(0.6) {
            focus
        } else {
            (focus + rng.random_range(0..5)).saturating_sub(2).min(count - 1)
        };
        let line = starts[at]..starts[at + 1];
        let section = match rng.random_range(0..4) {
            0 => 0..text.len(),
            1 => line.clone(),
            _ => starts[at.saturating_sub(rng.random_range(0..4))]..starts[count.min(at + rng.random_range(1..4))],
        };
        let start = line.start + 6 * rng.random_range(0..line.len() / 6);
        let word = start..start + 5;
        let mut reworded =
            |all: &Range<usize>| [&text[all.start..word.start], &words.next(), &text[word.end..all.end]].concat();
        let [by_hand, at_once] = [Way::Keys, Way::Import].map(|way| if rng.random() { way } else { Way::Paste });
        let (new, old, way) = match rng.random_range(0..11) {
            0 => (words.next(), word, by_hand),
            1 => (rng.random_range('a'..'v').into(), start + 1..start + rng.random_range(1..4), by_hand),
            2 => (String::new(), line.start..line.start + 6, by_hand),
            3 => (words.next() + " ", start..start, by_hand),
            4 => (String::new(), section, at_once),
            5 => (reworded(&line), line, at_once),
            6 => (reworded(&section), section, Way::Paste),
            7 => (
                text[section.clone()].into(),
                section,
                if at_once == Way::Paste { Way::WipeAndRestore } else { Way::WipeAndUndo },
            ),
            8 => (words.lines(rng, 1), line.end..line.end, at_once),
            9 => (words.lines(rng, 2), line.start..line.start, by_hand),
            _ => (words.lines(rng, 2), text.len()..text.len(), by_hand),
        };
        Deed { old, new, way }
    }

    /// Mostly none. They are done to `text`.
    pub fn draw_sequels(rng: &mut SmallRng, words: &mut Words, text: &mut String, focus: usize) -> Vec<Deed> {
        let mut deeds = Vec::new();
        while rng.random_bool(0.3) && !text.is_empty() && text.split_terminator([' ', '\n']).all(|it| it.len() == 5) {
            let deed = Deed::draw(rng, words, text, focus.min(text.lines().count() - 1));
            *text = deed.done_to(text);
            deeds.push(deed);
        }
        deeds
    }

    /// What it changes in `text`, without the words that a paste leaves.
    pub fn in_effect(&self, text: &str) -> Deed {
        let (mut old, mut new) = (self.old.clone(), self.new.as_str());
        if self.way == Way::OnePatch([0; 2]) && old.len() > 5 && old.len() == new.len() {
            let at = (0..new.len()).step_by(6).find(|&at| new[at..at + 5] != text[old.start + at..][..5]);
            (old, new) = at.map(|at| (old.start + at..old.start + at + 5, &new[at..at + 5])).expect("a word is new");
        }
        Deed { old, new: new.into(), way: self.way }
    }

    pub fn done_to(&self, text: &str) -> String {
        [&text[..self.old.start], &self.new, &text[self.old.end..]].concat()
    }

    /// Makes one patch of a paste that replaces some of `text`, and says whether it is one.
    pub fn keep_words(&mut self, text: &str) -> bool {
        let was = &text[self.old.clone()];
        let is_a_replacement = self.way == Way::Paste && !was.is_empty() && !self.new.is_empty();
        if is_a_replacement {
            let [old, new] = [was, &self.new].map(|it| Vec::from_iter(it.split_inclusive([' ', '\n'])));
            let same = |(a, b): (&&str, &&str)| (a == b).then_some(a.len());
            let before: usize = old.iter().zip(&new).map_while(same).sum();
            let after: usize = old.iter().rev().zip(new.iter().rev()).map_while(same).sum();
            // The white space after the word that differs is kept too.
            let after = (after + usize::from(after + before > 0)).min(was.len().min(self.new.len()) - before);
            (self.old, self.way) = (self.old.start + before..self.old.end - after, Way::OnePatch([before, after]));
            self.new = self.new[before..self.new.len() - after].into();
        }
        is_a_replacement
    }

    pub fn carry_out(&self, fleet: &mut Fleet, peer: usize) {
        let Deed { old, new, way } = self;
        match way {
            Way::Paste => fleet.splice(peer, old.clone(), new),
            Way::OnePatch([before, after]) => {
                let (text, wide) = (fleet.text(peer), old.start - before..old.end + after);
                let pasted = [&text[wide.start..old.start], new, &text[old.end..wide.end]].concat();
                fleet.paste(peer, wide, &pasted);
            }
            Way::Import => fleet.import_lines(peer, old.clone(), new),
            Way::WipeAndRestore => {
                fleet.splice(peer, old.clone(), "");
                fleet.restore_text(peer, old.start..old.start, new);
            }
            Way::WipeAndUndo => {
                fleet.splice(peer, old.clone(), "");
                fleet.undo_to(peer, old.start..old.start, new);
            }
            Way::Keys => {
                let backspaces = old.clone().rev().map(|at| (at..at + 1, ""));
                for (range, key) in
                    backspaces.chain((0..new.len()).map(|n| (old.start + n..old.start + n, &new[n..=n])))
                {
                    fleet.splice(peer, range, key);
                    fleet.run_for(KEY);
                }
            }
        }
    }
}
