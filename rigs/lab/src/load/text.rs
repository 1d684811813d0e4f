//! The characters that users write.

use crate::chance::{Weights, generator};
use crate::scenario::Alphabet;
use rand::Rng;
use rand::rngs::SmallRng;
use std::ops::RangeInclusive;

const WORDS: usize = 10_000;
const UNICODE: [RangeInclusive<char>; 5] =
    ['a'..='z', '\u{300}'..='\u{30F}', '\u{430}'..='\u{44F}', '\u{4E00}'..='\u{4FFF}', '\u{1F600}'..='\u{1F64F}'];
const FIRST_UNIQUE: u32 = 0x10000;
const UNIQUE_CHARACTERS: usize = 0x100000;

pub(super) enum Language {
    /// Each word ends with its space.
    Words {
        words: Vec<Vec<u8>>,
        by_rank: Weights,
    },
    Unicode(Vec<char>),
    Unique,
}

impl Language {
    pub fn new(seed: u64, alphabet: Alphabet) -> Language {
        match alphabet {
            Alphabet::Words => {
                let mut rng = generator(seed, "words", 0);
                let word =
                    |_| (0..rng.random_range(2..=9)).map(|_| rng.random_range(b'a'..=b'z')).chain(*b" ").collect();
                let by_rank = Weights::new((1..=WORDS).map(|rank| 1.0 / rank as f64));
                Language::Words { words: (0..WORDS).map(word).collect(), by_rank }
            }
            Alphabet::Unicode => Language::Unicode(UNICODE.into_iter().flatten().collect()),
            Alphabet::Unique => Language::Unique,
        }
    }

    /// A pen whose `unique` characters begin after the first `offset`.
    pub fn pen(&self, mut rng: SmallRng, offset: usize) -> Pen {
        match self {
            Language::Words { by_rank, .. } => Pen { word: by_rank.draw(&mut rng), written: 0, rng },
            _ => Pen { word: 0, written: offset, rng },
        }
    }
}

/// Writes one continuous text, a piece at a time.
#[derive(Clone, Debug)]
pub(super) struct Pen {
    rng: SmallRng,
    word: usize,
    /// Letters of the current word, or unique characters.
    written: usize,
}

impl Pen {
    pub fn write(&mut self, language: &Language, characters: usize) -> String {
        (0..characters).map(|_| self.next(language)).collect()
    }

    fn next(&mut self, language: &Language) -> char {
        self.written += 1;
        match language {
            Language::Words { words, by_rank } => {
                if self.written > words[self.word].len() {
                    (self.word, self.written) = (by_rank.draw(&mut self.rng), 1);
                }
                words[self.word][self.written - 1].into()
            }
            Language::Unicode(characters) => characters[self.rng.random_range(0..characters.len())],
            Language::Unique => {
                let code = FIRST_UNIQUE + ((self.written - 1) % UNIQUE_CHARACTERS) as u32;
                char::from_u32(code).expect("the planes above the first have no gaps")
            }
        }
    }
}
