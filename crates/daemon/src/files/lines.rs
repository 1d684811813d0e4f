//! A text as lines, whatever ends them: LF, CRLF or CR.

use std::ops::Range;

/// Nobody wrote a line that is longer than this. It counts as several, so that it can be sent in several edits.
pub const MAX_LINE_BYTES: usize = 64 << 10;
const ENDS: [&str; 3] = ["\r", "\r\n", "\n"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Line<'a> {
    pub words: &'a str,
    /// Empty only for a piece of a very long line.
    pub end: &'a str,
}

impl Line<'_> {
    pub fn is_blank(&self) -> bool {
        self.words.trim().is_empty()
    }

    /// Unlike a rule, a fence or an empty line, of which any two texts have the same.
    pub fn says_something(&self) -> bool {
        self.words.contains(char::is_alphanumeric)
    }
}

pub struct Lines<'a> {
    pub text: &'a str,
    pub all: Vec<Line<'a>>,
    /// Where each line starts, and where the last one ends: in bytes, and in characters.
    starts: Vec<(usize, usize)>,
}

impl<'a> Lines<'a> {
    /// Texts that are to be compared. An open last line gets their usual end, so that it equals the same line elsewhere.
    pub fn of<const N: usize>(texts: [&'a str; N]) -> [Lines<'a>; N] {
        let mut texts = texts.map(Lines::split);
        let usual_end = texts.iter().find_map(Lines::usual_end).unwrap_or("\n");
        for last in texts.iter_mut().filter_map(|lines| lines.all.last_mut()).filter(|last| last.end.is_empty()) {
            last.end = usual_end;
        }
        texts
    }

    fn split(text: &'a str) -> Lines<'a> {
        let (mut lines, mut byte, mut position) = (Lines { text, all: Vec::new(), starts: vec![(0, 0)] }, 0, 0);
        while byte < text.len() {
            let rest = &text[byte..];
            let piece = rest.floor_char_boundary(MAX_LINE_BYTES);
            let (words, rest) =
                rest.split_at(memchr::memchr2(b'\r', b'\n', &rest.as_bytes()[..piece]).unwrap_or(piece));
            let end = ENDS.into_iter().rfind(|end| rest.starts_with(end)).unwrap_or_default();
            (byte, position) = (byte + words.len() + end.len(), position + words.chars().count() + end.len());
            lines.all.push(Line { words, end });
            lines.starts.push((byte, position));
        }
        lines
    }

    /// The one that most lines have.
    pub fn usual_end(&self) -> Option<&'static str> {
        let counts = ENDS.map(|end| (self.closed().iter().filter(|line| line.end == end).count(), end));
        counts.into_iter().filter(|(count, _)| *count > 0).max_by_key(|(count, _)| *count).map(|(_, end)| end)
    }

    /// The lines that have their ends in the text.
    pub fn closed(&self) -> &[Line<'a>] {
        &self.all[..self.all.len() - usize::from(self.is_open())]
    }

    /// Whether the last line has no end.
    pub fn is_open(&self) -> bool {
        !self.text.is_empty() && !self.text.ends_with(['\r', '\n'])
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    /// The byte at which a line starts.
    pub fn byte(&self, line: usize) -> usize {
        self.starts[line].0
    }

    /// The character at which a line starts.
    pub fn position(&self, line: usize) -> usize {
        self.starts[line].1
    }

    pub fn slice(&self, lines: Range<usize>) -> &'a str {
        &self.text[self.byte(lines.start)..self.byte(lines.end)]
    }
}
