//! Taking markers out of a [`Segment`](crate::Segment), and what it still knows of them.

use crate::bytes::{Reader, put_varint};
use crate::document::GAP;
use crate::fingerprint::Fingerprint;
use crate::outline::Outline;
use crate::pieces::Piece;
use crate::{Error, Span, Version};
use smallvec::smallvec;

/// Bytes may claim any number. The count stops here, so that sums of it cannot overflow.
const MOST_DROPPED: u64 = 1 << 40;

/// The markers that thinning has taken out.
#[derive(Clone, Copy, Default)]
pub struct Dropped {
    pub count: u64,
    pub fingerprint: Fingerprint,
}

impl Dropped {
    pub fn and(self, other: Dropped) -> Dropped {
        Dropped {
            count: self.count.saturating_add(other.count).min(MOST_DROPPED),
            fingerprint: self.fingerprint + other.fingerprint,
        }
    }

    pub fn write(self, out: &mut Vec<u8>) {
        [self.count, self.fingerprint.0.into()].into_iter().for_each(|number| put_varint(out, number));
    }

    pub fn read(reader: &mut Reader) -> Result<Dropped, Error> {
        Ok(Dropped { count: reader.varint()?.min(MOST_DROPPED), fingerprint: Fingerprint(reader.varint()? as u32) })
    }
}

impl Outline {
    /// Drops the markers that are not in `keep`, unless the piece `stays`.
    ///
    /// Of each gap it keeps the marker with the lowest key, and only if that could stop a scan which its right neighbour
    /// would not. So an insert whose anchor is kept lands exactly where it would among all the markers. That marker has
    /// two deletes: a true one, and then [`GAP`].
    pub(crate) fn drop_markers(&mut self, keep: &Version, stays: impl Fn(&Piece) -> bool) -> Dropped {
        let (mut lowest, mut dropped) = (None::<Piece>, Dropped::default());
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
                    let gap = Piece { deletes: smallvec![piece.deletes[0], GAP], ..piece.take(1) };
                    lowest.replace(gap).into_iter().for_each(|gap| drop(gap.span));
                }
                drop(piece.span);
            }
        }
        lowest.into_iter().for_each(|gap| drop(gap.span));
        dropped
    }
}
