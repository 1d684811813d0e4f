//! Makes one document heavy, so that the peers' stores flush every few seconds.
//!
//! On the peers, each of its characters is a *block*: that character, and filler that follows from it. Clients edit only
//! whole blocks, and write down only the characters. So the judge holds it to the same promises as any other document.

use crate::layout::HEAVY_DOC;
use crate::record::DocNo;

/// In code points.
const BLOCK: usize = 8192;

fn width(doc: DocNo) -> usize {
    if doc == HEAVY_DOC { BLOCK } else { 1 }
}

/// It repeats itself, so it costs the thin links little.
fn block(glyph: char, width: usize) -> String {
    let word = format!("{:07} ", u32::from(glyph));
    format!("{glyph}{}", &word.repeat(width.div_ceil(word.len()))[..width - 1])
}

/// Whether these bytes begin with a whole word's length of filler.
pub fn is_filler(bytes: &[u8]) -> bool {
    bytes.get(..8).is_some_and(|word| word.iter().all(|byte| byte.is_ascii_digit() || *byte == b' '))
}

pub fn pad(doc: DocNo, text: &str) -> String {
    text.chars().map(|glyph| block(glyph, width(doc))).collect()
}

pub fn pad_count(doc: DocNo, count: usize) -> usize {
    count * width(doc)
}

/// A block that is not whole becomes a character that nobody typed.
pub fn unpad(doc: DocNo, text: &str) -> String {
    let (mut rest, mut glyphs) = (text, String::new());
    while let Some(glyph) = rest.chars().next() {
        let Some(next) = rest.strip_prefix(&block(glyph, width(doc))) else {
            glyphs.push(char::REPLACEMENT_CHARACTER);
            break;
        };
        glyphs.push(glyph);
        rest = next;
    }
    glyphs
}

/// One that ends inside a block stays as it is, which is far too large to be right.
pub fn unpad_count(doc: DocNo, count: usize) -> usize {
    if count.is_multiple_of(width(doc)) { count / width(doc) } else { count }
}

#[test]
fn only_whole_blocks_read_as_typed() {
    let text = pad(HEAVY_DOC, "一丁");
    assert_eq!((unpad(HEAVY_DOC, &text).as_str(), text.chars().count()), ("一丁", 2 * BLOCK));
    assert_eq!(unpad(HEAVY_DOC, &text[..text.len() - 1]), "一\u{FFFD}");
    assert_eq!(unpad(HEAVY_DOC, &text.replacen('0', "1", 1)), "\u{FFFD}");
}
