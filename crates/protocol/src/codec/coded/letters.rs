//! What was typed. Each byte is guessed from the same author's last few, however many others typed in between.
//!
//! A table remembers which byte last followed each run of five, or the start of a word, and each run of three. Only when both
//! guesses are wrong is the byte spelt out. Nothing is built in, so any language or script is learnt alike.

use super::odds::{Odds, Table};
use super::size::Size;
use super::sparse::Sparse;
use super::streams::push_sparingly;
use crate::codec::{Malformed, require};
use driftline_text::coding::Coder;
use std::hint::black_box;

/// Beyond this, zstd is ten times as quick and has enough to learn from.
pub const LONG_TEXT_BYTES: usize = 32 << 10;

/// By [`Size`].
const GUESS_BITS: [u32; 2] = [15, 12];
const CLASSES: usize = 64;
const DEEPEST: usize = 5;
/// Each depth in a word, and each count of bytes that a code point still lacks.
const PLACES: usize = DEEPEST + 4;
const SURE: u16 = 3;

/// An author's last bytes, the newest lowest.
#[derive(Clone, Copy, Default)]
pub struct Typed(u64);

impl Typed {
    #[inline(always)]
    fn push(&mut self, byte: u8) {
        self.0 = self.0 << 8 | u64::from(byte);
    }

    pub fn backspace(&mut self) {
        while self.0 & 0xc0 == 0x80 {
            self.0 >>= 8;
        }
        self.0 >>= 8;
    }
}

#[derive(Clone)]
pub struct Letters {
    guess_bits: u32,
    /// A byte (8 bits), how sure it is (2), and more of its context's hash (6).
    guesses: Sparse<u16>,
    /// By how sure each guess is, whether the two agree, and its [`place`].
    long_is_right: [[[[Odds; PLACES]; 2]; 5]; 5],
    short_is_right: [[[Odds; PLACES]; 2]; 5],
    spelling: Spelling,
}

/// The odds for spelling a byte out, by its [`class`] and whether it is a word's second. Each half of the byte takes one line of the cache.
#[derive(Clone)]
struct Spelling {
    high: [Table<16>; CLASSES],
    /// By the high half: a place in `low`, from 1. A script uses few of them, and the others are 0.
    places: [[u16; 16]; CLASSES],
    low: Vec<Table<16>>,
}

impl Default for Spelling {
    fn default() -> Spelling {
        Spelling { high: [Table::default(); CLASSES], places: [[0; 16]; CLASSES], low: Vec::new() }
    }
}

impl Spelling {
    fn byte(&mut self, coder: &mut impl Coder, class: usize, known: u8) -> u8 {
        let high = self.high[class].symbol(coder, usize::from(known >> 4));
        let place = &mut self.places[class][high];
        if *place == 0 {
            push_sparingly(&mut self.low, Table::default());
            *place = self.low.len() as u16;
        }
        (high << 4 | self.low[usize::from(*place) - 1].symbol(coder, usize::from(known & 15))) as u8
    }
}

/// One context's entry in the table.
struct Guess {
    at: usize,
    check: u16,
    byte: u8,
    /// 0 if the entry belongs to another context.
    trust: usize,
}

impl Letters {
    pub fn new(size: Size) -> Letters {
        let (guess_bits, (long_is_right, short_is_right, spelling)) = (size.pick(GUESS_BITS), Default::default());
        Letters { guess_bits, guesses: Sparse::new(1 << guess_bits), long_is_right, short_is_right, spelling }
    }

    /// Appends `count` code points to `out`. They may not be valid UTF-8.
    pub fn code(&mut self, coder: &mut impl Coder, typed: &mut Typed, known: &[u8], count: u64, out: &mut Vec<u8>) {
        let mut known = known.iter().copied();
        for _ in 0..count {
            let first = self.byte(coder, typed, known.next().unwrap_or(0));
            out.push(first);
            for _ in 1..first.leading_ones().min(4) {
                out.push(self.byte(coder, typed, known.next().unwrap_or(0)));
            }
        }
    }

    /// Reads the odds that most bytes need.
    pub fn prefetch_odds(&self) {
        black_box((self.long_is_right, self.short_is_right, self.spelling.high, self.spelling.places));
    }

    /// Reads the entries that these bytes need, if they follow those `typed`.
    #[inline]
    pub fn prefetch(&self, mut typed: Typed, bytes: &[u8]) {
        for &byte in bytes {
            black_box(contexts(typed).map(|context| self.guesses.get(slot_of(context, self.guess_bits).0)));
            typed.push(byte);
        }
    }

    #[inline]
    fn byte(&mut self, coder: &mut impl Coder, typed: &mut Typed, known: u8) -> u8 {
        let [long, short] = contexts(*typed);
        let (long, short) = (self.guess(long), self.guess(short));
        let (agree, place) = (long.trust > 0 && long.byte == short.byte, place(typed.0));
        let long_odds = &mut self.long_is_right[long.trust][short.trust][usize::from(agree)][place];
        let short_odds = &mut self.short_is_right[short.trust][usize::from(long.trust > 0)][place];
        let byte = if long.trust > 0 && coder.flag(long_odds, known == long.byte) {
            long.byte
        } else if short.trust > 0 && !agree && coder.flag(short_odds, known == short.byte) {
            short.byte
        } else {
            self.spelling.byte(coder, class(typed.0) + usize::from(place == 1) * CLASSES / 2, known)
        };
        // The short guess is there for when the long one fails.
        if long.trust == 0 || long.byte != byte {
            self.learn(short, byte);
        }
        self.learn(long, byte);
        typed.push(byte);
        byte
    }

    #[inline(always)]
    fn guess(&self, context: u64) -> Guess {
        let (at, check) = slot_of(context, self.guess_bits);
        let entry = self.guesses.get(at);
        let trust = if entry >> 10 == check { 1 + usize::from(entry >> 8 & SURE) } else { 0 };
        Guess { at, check, byte: entry as u8, trust }
    }

    /// A guess that has been right survives a few misses, and so does a stranger's entry.
    #[inline(always)]
    fn learn(&mut self, guess: Guess, byte: u8) {
        let entry = self.guesses.get_mut(guess.at);
        let sureness = *entry >> 8 & SURE;
        *entry = if guess.trust > 0 && guess.byte == byte {
            *entry + (u16::from(sureness < SURE) << 8)
        } else if sureness > 0 {
            *entry - (1 << 8)
        } else {
            guess.check << 10 | u16::from(byte)
        };
    }
}

/// The last five bytes, but none from before a word of three letters or more. And the last three.
#[inline(always)]
fn contexts(typed: Typed) -> [u64; 2] {
    let long_bytes = Some(place(typed.0)).filter(|depth| (3..DEEPEST).contains(depth)).unwrap_or(DEEPEST);
    [typed.0 & !(u64::MAX << (8 * long_bytes)), typed.0 & 0xff_ffff | 1 << 60]
}

/// A context's place in the table, and more of its hash.
#[inline(always)]
fn slot_of(context: u64, bits: u32) -> (usize, u16) {
    let hash = (context + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((hash >> (64 - bits)) as usize, (hash >> 40) as u16 & 63)
}

/// How many of the last bytes look like Latin letters. A guess within a longer code point has other odds: in Chinese, the first
/// byte is nearly always right, and the last hardly ever.
#[inline(always)]
fn place(typed: u64) -> usize {
    match if typed & 0x80 == 0 { 0 } else { class(typed).saturating_sub(28) } {
        0 => ((!typed & 0x4040_4040_4040_4040).trailing_zeros() as usize / 8).min(DEEPEST),
        missing => DEEPEST + missing,
    }
}

/// Which odds spell the next byte: a set for each Latin letter before it, and for each place in a longer code point.
#[inline(always)]
fn class(typed: u64) -> usize {
    let tail = (0..3).take_while(|at| typed >> (8 * at) & 0xc0 == 0x80).count() as u32;
    let first = (typed >> (8 * tail)) as u8;
    match first.leading_ones().saturating_sub(tail + 1) {
        0 if first.is_ascii_alphabetic() => usize::from(first & 31),
        0 if first == b' ' => 0,
        0 if first.is_ascii() => 27,
        0 => 28,
        missing => 28 + missing.min(3) as usize,
    }
}

pub fn compress(text: &str) -> Vec<u8> {
    zstd::bulk::compress(text.as_bytes(), 3).expect("compressing in memory")
}

pub fn decompress(packed: &[u8], len: usize) -> Result<Vec<u8>, Malformed> {
    let text = zstd::bulk::decompress(packed, len).map_err(|_| Malformed)?;
    require(text.len() == len).map(|()| text)
}
