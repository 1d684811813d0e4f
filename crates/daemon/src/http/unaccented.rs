//! Text without its accents, for search, and the way back from an offset in it to the text as it was written.

use std::ops::RangeInclusive;
use std::sync::LazyLock;
use unicode_normalization::char::decompose_canonical;

/// Those of Latin, Greek and Cyrillic. The marks of other scripts make other letters, and stay.
const ACCENTS: RangeInclusive<char> = '\u{300}'..='\u{36f}';
/// [`without_accents`] of those scripts' usual letters, by code point.
static COMMON: LazyLock<Vec<Option<char>>> = LazyLock::new(|| ('\0'..'\u{500}').map(without_accents).collect());

pub struct Unaccented {
    text: String,
    /// After each character that changed: the offset in `text`, and that in the original.
    shifts: Vec<(usize, usize)>,
}

impl Unaccented {
    pub fn new(original: &str) -> Unaccented {
        let (mut text, mut shifts) = (String::with_capacity(original.len()), Vec::new());
        let (mut rest, mut copied) = (original.chars(), 0);
        while let Some(written) = rest.next() {
            if written.is_ascii() {
                rest = after_ascii(rest.as_str()).chars();
                continue;
            }
            let plain = COMMON.get(written as usize).copied().unwrap_or_else(|| without_accents(written));
            if plain != Some(written) {
                let end = original.len() - rest.as_str().len();
                text.push_str(&original[copied..end - written.len_utf8()]);
                text.extend(plain);
                shifts.push((text.len(), end));
                copied = end;
            }
        }
        text.push_str(&original[copied..]);
        Unaccented { text, shifts }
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

/// Skips whole blocks of ASCII, since most text is that, and a block is checked as quickly as a byte.
fn after_ascii(text: &str) -> &str {
    let blocks = text.as_bytes().as_chunks::<8>().0.iter().take_while(|block| block.is_ascii()).count();
    &text[8 * blocks..]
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
