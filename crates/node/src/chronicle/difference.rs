//! How two texts of a document differ, and the patches that lead from the new one back to the old.

use super::weave::{Kind, Unit, common_ends};
use driftline_text::Splice;
use imara_diff::{Algorithm, Diff, InternedInput};
use std::ops::Range;

/// One author's changes are one part if they are side by side, and no further apart in time than this.
const ONE_DEED_MS: u64 = 300_000;
/// Comparing lines that repeat takes the square of their number.
const MOST_LINES_COMPARED: usize = 10_000;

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

    /// Lines that were deleted and typed anew, as by a restore, count as the same. So do words, within one edit.
    fn push_change(&mut self, deleted: &mut Vec<Part>, added: &mut Vec<Part>) {
        let ([old, new], mut done) = ([deleted, added].map(Side::of), 0);
        for [gone, come] in differing_lines(&old.text, &new.text) {
            // A line that somebody wrote later is no rewording of a deleted one, however alike the two begin.
            let mut deeds = old.parts(gone.clone()).chain(new.parts(come.clone())).map(|(kind, _)| kind.deed());
            let first = deeds.next();
            let unit = if deeds.all(|deed| Some(deed) == first) { Unit::Words } else { Unit::Lines };
            let (head, tail) = common_ends(&old.text[gone.clone()], &new.text[come.clone()], unit);
            self.push(Kind::Same, &old.text[done..gone.start + head]);
            done = gone.end - tail;
            for (side, bytes) in [(&old, gone), (&new, come)] {
                side.parts(bytes.start + head..bytes.end - tail).for_each(|(kind, text)| self.push(kind, text));
            }
        }
        self.push(Kind::Same, &old.text[done..]);
    }

    fn push(&mut self, kind: Kind, text: &str) {
        let joins = |last: &mut Part| match (&mut last.kind, kind) {
            (Kind::Same, Kind::Same) => true,
            (Kind::Added(last), Kind::Added(next)) | (Kind::Deleted(last), Kind::Deleted(next)) => {
                let joins = (last.author, last.typist) == (next.author, next.typist)
                    && last.at_ms.abs_diff(next.at_ms) <= ONE_DEED_MS;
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
}

/// What one of the two texts has between two passages that both have.
struct Side {
    text: String,
    /// With the bytes of that to which each belongs.
    kinds: Vec<(Range<usize>, Kind)>,
}

impl Side {
    fn of(parts: &mut Vec<Part>) -> Side {
        let mut side = Side { text: String::new(), kinds: Vec::new() };
        for Part { kind, text } in parts.drain(..) {
            side.kinds.push((side.text.len()..side.text.len() + text.len(), kind));
            side.text += &text;
        }
        side
    }

    fn parts(&self, bytes: Range<usize>) -> impl Iterator<Item = (Kind, &str)> {
        let first = self.kinds.partition_point(|(part, _)| part.end <= bytes.start);
        let touched = self.kinds[first..].iter().take_while(move |(part, _)| part.start < bytes.end);
        touched.map(move |(part, kind)| (*kind, &self.text[part.start.max(bytes.start)..part.end.min(bytes.end)]))
    }
}

/// The stretches of each text that the other lacks. That is all of both, unless one is mostly a copy of the other's lines.
fn differing_lines(old: &str, new: &str) -> Vec<[Range<usize>; 2]> {
    let whole = vec![[0..old.len(), 0..new.len()]];
    if [old, new]
        .iter()
        .any(|text| !(2..=MOST_LINES_COMPARED).contains(&text.lines().take(MOST_LINES_COMPARED + 1).count()))
    {
        return whole;
    }
    let [old_starts, new_starts] = [old, new].map(|text| {
        Vec::from_iter([0].into_iter().chain(text.split_inclusive('\n').scan(0, |end, line| {
            *end += line.len();
            Some(*end)
        })))
    });
    let bytes = |starts: &[usize], lines: Range<u32>| starts[lines.start as usize]..starts[lines.end as usize];
    let diff = Diff::compute(Algorithm::Histogram, &InternedInput::new(old, new));
    let hunks = Vec::from_iter(diff.hunks().map(|it| [bytes(&old_starts, it.before), bytes(&new_starts, it.after)]));
    let shared = old.len() - hunks.iter().map(|[gone, _]| gone.len()).sum::<usize>();
    if 2 * shared >= old.len().min(new.len()) { hunks } else { whole }
}
