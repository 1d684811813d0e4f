//! Seals that are broken from the start, and so carry every side's wording themselves.
//!
//! One comes of a late edit whose client found the passage changed. Another comes of typing a conflict's text anew, as an
//! import does with a whole line: the old seals would lose their characters, and the wrong number would stay.

use super::changed::{Changed, Stretch};
use super::conflicts;
use super::passage::Origins;
use super::published::{self, Editor, Published, look_at};
use super::seal::{Demand, Seal};
use super::text::{Text, common_words};
use crate::api::{self, Rejection, Side};
use crate::change::{DocId, Index};
use crate::identity::PeerId;
use driftline_text::{Document, Id, Span, last_ids};
use std::collections::BTreeSet;
use std::ops::Range;

const LONGEST_WORDING_BYTES: usize = 64 << 10;
const MOST_SIDES_CARRIED: usize = 6;

fn dispute(text: Text, range: Range<usize>, mut sides: Vec<Side>, edit: Id, seen: Index) -> Seal {
    for side in sides.iter_mut().filter(|side| side.text.len() > LONGEST_WORDING_BYTES) {
        side.text.replace_range(side.text.floor_char_boundary(LONGEST_WORDING_BYTES).., "…");
        side.is_partial = true;
    }
    Seal::new(text, range, &Origins::default(), Demand::Disputed(sides), edit, seen)
}

/// Holds a passage of a late edit, which was saved under `ids`, against the text. Returns where it stands as it was meant.
pub fn check(text: Text, passage: &api::Passage, ids: Span, seen: Index) -> Option<Result<Range<usize>, Seal>> {
    let start = passage.after.map_or(Some(0), |after| Some(text.position(after)? + 1))?;
    let end = passage.before.map_or(Some(text.len()), |before| text.position(before)).filter(|&end| start <= end)?;
    if passage.rival.is_none() && text.slice(start..end) == passage.text {
        return Some(Ok(start..end));
    }
    let side = |stream: Option<_>, text: &str| Side {
        author: stream.map(PeerId::author_of),
        text: text.into(),
        is_partial: false,
    };
    let rival = passage.rival.as_ref().map(|rival| {
        // Theirs is the first character that differs from what was there, unless they only deleted.
        let same = rival.chars().zip(passage.was.chars()).take_while(|(a, b)| a == b).count();
        let has_added = !passage.was.ends_with(&String::from_iter(rival.chars().skip(same)));
        let all = text.ids(start..end).into_iter().flat_map(|run| (0..run.len).map(move |n| run.start.plus(n)));
        let older = all.filter(|id| !(ids.start..ids.end()).contains(id));
        side(older.take(same + 1).last().filter(|_| has_added).map(|id| id.stream), rival)
    });
    let sides = [side(Some(ids.start.stream), &passage.text)].into_iter().chain(rival).collect();
    Some(Err(dispute(text, start..end, sides, ids.start.plus(ids.len - 1), seen)))
}

/// Gives the conflicts of `doc` to its `successor`, which has just been given the text of its `remains`.
pub fn carry_over(editor: &mut Editor, doc: DocId, remains: &Document, successor: DocId) -> Result<(), Rejection> {
    let Editor { env, documents, .. } = editor;
    let published = Published::read(env, documents, doc);
    let is_shown = |seal: &&Seal| last_ids(remains).any(|last| last.stream == seal.edit.stream && last >= seal.edit);
    let seals = Vec::from_iter(published.seals.iter().map(|(_, seal)| seal).filter(is_shown));
    let old = Text::new(remains, &documents.renumberings);
    let all =
        Vec::from_iter(conflicts::find(old, &seals).into_iter().map(|clash| (clash.sides(old, &seals), clash.extent)));
    let seen = documents.shown(successor).index;
    let disputes = look_at(env, documents, successor, |text| {
        let edit = last_ids(text.document).next();
        Vec::from_iter(
            all.into_iter().filter_map(|(sides, extent)| Some(dispute(text, extent, sides, edit?, seen).brief())),
        )
    })?;
    published::rewrite(editor, successor, Default::default(), &disputes)
}

/// A conflict that an edit is about to touch.
pub struct Touched {
    seals: Vec<usize>,
    sides: Vec<Side>,
    /// Its text, and what the edit replaces on each side of that.
    words: [String; 3],
    /// Where all that will stand.
    new: Range<usize>,
    /// The edit puts more than a keystroke in the place of some of it.
    is_typed_anew: bool,
    /// It does so with one or more whole lines.
    is_whole_line: bool,
}

impl Touched {
    /// Those that `matter`, of the conflicts that the seals at the places `among` make.
    pub fn all(
        text: Text,
        seals: &[&Seal],
        among: &[usize],
        changed: &Changed,
        matter: impl Fn(&Range<usize>) -> bool,
    ) -> Vec<Touched> {
        let seals = &Vec::from_iter(among.iter().map(|&at| seals[at]));
        let touched = conflicts::find(text, seals).into_iter().filter(|it| matter(&it.extent));
        let describe = |clash: conflicts::Clash| {
            let (Range { start, end }, Stretch { old, new }) =
                (clash.extent.clone(), changed.around(clash.extent.clone()));
            let replaces =
                |it: &Stretch| it.new.len() > 1 && !it.old.is_empty() && it.old.start < end && start < it.old.end;
            Touched {
                sides: clash.sides(text, seals),
                words: [old.start..start, start..end, end..old.end].map(|range| text.slice(range)),
                new,
                is_typed_anew: changed.touching(&clash.extent).iter().any(replaces),
                is_whole_line: changed
                    .touching(&clash.extent)
                    .iter()
                    .any(|it| replaces(it) && text.is_whole_lines(it.old.clone())),
                seals: clash.seals.iter().map(|&at| among[at]).collect(),
            }
        };
        touched.map(describe).collect()
    }

    /// The seals that go, if any do, and the one that takes their place. None does if the edit has chosen a side.
    pub fn after(self, text: Text, edit: Id, seen: Index) -> Option<(Vec<usize>, Option<Seal>)> {
        let Touched { seals, mut sides, words: [before, merged, after], new, is_typed_anew, is_whole_line } = self;
        let now = text.slice(new.clone());
        let middle = now.strip_prefix(&before).and_then(|rest| rest.strip_suffix(&after));
        if middle.is_some_and(|middle| middle != merged && sides.iter().any(|side| side.text == middle)) {
            return Some((seals, None));
        }
        // Text that has nothing of the old is its author's own.
        let old = [&*before, &merged, &after].concat();
        let shares_a_word =
            || !BTreeSet::from_iter(old.split_whitespace()).is_disjoint(&now.split_whitespace().collect());
        if !is_typed_anew || !(!merged.is_empty() && now.contains(&merged) || is_whole_line && shares_a_word()) {
            return None;
        }
        sides.truncate(MOST_SIDES_CARRIED);
        let same = now.match_indices(&merged).map(|(at, _)| at).filter(|_| !merged.is_empty());
        let bytes = match same.min_by_key(|at| at.abs_diff(before.len())) {
            Some(at) => at..at + merged.len(),
            None => {
                let (head, tail) = common_words(&old, &now);
                let (head, tail) = (head.min(before.len()), tail.min(after.len()));
                for side in &mut sides {
                    side.text = [&before[head..], &side.text, &after[..after.len() - tail]].concat();
                }
                head..now.len() - tail
            }
        };
        let [start, end] = [bytes.start, bytes.end].map(|at| new.start + now[..at].chars().count());
        Some((seals, Some(dispute(text, start..end, sides, edit, seen))))
    }
}
