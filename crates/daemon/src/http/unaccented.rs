//! Text without its accents, for search, and the way back from an offset in it to the text as it was written.

use std::ops::RangeInclusive;
use unicode_normalization::char::decompose_canonical;

/// Those of Latin, Greek and Cyrillic. The marks of other scripts make other letters, and stay.
const ACCENTS: RangeInclusive<char> = '\u{300}'..='\u{36f}';

pub struct Unaccented {
    text: String,
    /// After each character that became shorter: the offset in `text`, and that in the original.
    shifts: Vec<(usize, usize)>,
}

impl Unaccented {
    pub fn new(original: &str) -> Unaccented {
        let (mut text, mut shifts) = (String::with_capacity(original.len()), Vec::new());
        let mut rest = original;
        loop {
            let (ascii, others) = rest.split_at(ascii_len(rest.as_bytes()));
            text.push_str(ascii);
            let Some(written) = others.chars().next() else { return Unaccented { text, shifts } };
            rest = &others[written.len_utf8()..];
            let plain = without_accents(written);
            text.extend(plain);
            if plain.map(char::len_utf8) != Some(written.len_utf8()) {
                shifts.push((text.len(), original.len() - rest.len()));
            }
        }
    }

    pub fn text(&self) -> &str {
        &self.text
    }

    /// An offset that follows a letter also follows its accents.
    pub fn original(&self, offset: usize) -> usize {
        let earlier = &self.shifts[..self.shifts.partition_point(|&(plain, _)| plain <= offset)];
        earlier.last().map_or(offset, |(plain, original)| original + (offset - plain))
    }
}

/// Most text is ASCII, and a block of it is checked as quickly as a byte.
fn ascii_len(bytes: &[u8]) -> usize {
    let blocks = 16 * bytes.as_chunks::<16>().0.iter().take_while(|block| block.is_ascii()).count();
    blocks + bytes[blocks..].iter().take_while(|byte| byte.is_ascii()).count()
}

/// None for an accent that stands by itself.
fn without_accents(written: char) -> Option<char> {
    let (mut base, mut parts, mut accents) = (None, 0, 0);
    decompose_canonical(written, |part| {
        parts += 1;
        if ACCENTS.contains(&part) { accents += 1 } else { base = Some(part) }
    });
    let base = base?;
    // "≠" is "=" with an accent, as far as Unicode knows. A stroke through a letter is none.
    let is_accented_letter = accents > 0 && parts == accents + 1 && base.is_alphabetic();
    Some(match if is_accented_letter { base } else { written } {
        'ø' | 'Ø' => 'o',
        'ł' | 'Ł' => 'l',
        'đ' | 'Đ' => 'd',
        'ı' => 'i',
        other => other,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_accents_go() {
        let plain = Unaccented::new("Ålesund, Łódź, Việt, ά, e\u{301}; 한글 が कि ≠ 🐧 \u{2f800}");
        assert_eq!(plain.text(), "Alesund, lodz, Viet, α, e; 한글 が कि ≠ 🐧 \u{2f800}");
    }

    #[test]
    fn every_offset_leads_back_to_the_same_place() {
        let original = "A long stretch of plain letters, é🐧e\u{301}\u{323}ệø, and then another one: ñ";
        let plain = Unaccented::new(original);
        for (offset, _) in plain.text().char_indices() {
            assert_eq!(Unaccented::new(&original[plain.original(offset)..]).text(), &plain.text()[offset..]);
        }
        assert_eq!(plain.original(plain.text().len()), original.len());
    }
}
