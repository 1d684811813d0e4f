//! A **thin** copy of a document lacks most of its markers. It crosses a link much sooner than the whole, and so can
//! show the text while the rest is on its way.

use crate::document::{FORGOTTEN, GAP};
use crate::dropped::Dropped;
use crate::outline::Outline;
use crate::pieces::{Piece, Pieces};
use crate::{Document, Edit, Id, Span, Version};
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
}

impl Document {
    /// A thin copy, without the markers that the deletes in `past` have made.
    pub fn without_markers(self, past: &Version) -> Document {
        let is_recent = |piece: &Piece| !piece.deletes.iter().any(|&delete| past.contains(delete));
        let mut outline = self.into_outline().thinned(&Version::default(), is_recent);
        outline.frontier.pop_if(|last| last.stream == GAP.stream);
        outline.frontier.push(GAP.plus(1));
        outline.into_document().expect("a document's own outline is sound")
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
        let outline = Outline { floor, purged, dropped: Dropped::default(), thin: true, ..outline };
        outline.into_document().expect("a document's own outline is sound")
    }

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
        let (streams, extra_targets) = (&self.sequence.streams, self.extra_targets());
        let rank = |piece: &Piece| (piece.key, piece.span.start.stream);
        let is_past = |delete: Id| delete.stream == FORGOTTEN.stream || recent.contains(delete);
        let (mut pieces, mut lowest) = (Pieces::default(), None::<Piece>);
        let mut place = |mut piece: Piece, dropped: bool| {
            if !dropped {
                let below = lowest.take().filter(|lowest| rank(lowest) < rank(&piece));
                below.into_iter().chain([piece]).for_each(|piece| pieces.push(piece));
            } else if lowest.as_ref().is_none_or(|lowest| rank(lowest) >= rank(&piece)) {
                lowest = Some(Piece { deletes: smallvec![GAP], ..piece.take(1) });
            }
        };
        self.sequence.for_each_run(|run| {
            let span = Span { start: streams.id(run.name), len: run.len };
            // A short cut for the commonest case by far: a marker that is dropped whole.
            if !run.is_live() && is_past(streams.id(run.deleted_by)) && !since.touches(span) {
                return place(Piece { span, key: run.key, deletes: SmallVec::new() }, true);
            }
            self.for_each_piece_of(run, &extra_targets, |mut rest| {
                while rest.span.len > 0 {
                    let (mut piece, old) = rest.take_alike(since);
                    let dropped = (!old && piece.deletes.iter().copied().any(is_past)) || piece.deletes.contains(&GAP);
                    piece.deletes.retain(|delete| since.contains(*delete));
                    if piece.is_live() && !rest.is_live() {
                        piece.deletes = smallvec![FORGOTTEN];
                    }
                    place(piece, dropped);
                }
            });
        });
        let mut outline = Outline { thin: true, ..self.outline_of(pieces) };
        outline.frontier.pop_if(|last| last.stream == GAP.stream);
        outline.frontier.push(GAP.plus(1));
        outline.into_document().expect("a document's own outline is sound")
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
            Edit::Delete { targets, .. } => targets.iter().all(|&target| self.check_target(target).is_ok()),
        }
    }

    /// A thin copy as an ordinary document, for when the whole one is lost. The markers whose deletes it forgot go, as
    /// in a purge, so no later edit may name them.
    pub fn into_whole(mut self) -> Document {
        self.purge(&Version::from_iter([FORGOTTEN.into(), GAP.into()]));
        let (purged, dropped) = (self.purged + self.dropped.fingerprint, Dropped::default());
        let outline = Outline { thin: false, purged, dropped, ..self.into_outline() };
        outline.into_document().expect("a document's own outline is sound")
    }
}
