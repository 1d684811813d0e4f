//! A **thin** copy of a document lacks most of its markers, and so takes little more than its text, however long it is
//! since the last purge. Views, previews and the summaries of [segments](crate::Segment) are all thin in this one way.

use crate::document::{FORGOTTEN, GAP};
use crate::dropped::Dropped;
use crate::outline::Outline;
use crate::pieces::Piece;
use crate::{Document, Id, Span, Version};
use smallvec::{SmallVec, smallvec};

impl Outline {
    /// Drops the markers that are not in `keep` and that do not have to `stay`.
    ///
    /// Of each gap it keeps just the lowest key, and only if that could stop a scan which its right neighbour would not.
    /// So an insert whose anchor it has lands exactly where it would among all the markers.
    pub(crate) fn thinned(mut self, keep: &Version, stays: impl Fn(&Piece) -> bool) -> Outline {
        let mut lowest = None::<Piece>;
        let mut dropped = Dropped::default();
        let mut drop = |span: Span| dropped = dropped.and(Dropped { count: span.len, fingerprint: span.into() });
        for mut rest in std::mem::take(&mut self.pieces).drain() {
            let stays = rest.is_live() || stays(&rest);
            while rest.span.len > 0 {
                let (mut piece, is_kept) = if stays { (rest.take(rest.span.len), true) } else { rest.take_alike(keep) };
                if is_kept && !piece.is_gap() {
                    match lowest.take() {
                        Some(gap) if gap.rank() < piece.rank() => self.pieces.push(gap),
                        gap => gap.into_iter().for_each(|gap| drop(gap.span)),
                    }
                    self.pieces.push(piece);
                    continue;
                }
                self.thin = true;
                if lowest.as_ref().is_none_or(|lowest| piece.rank() < lowest.rank()) {
                    let gap = Piece { deletes: smallvec![GAP], ..piece.take(1) };
                    lowest.replace(gap).into_iter().for_each(|gap| drop(gap.span));
                }
                drop(piece.span);
            }
        }
        lowest.into_iter().for_each(|gap| drop(gap.span));
        Outline { dropped: self.dropped.and(dropped), ..self }
    }

    fn into_thin_document(mut self) -> Document {
        self.frontier.pop_if(|last| last.stream == GAP.stream);
        self.frontier.push(GAP.plus(1));
        Outline { thin: true, ..self }.into_document().expect("a document's own outline is sound")
    }
}

impl Document {
    /// Drops the markers of each delete that `is_past`, except those in `keep`.
    ///
    /// An insert whose anchor it still has lands exactly where it would in the whole document. Any other insert is an
    /// [`UnknownAnchor`](crate::Error::UnknownAnchor), and a delete skips the targets that are missing. It can be read,
    /// edited and saved, and stays thin.
    pub fn thinned(self, keep: &Version, is_past: impl Fn(Id) -> bool) -> Document {
        let is_past = |delete: &Id| delete.stream == FORGOTTEN.stream || is_past(*delete);
        let outline = self.into_outline().thinned(keep, |piece| !piece.deletes.iter().any(is_past));
        outline.into_thin_document()
    }

    /// Forgets which edits made its markers, but for those that are `known`, so that its delta is shorter. It is thin
    /// afterwards, and never purges those markers.
    pub fn forgetting_deletes(self, known: &Version) -> Document {
        let mut outline = self.into_outline();
        for mut piece in std::mem::take(&mut outline.pieces).drain() {
            if !piece.is_live() && !piece.is_gap() {
                piece.deletes.retain(|delete| known.contains(*delete));
                piece.deletes.extend(piece.deletes.is_empty().then_some(FORGOTTEN));
            }
            outline.pieces.push(piece);
        }
        outline.into_thin_document()
    }

    /// For a document whose edits are all stable: drops its markers for good, except those in `keep`.
    ///
    /// Unlike a purge it lowers no key, so segments of edits that were made before those were stable still apply, if
    /// `keep` has their anchors. It stays thin until [`Document::into_whole`].
    pub fn settled(self, keep: &Version) -> Document {
        let mut outline = self.into_outline().thinned(keep, |_| false);
        // It forgets the streams that have nothing left, as a purge does.
        let passed = std::mem::take(&mut outline.frontier);
        let mut outline = outline.with_least_frontier();
        for next in &mut outline.frontier {
            *next = passed.binary_search_by_key(&next.stream, |it| it.stream).map_or(*next, |at| passed[at].max(*next));
        }
        let (floor, purged) = (outline.clock, outline.purged + outline.dropped.fingerprint);
        Outline { floor, purged, dropped: Dropped::default(), ..outline }.into_thin_document()
    }

    /// How many of its markers are not of these `characters`.
    pub fn markers_outside(&self, characters: &Version) -> u64 {
        let mut count = 0;
        self.sequence.for_each_run(|run| {
            let span = Span { start: self.sequence.streams.id(run.name), len: run.len - run.live() as u64 };
            let mut rest = Piece { span, key: run.key, deletes: SmallVec::new() };
            while rest.span.len > 0 {
                let (piece, is_inside) = rest.take_alike(characters);
                count += if is_inside { 0 } else { piece.span.len };
            }
        });
        count
    }

    /// A thin copy as an ordinary document. What is left of the markers that it lacks goes, as in a purge, and so do those
    /// whose deletes it forgot. No later edit may name them, or be older than they are.
    pub fn into_whole(mut self) -> Document {
        self.purge(&Version::from_iter([FORGOTTEN.into(), GAP.into()]));
        let (purged, dropped) = (self.purged + self.dropped.fingerprint, Dropped::default());
        let outline = Outline { thin: false, purged, dropped, ..self.into_outline() };
        outline.into_document().expect("a document's own outline is sound")
    }
}
