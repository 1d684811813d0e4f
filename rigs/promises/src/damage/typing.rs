//! What is typed on the ship, and how much of it a text has.

use crate::record::Patch;
use rand::Rng;
use rand::rngs::SmallRng;
use std::collections::HashSet;

pub const DOCUMENTS: usize = 20;
const TYPED_DOCUMENTS: usize = 5;
const FIRST_TEXT_BYTES: usize = 10_000;
const KEYSTROKES_IN_A_RUN: usize = 20;

/// No character is typed twice, and a backspace only takes back the keystroke before it. So a text shows what became
/// of each.
pub struct Keystroke {
    pub doc: usize,
    pub patch: Patch,
    glyph: char,
    /// What stood on its left.
    anchor: Option<char>,
    is_taken_back: bool,
}

pub struct Typing {
    pub first_texts: Vec<String>,
    pub keystrokes: Vec<Keystroke>,
    pub last_texts: Vec<String>,
}

impl Typing {
    pub fn draw(count: usize, rng: &mut SmallRng) -> Typing {
        let mut letter = || if rng.random_ratio(1, 6) { ' ' } else { rng.random_range('a'..='z') };
        let mut texts = Vec::from_iter((0..DOCUMENTS).map(|_| Vec::from_iter((0..FIRST_TEXT_BYTES).map(|_| letter()))));
        let first_texts = texts.iter().map(String::from_iter).collect();
        let (mut keystrokes, mut doc, mut cursor) = (Vec::<Keystroke>::new(), 0, 0);
        for number in 0..count {
            let begins_a_run = number.is_multiple_of(KEYSTROKES_IN_A_RUN);
            if begins_a_run {
                doc = rng.random_range(0..TYPED_DOCUMENTS);
                cursor = rng.random_range(0..=texts[doc].len());
            }
            let anchor = texts[doc][..cursor].last().copied();
            let last = keystrokes.last_mut().filter(|last| !begins_a_run && last.patch.1 == 0);
            let (patch, glyph) = match last.filter(|_| rng.random_ratio(1, 8)) {
                Some(last) => {
                    (cursor, last.is_taken_back) = (cursor - 1, true);
                    ((cursor, 1, String::new()), texts[doc].remove(cursor))
                }
                None => {
                    let glyph = char::from_u32(0x2_0000 + number as u32).expect("no ship types 900,000");
                    texts[doc].insert(cursor, glyph);
                    cursor += 1;
                    ((cursor - 1, 0, glyph.into()), glyph)
                }
            };
            keystrokes.push(Keystroke { doc, patch, glyph, anchor, is_taken_back: false });
        }
        Typing { first_texts, keystrokes, last_texts: texts.iter().map(String::from_iter).collect() }
    }

    /// The characters of the keystrokes that `texts` lack. If a run's text is wholly gone, so is what it took back.
    pub fn lost(&self, texts: &[String]) -> Vec<char> {
        let shown: HashSet<char> = texts.iter().flat_map(|text| text.chars()).collect();
        let runs = self.keystrokes.chunks(KEYSTROKES_IN_A_RUN).flat_map(|run| {
            let is_gone = run.iter().all(|key| !shown.contains(&key.glyph));
            let is_lost = |key: &&Keystroke| match (key.patch.1, key.is_taken_back) {
                (0, false) => !shown.contains(&key.glyph),
                (0, true) => false,
                _ => shown.contains(&key.glyph),
            };
            Vec::from_iter(run.iter().filter(|key| is_gone || is_lost(key)).map(|key| key.glyph))
        });
        runs.collect()
    }

    /// Whether `texts` are the right ones, apart from the `lost` characters and what was typed on from those, whose
    /// place is lost with them.
    pub fn is_in_order(&self, texts: &[String], lost: &[char]) -> bool {
        let mut lost: HashSet<char> = lost.iter().copied().collect();
        for run in self.keystrokes.chunks(KEYSTROKES_IN_A_RUN) {
            // A keystroke and its backspace may be lost together, and leave no trace but in the rest of their run.
            let is_hit = |key: &Keystroke| lost.contains(&key.glyph) || key.anchor.is_some_and(|it| lost.contains(&it));
            let first = run.iter().position(is_hit).unwrap_or(run.len());
            lost.extend(run[first..].iter().map(|key| key.glyph));
        }
        let rest = |text: &String| String::from_iter(text.chars().filter(|glyph| !lost.contains(glyph)));
        texts.iter().map(rest).eq(self.last_texts.iter().map(rest))
    }
}

#[test]
fn a_text_shows_what_became_of_each_keystroke() {
    let typing = Typing::draw(200, &mut rand::SeedableRng::seed_from_u64(1));
    assert_eq!((typing.lost(&typing.last_texts).len(), typing.lost(&typing.first_texts).len()), (0, 200));

    let key = typing.keystrokes.iter().find(|key| key.patch.1 == 0 && !key.is_taken_back).unwrap();
    let mut texts = typing.last_texts.clone();
    texts[key.doc].retain(|glyph| glyph != key.glyph);
    assert_eq!(typing.lost(&texts), [key.glyph]);
    assert!(typing.is_in_order(&texts, &[key.glyph]));
    texts[key.doc].push(key.glyph);
    assert!(typing.lost(&texts).is_empty() && !typing.is_in_order(&texts, &[]));

    let backspace = typing.keystrokes.iter().find(|key| key.patch.1 == 1).unwrap();
    texts[backspace.doc].push(backspace.glyph);
    assert_eq!(typing.lost(&texts), [backspace.glyph]);
}
