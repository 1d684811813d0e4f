//! How two texts of a document differ, and the patches that lead from the new one back to the old.

use super::weave::{Kind, common_ends};
use driftline_text::Splice;
use std::ops::Range;

/// One author's changes are one part if they are side by side, and no further apart in time than this.
const ONE_DEED_MS: u64 = 300_000;

/// One passage of a [`Difference`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    /// Which of the texts has it.
    pub kind: Kind,
    /// Never empty.
    pub text: String,
}

/// Two texts of one document.
#[derive(Clone, Debug)]
pub struct Difference {
    /// From left to right. Between two that are the same in both, the deleted ones come before the added.
    pub parts: Vec<Part>,
    /// The history goes back far enough. Otherwise the oldest text that it has stands in.
    pub reaches: bool,
}

impl Difference {
    pub(super) fn of(pieces: impl Iterator<Item = (Kind, String)>, reaches: bool) -> Difference {
        let (mut difference, mut deleted, mut added) = (Difference { parts: Vec::new(), reaches }, vec![], vec![]);
        for (kind, text) in pieces {
            match kind {
                Kind::Deleted(_) => deleted.push(Part { kind, text }),
                Kind::Added(_) => added.push(Part { kind, text }),
                Kind::Same => {
                    difference.push_change(&mut deleted, &mut added);
                    difference.push(kind, &text);
                }
            }
        }
        difference.push_change(&mut deleted, &mut added);
        difference
    }

    /// Words that were deleted and typed anew, as by an import or a restore, count as the same.
    fn push_change(&mut self, deleted: &mut Vec<Part>, added: &mut Vec<Part>) {
        let [old, new] = [&*deleted, &*added].map(|parts| String::from_iter(parts.iter().map(|it| it.text.as_str())));
        let (head, tail) = common_ends(&old, &new);
        self.push(Kind::Same, &old[..head]);
        for (parts, end) in [(deleted, old.len() - tail), (added, new.len() - tail)] {
            let mut start = 0;
            for Part { kind, text } in parts.drain(..) {
                let [from, to] = [head, end].map(|at| at.saturating_sub(start).min(text.len()));
                self.push(kind, &text[from..to]);
                start += text.len();
            }
        }
        self.push(Kind::Same, &old[old.len() - tail..]);
    }

    fn push(&mut self, kind: Kind, text: &str) {
        let joins = |last: &mut Part| match (&mut last.kind, kind) {
            (Kind::Same, Kind::Same) => true,
            (Kind::Added(last), Kind::Added(next)) | (Kind::Deleted(last), Kind::Deleted(next)) => {
                let joins = last.author == next.author && last.at_ms.abs_diff(next.at_ms) <= ONE_DEED_MS;
                if joins && next.version > last.version {
                    *last = next;
                }
                joins
            }
            _ => false,
        };
        if text.is_empty() {
        } else if let Some(last) = self.parts.last_mut().and_then(|last| joins(last).then_some(last)) {
            last.text += text;
        } else {
            self.parts.push(Part { kind, text: text.into() });
        }
    }

    /// Whole.
    pub fn old_text(&self) -> String {
        self.parts.iter().filter(|part| !matches!(part.kind, Kind::Added(_))).map(|part| part.text.as_str()).collect()
    }

    /// The patches that make the old text of the new one. There are at most `most`, as neighbours are joined if need be.
    pub fn back(&self, most: usize) -> Vec<Splice> {
        let is_change = |part: &Part| part.kind != Kind::Same;
        let changes = self.parts.chunk_by(|a, b| is_change(a) == is_change(b)).filter(|it| is_change(&it[0]));
        let per_patch = changes.count().div_ceil(most).max(1);
        let (mut patches, mut position, mut count) = (Vec::<Splice>::new(), 0, 0);
        for parts in self.parts.chunk_by(|a, b| is_change(a) == is_change(b)) {
            if is_change(&parts[0]) && count % per_patch == 0 {
                patches.push(Splice { position, deleted: 0, inserted: "".into() });
            }
            let is_in_a_patch = is_change(&parts[0]) || count % per_patch != 0;
            count += usize::from(is_change(&parts[0]));
            for Part { kind, text } in parts {
                let (len, patch) = (text.chars().count(), patches.last_mut().filter(|_| is_in_a_patch));
                let (is_old, is_new) = (!matches!(kind, Kind::Added(_)), !matches!(kind, Kind::Deleted(_)));
                if let Some(patch) = patch {
                    patch.deleted += if is_new { len } else { 0 };
                    patch.inserted += if is_old { text } else { "" };
                }
                position += if is_old { len } else { 0 };
            }
        }
        patches
    }

    /// The patches that give the new text whatever it lacks of this stretch of the old one, and take nothing away.
    pub fn put_back(&self, stretch: Range<usize>) -> Vec<Splice> {
        let (mut patches, mut old, mut new) = (Vec::<Splice>::new(), 0, 0);
        for (at, Part { kind, text }) in self.parts.iter().enumerate() {
            let len = text.chars().count();
            let wanted = stretch.start.max(old) - old..stretch.end.clamp(old, old + len) - old;
            if matches!(kind, Kind::Deleted(_)) && !wanted.is_empty() {
                let inserted = String::from_iter(text.chars().skip(wanted.start).take(wanted.len()));
                let mut beside = self.parts[at..].iter().take_while(|part| part.kind != Kind::Same);
                let is_back = |part: &Part| matches!(part.kind, Kind::Added(_)) && part.text.starts_with(&inserted);
                if !beside.any(is_back) {
                    patches.push(Splice { position: new, deleted: 0, inserted: inserted.into() });
                    new += wanted.len();
                }
            }
            old += if matches!(kind, Kind::Added(_)) { 0 } else { len };
            new += if matches!(kind, Kind::Deleted(_)) { 0 } else { len };
        }
        patches
    }
}
