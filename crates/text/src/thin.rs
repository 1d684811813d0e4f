//! A **thin** copy of a document lacks most of its markers. It crosses a link much sooner than the whole, and so can
//! show the text while the rest is on its way.

use crate::document::{FORGOTTEN, GAP};
use crate::outline::{Outline, extra_targets, for_each_piece_of};
use crate::pieces::{Piece, Pieces};
use crate::remote::has_all_of;
use crate::{Document, Edit, Id, Span, Version};
use smallvec::{SmallVec, smallvec};
use std::collections::BTreeMap;

impl Document {
    /// A thin copy, whose delta from `since` costs little more than the new visible text.
    ///
    /// It drops the markers that were inserted after `since` and deleted within `recent`. Of each gap it keeps just the
    /// lowest key, and only if that could stop a scan which its right neighbour would not. So an
    /// insert whose anchor it has lands exactly where it would in the whole document. Any other insert is an
    /// [`UnknownAnchor`](crate::Error::UnknownAnchor), and a delete skips the targets that are missing.
    ///
    /// It can be read, edited and saved, and stays thin. It forgets which edits after `since` deleted its markers, so
    /// it never purges those, and cannot stand in for a base.
    pub fn thinned(&self, since: &Version, recent: &Version) -> Document {
        let (streams, extra_targets) = (&self.sequence.streams, extra_targets(&self.extra_deletes));
        let is_past = |delete: Id| delete.stream == FORGOTTEN.stream || recent.contains(delete);
        let (mut pieces, mut lowest) = (Pieces::default(), None::<Piece>);
        let mut place = |mut piece: Piece, dropped: bool| {
            if !dropped {
                let below = lowest.take().filter(|lowest| lowest.rank() < piece.rank());
                below.into_iter().chain([piece]).for_each(|piece| pieces.push(piece));
            } else if lowest.as_ref().is_none_or(|lowest| lowest.rank() >= piece.rank()) {
                lowest = Some(Piece { deletes: smallvec![GAP], ..piece.take(1) });
            }
        };
        self.sequence.for_each_run(|run| {
            let span = Span { start: streams.id(run.name), len: run.len };
            // A short cut for the commonest case by far: a marker that is dropped whole.
            if !run.is_live() && is_past(streams.id(run.deleted_by)) && !since.touches(span) {
                return place(Piece { span, key: run.key, deletes: SmallVec::new() }, true);
            }
            for_each_piece_of(streams, run, &extra_targets, |mut rest| {
                while rest.span.len > 0 {
                    let (mut piece, old) = rest.take_alike(since);
                    let dropped = (!old && piece.deletes.iter().copied().any(is_past)) || piece.is_gap();
                    piece.deletes.retain(|delete| since.contains(*delete));
                    if piece.is_live() && !rest.is_live() {
                        piece.deletes = smallvec![FORGOTTEN];
                    }
                    place(piece, dropped);
                }
            });
        });
        thin_outline(self, pieces).into_document().expect("a document's own outline is sound")
    }

    /// Of the markers whose deletes lie beyond `since`: those that are in `seen`, and how many others there are.
    pub fn markers_after(&self, since: &Version, seen: &Version) -> (Version, u64) {
        let (streams, mut inside, mut others) = (&self.sequence.streams, Vec::new(), 0);
        self.sequence.for_each_run(|run| {
            if run.is_live() || since.contains(streams.id(run.deleted_by)) {
                return;
            }
            let span = Span { start: streams.id(run.name), len: run.len };
            let mut rest = Piece { span, key: run.key, deletes: SmallVec::new() };
            while rest.span.len > 0 {
                match rest.take_alike(seen) {
                    (piece, true) => inside.push(piece.span),
                    (piece, false) => others += piece.span.len,
                }
            }
        });
        (inside.into(), others)
    }

    /// Whether it has all that `edit` names. If so, a thin document does with it just what the whole one would.
    pub fn has_names_of(&mut self, edit: &Edit) -> bool {
        match edit {
            Edit::Insert { anchor, .. } => anchor.is_none_or(|anchor| self.position_of(anchor).is_some()),
            Edit::Delete { targets, .. } => targets.iter().all(|&target| has_all_of(self, target)),
        }
    }

    /// A thin copy as an ordinary document, for when the whole one is lost. The markers whose deletes it forgot go, as
    /// in a purge, so no later edit may name them.
    pub fn into_whole(mut self) -> Document {
        self.purge(&Version::from_iter([FORGOTTEN.into(), GAP.into()]));
        Outline { thin: false, ..self.outline() }.into_document().expect("a document's own outline is sound")
    }
}

/// All that an edit to it may name, live or deleted. A marker that only stands for a gap is not among them.
pub fn characters_in(document: &Document) -> Version {
    let (streams, mut spans) = (&document.sequence.streams, Vec::new());
    document.sequence.for_each_run(|run| {
        spans.extend((!document.is_gap(run)).then(|| Span { start: streams.id(run.name), len: run.len }));
    });
    spans.into()
}

/// `thin`, which holds the edits of `cut`, with the markers among `wanted` that it lacks and `other` has.
///
/// All that `other` has between the same two neighbours comes with each, so an insert at one lands where it would in the whole
/// document. One is left out if `thin` has something there that `other` lacks, since nothing says which of the two comes first.
/// None if `thin` has forgotten the stream of one.
pub fn with_markers_of(thin: &Document, other: &Document, wanted: &Version, cut: &Version) -> Option<Document> {
    let ids_of =
        |pieces: &Pieces| Version::from(Vec::from_iter(pieces.iter().filter(|it| !it.is_gap()).map(|it| it.span)));
    let (ours, theirs) = (thin.outline().pieces, other.outline().pieces);
    let (our_ids, their_ids) = (ids_of(&ours), ids_of(&theirs));
    let shared = our_ids.intersection(&their_ids);

    // What `other` alone has, by the shared character that it stands before.
    let (mut stretches, mut stretch) = (BTreeMap::new(), Vec::<Piece>::new());
    let mut end_stretch = |before: Option<Id>, stretch: Vec<Piece>| {
        if stretch.iter().any(|piece| !piece.is_gap() && wanted.touches(piece.span)) {
            stretches.insert(before, stretch);
        }
    };
    for (mut part, is_ours) in theirs.drain().flat_map(|piece| parts(piece, &our_ids)) {
        if is_ours && !part.is_gap() {
            end_stretch(Some(part.span.start), std::mem::take(&mut stretch));
        } else if !is_ours {
            part.deletes = smallvec![if part.is_gap() { GAP } else { FORGOTTEN }];
            stretch.extend(parts(part, cut).filter_map(|(piece, is_in_cut)| is_in_cut.then_some(piece)));
        }
    }
    end_stretch(None, stretch);

    let cuts_at = Version::from_iter(stretches.keys().flatten().map(|&id| Span::from(id)));
    let (mut pieces, mut between) = (Pieces::default(), Vec::<Piece>::new());
    let mut place = |next: Option<Piece>, between: Vec<Piece>| {
        let stretch = stretches.remove(&next.as_ref().map(|piece| piece.span.start));
        let stretch = stretch.filter(|_| between.iter().all(Piece::is_gap));
        stretch.unwrap_or(between).into_iter().chain(next).for_each(|piece| pieces.push(piece));
    };
    for (part, is_shared) in ours.drain().flat_map(|piece| parts(piece, &shared)) {
        if is_shared {
            for (mut piece, is_after_a_stretch) in parts(part, &cuts_at) {
                while piece.span.len > 0 {
                    let len = if is_after_a_stretch { 1 } else { piece.span.len };
                    place(Some(piece.take(len)), std::mem::take(&mut between));
                }
            }
        } else {
            between.push(part);
        }
    }
    place(None, between);
    thin_outline(thin, pieces).into_document().ok()
}

fn thin_outline(document: &Document, pieces: Pieces) -> Outline {
    let mut outline = Outline { thin: true, ..Outline::of(document, pieces) };
    outline.frontier.pop_if(|last| last.stream == GAP.stream);
    outline.frontier.push(GAP.plus(1));
    outline
}

/// Its stretches, each with whether it is inside `version`.
fn parts(mut piece: Piece, version: &Version) -> impl Iterator<Item = (Piece, bool)> {
    std::iter::from_fn(move || (piece.span.len > 0).then(|| piece.take_alike(version)))
}
