//! Counting code points in UTF-8.

#[inline]
pub fn count(text: &str) -> usize {
    if text.len() == 1 { 1 } else { text.chars().count() }
}

/// How many of its characters take two UTF-16 units.
#[inline]
pub fn count_astral(text: &str) -> usize {
    text.bytes().filter(|&byte| byte >= 0xf0).count()
}

/// The length in bytes of the first `chars` characters, or of all if there are fewer.
pub fn offset(text: &str, chars: usize) -> usize {
    let (mut end, mut missing) = (0, chars);
    // A character is at least a byte, so no step overshoots, and ASCII takes just one.
    while missing > 0 && end < text.len() {
        let step = text.ceil_char_boundary(end.saturating_add(missing));
        missing -= text[end..step].chars().count();
        end = step;
    }
    end
}

/// Takes the first `chars` characters off `text`.
pub fn take<'a>(text: &mut &'a str, chars: u64) -> &'a str {
    let (taken, rest) = text.split_at(offset(text, chars as usize));
    *text = rest;
    taken
}
