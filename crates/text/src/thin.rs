//! A copy without most of its markers, for showing the text before the rest has arrived.

use crate::outline::Outline;
use crate::pieces::Piece;
use crate::sequence::run::Run;
use crate::{Document, Id, StreamId, Version};
use smallvec::smallvec;

/// Stands in for the deletes that a thin document does not remember. No version has it, so it is never stable.
pub const NOBODY: Id = Id { stream: StreamId(u64::MAX), counter: 0 };
/// The delete of a marker that stands for a whole gap. It lends its key to the scan, and otherwise counts as missing.
pub const GAP: Id = Id { counter: 1, ..NOBODY };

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
        let mut outline = Outline { thin: true, ..self.outline() };
        let rank = |piece: &Piece| (piece.key, piece.span.start.stream);
        let mut lowest: Option<Piece> = None;
        for mut rest in std::mem::take(&mut outline.pieces).drain() {
            while rest.span.len > 0 {
                let (mut piece, old) = rest.take_alike(since);
                let deleted_in = |version: &Version| piece.deletes.iter().any(|&delete| version.contains(delete));
                let dropped = (!old && deleted_in(recent)) || piece.deletes.contains(&GAP);
                piece.deletes.retain(|delete| since.contains(*delete));
                if piece.is_live() && !rest.is_live() {
                    piece.deletes = smallvec![NOBODY];
                }
                let below = lowest.take().filter(|lowest| rank(lowest) < rank(&piece));
                if dropped {
                    lowest = below.or_else(|| Some(Piece { deletes: smallvec![GAP], ..piece.take(1) }));
                } else {
                    below.into_iter().chain([piece]).for_each(|piece| outline.pieces.push(piece));
                }
            }
        }
        outline.frontier.pop_if(|last| last.stream == GAP.stream);
        outline.frontier.push(GAP.plus(1));
        outline.into_document().expect("a document's own outline is sound")
    }

    /// Whether it came from [`Document::thinned`].
    pub fn is_thin(&self) -> bool {
        self.thin
    }

    #[inline]
    pub(crate) fn is_gap(&self, run: &Run) -> bool {
        self.thin && !run.is_live() && self.sequence.streams.id(run.deleted_by) == GAP
    }
}
