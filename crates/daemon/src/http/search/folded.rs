//! Text without the differences that a reader does not see or cannot type, and the way back from an offset in it to the
//! text as it was written.

use std::ops::RangeInclusive;
use std::sync::LazyLock;
use unicode_normalization::char::{compose, decompose_compatible, is_combining_mark};

const HANGUL_PARTS: RangeInclusive<char> = '\u{1100}'..='\u{11ff}';
const HANGUL_SYLLABLES: RangeInclusive<char> = '\u{ac00}'..='\u{d7a3}';
const IDEOGRAPHS: RangeInclusive<char> = '\u{4e00}'..='\u{9fff}';
/// What the usual letters of Latin, Greek and Cyrillic fold to, by code point. None unless that is one character, whatever comes before.
static COMMON: LazyLock<Vec<Option<char>>> = LazyLock::new(|| {
    let fold = |written: char| {
        let mut text = String::new();
        push_folded(&mut text, written);
        text.parse().ok().filter(|_| !is_combining_mark(written))
    };
    ('\0'..'\u{500}').map(fold).collect()
});

pub struct Folded {
    text: String,
    /// After each character that changed its length: the offset in `text`, and that in the original.
    shifts: Vec<(usize, usize)>,
}

impl Folded {
    pub fn new(original: &str) -> Folded {
        let (mut text, mut shifts, mut rest) = (String::with_capacity(original.len()), Vec::new(), original);
        while let Some(written) = rest.chars().next() {
            let (before, mut taken) = (text.len(), written.len_utf8());
            if rest.starts_with("**") {
                taken = 2;
            } else if written.is_ascii() {
                taken = plain_bytes(rest).max(1);
                text.push_str(&rest[..taken]);
            } else if let Some(&Some(folded)) = COMMON.get(written as usize) {
                text.push(folded);
            } else {
                push_folded(&mut text, written);
            }
            rest = &rest[taken..];
            if text.len() != before + taken {
                shifts.push((text.len(), original.len() - rest.len()));
            }
        }
        Folded { text, shifts }
    }

    pub fn text(&self) -> &str {
        &self.text
    }

    /// An offset that follows a letter also follows its accents. One within a ligature need not begin a character.
    pub fn original(&self, offset: usize) -> usize {
        let (earlier, later) = self.shifts.split_at(self.shifts.partition_point(|&(folded, _)| folded <= offset));
        let original = earlier.last().map_or(offset, |(folded, original)| original + (offset - folded));
        later.first().map_or(original, |(_, next)| original.min(next - 1))
    }
}

/// How much of `text` is ASCII with no star. Most text is that, and a block is checked as quickly as a byte.
fn plain_bytes(text: &str) -> usize {
    let is_plain = |byte: &u8| byte.is_ascii() & (*byte != b'*');
    let blocks = text.as_bytes().as_chunks::<16>().0.iter();
    let whole = 16 * blocks.take_while(|block| block.iter().fold(true, |all, byte| all & is_plain(byte))).count();
    whole + text.as_bytes()[whole..].iter().take_while(|byte| is_plain(byte)).count()
}

fn push_folded(text: &mut String, written: char) {
    if IDEOGRAPHS.contains(&written) || HANGUL_SYLLABLES.contains(&written) {
        return text.push(written);
    }
    decompose_compatible(if matches!(written, '´' | '\u{1ffd}') { '\'' } else { written }, |part| {
        let last = text.chars().next_back().filter(|_| is_combining_mark(part) || HANGUL_PARTS.contains(&part));
        match last.and_then(|last| compose(last, part)) {
            // "≠" is "=" with an accent, as far as Unicode knows.
            Some(whole) if !(is_accent(part) && whole.is_alphabetic()) => {
                text.pop();
                text.push(whole);
            }
            _ if is_accent(part) => {}
            _ => text.push_str(as_typed(part).unwrap_or(part.encode_utf8(&mut [0; 4]))),
        }
    });
}

/// Those of Latin, Greek and Cyrillic, and the vowels of Hebrew and Arabic, which most writers leave out. The marks of
/// other scripts make other letters, and stay.
fn is_accent(part: char) -> bool {
    matches!(part, '\u{300}'..='\u{36f}' | '\u{591}'..='\u{5c7}' | '\u{610}'..='\u{6ed}') && is_combining_mark(part)
}

/// What a plain keyboard has for a character that Unicode does not take apart.
fn as_typed(written: char) -> Option<&'static str> {
    Some(match written {
        'ø' | 'Ø' => "o",
        'ł' | 'Ł' => "l",
        'đ' | 'Đ' => "d",
        'ı' => "i",
        'æ' | 'Æ' => "ae",
        'œ' | 'Œ' => "oe",
        'ß' | 'ẞ' => "ss",
        '‘' | '’' | '‚' | '‛' | 'ʼ' | 'ʻ' | '′' => "'",
        '“' | '”' | '„' | '‟' | '«' | '»' => "\"",
        '‐' | '‒' | '–' | '—' | '−' => "-",
        '⁄' => "/",
        // Arabic's and Persian's forms of yeh and kaf, and the stroke that only stretches a word.
        '\u{649}' | '\u{6cc}' => "\u{64a}",
        '\u{6a9}' => "\u{643}",
        '\u{640}' => "",
        // A soft hyphen, joiners, marks of direction, choices of glyph, and a byte order mark.
        '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}' | '\u{2066}'..='\u{2069}' => "",
        '\u{fe00}'..='\u{fe0f}' | '\u{feff}' => "",
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use unicode_normalization::UnicodeNormalization;

    #[test]
    fn accents_go_and_the_marks_that_make_other_letters_stay() {
        let plain = Folded::new("Ålesund, Łódź, Việt, ά, e\u{301}; 한글 が कि ≠ 🐧");
        assert_eq!(plain.text(), "Alesund, lodz, Viet, α, e; 한글 が कि ≠ 🐧");
    }

    #[test]
    fn arabic_and_hebrew_are_found_without_their_vowels() {
        assert_eq!(Folded::new("مُوَلِّد أغلـق שָׁלוֹם").text(), "مولد اغلق שלום");
    }

    #[test]
    fn every_character_folds_as_its_decomposed_spelling_does() {
        for written in ('\0'..=char::MAX).map(String::from) {
            let decomposed = String::from_iter(written.nfd());
            assert_eq!(Folded::new(&written).text(), Folded::new(&decomposed).text(), "{written:?}");
        }
    }

    #[test]
    fn every_offset_leads_back_to_the_same_place() {
        let original =
            "A long stretch of **plain** letters, é🐧e\u{301}\u{323}ệø’か\u{3099}, and then an\u{ad}other: ñ";
        let plain = Folded::new(original);
        for (offset, _) in plain.text().char_indices() {
            assert_eq!(Folded::new(&original[plain.original(offset)..]).text(), &plain.text()[offset..]);
        }
        assert_eq!(plain.original(plain.text().len()), original.len());
    }
}
