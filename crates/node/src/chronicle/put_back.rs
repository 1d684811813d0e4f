//! Where one deleted passage goes in the present text. Nothing is deleted for it but the text that the caller has named.

use super::difference::Difference;
use super::weave::Kind;
use driftline_text::Splice;
use std::ops::Range;

/// Why a passage was not put back.
#[derive(Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// Its line has been moved, rewritten or deleted.
    NoPlace,
    /// This text stands in its place. Only a person knows whether it is a correction, or later work.
    Occupied(String),
}

impl Difference {
    /// The patches that give the new text whatever it lacks of this stretch of the old one.
    /// If other text stands in its place, `replacing` must be exactly that, which then goes, or empty, to keep both.
    pub fn put_back(&self, stretch: Range<usize>, replacing: Option<&str>) -> Result<Vec<Splice>, Obstacle> {
        let (mut patches, mut old, mut new, mut begins_line) = (Vec::<Splice>::new(), 0, 0, true);
        let (keeps_both, mut occupants) = (replacing == Some(""), Vec::new());
        let mut runs = self.parts.chunk_by(|a, b| (a.kind == Kind::Same) == (b.kind == Kind::Same)).peekable();
        while let Some(parts) = runs.next() {
            let side =
                |has: fn(Kind) -> bool| String::from_iter(parts.iter().filter(|it| has(it.kind)).map(|it| &*it.text));
            let (was, is) = (side(|it| !matches!(it, Kind::Added(_))), side(|it| !matches!(it, Kind::Deleted(_))));
            let byte = |at: usize| was.char_indices().nth(at.saturating_sub(old)).map_or(was.len(), |(byte, _)| byte);
            let (start, end) = (byte(stretch.start), byte(stretch.end));
            let mut len = is.chars().count();
            if parts[0].kind != Kind::Same && start < end {
                let ends_line = runs.peek().is_none_or(|next| next[0].text.starts_with(['\r', '\n']));
                let (left, text, right) = (&was[..start], &was[start..end], &was[end..]);
                let place = Place { left, text, right, is: &is, begins_line, ends_line };
                if let Some(spot) = place.spot()? {
                    occupants.extend((!spot.is_empty()).then(|| is[spot.clone()].to_string()));
                    let patch = place.patch(spot, keeps_both);
                    len = len + patch.inserted.chars().count() - patch.deleted;
                    patches.push(Splice { position: new + patch.position, ..patch });
                }
            }
            (old, new, begins_line) = (old + was.chars().count(), new + len, is.ends_with('\n'));
        }
        let occupant = occupants.join("\n");
        let is_agreed = occupant.is_empty() || keeps_both || replacing == Some(&occupant);
        if is_agreed { Ok(patches) } else { Err(Obstacle::Occupied(occupant)) }
    }
}

/// What the two texts have between two neighbours that both have. The old one has `left`, `text` and `right`.
struct Place<'a> {
    left: &'a str,
    /// The passage to put back.
    text: &'a str,
    right: &'a str,
    is: &'a str,
    begins_line: bool,
    ends_line: bool,
}

impl Place<'_> {
    /// The bytes of `is` that stand where the passage belongs, often an empty range. None if it is back already.
    fn spot(&self) -> Result<Option<Range<usize>>, Obstacle> {
        let Place { left, text, right, is, begins_line, ends_line } = *self;
        let at = |byte: usize| Ok(Some(byte..byte));
        let is_lines = begins_line && text.ends_with('\n') && (left.is_empty() || left.ends_with('\n'));
        let is_back = is_lines && format!("\n{is}").contains(&format!("\n{text}"))
            || is == text
            || left.is_empty() && is.strip_prefix(text).is_some_and(|rest| !run_together(text, rest))
            || self.is_last() && is.strip_suffix(text).is_some_and(|rest| !run_together(rest, text));
        let neighbours = [left, right].concat();
        let line_has_gone = !neighbours.is_empty()
            && !text.contains('\n')
            && (begins_line || left.contains('\n'))
            && (ends_line || right.contains('\n'));
        if is.strip_prefix(left) == Some(right) {
            at(left.len())
        } else if is_back {
            Ok(None)
        } else if is_lines {
            at(0)
        } else if line_has_gone || !is.is_empty() && !left.is_empty() && !right.is_empty() {
            Err(Obstacle::NoPlace)
        } else {
            let (edge, in_the_line, would_join) = match self.is_last() {
                true => (is.len(), is.rfind('\n').map_or(0, |end| end + 1)..is.len(), run_together(is, text)),
                false => (0, 0..is.find(['\r', '\n']).unwrap_or(is.len()), run_together(text, is)),
            };
            // "max 40" has become "25": that is the neighbour's new wording, and leaves the place of "max " free.
            let words = |text: &str| text.split_whitespace().count();
            let is_free = !would_join && words(&is[in_the_line.clone()]) <= words(&neighbours);
            if is_free { at(edge) } else { Ok(Some(in_the_line)) }
        }
    }

    /// Whether only the text after the passage is unchanged, so that it belongs at the end.
    fn is_last(&self) -> bool {
        !self.left.is_empty() && self.right.is_empty()
    }

    fn patch(&self, spot: Range<usize>, keeps_both: bool) -> Splice {
        let Place { text, is, .. } = *self;
        let occupant = &is[spot.clone()];
        // "45" directly before "48" would be a number that nobody wrote.
        let gap = |first: &str, second: &str| if run_together(first, second) { " " } else { "" };
        let (gone, inserted) = if !keeps_both || spot.is_empty() {
            (spot, text.into())
        } else if self.is_last() {
            (spot.end..spot.end, [gap(occupant, text), text].concat())
        } else if self.begins_line && self.ends_line && self.right.is_empty() {
            (0..0, [text, "\n"].concat())
        } else {
            (0..0, [text, gap(text, occupant)].concat())
        };
        let [position, deleted] = [&is[..gone.start], &is[gone]].map(|it| it.chars().count());
        Splice { position, deleted, inserted: String::into(inserted) }
    }
}

/// Whether the two, side by side, would make one word of two.
fn run_together(first: &str, second: &str) -> bool {
    let ends = [first.rsplit(char::is_whitespace).next(), second.split(char::is_whitespace).next()];
    ends.into_iter().flatten().all(|end| end.contains(char::is_alphanumeric))
}
