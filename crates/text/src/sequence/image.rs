//! The layout as bytes, nearly as it is in memory. Reading it back unpacks no leaf and sorts nothing.

use super::leaf::Leaf;
use super::tree::Summary;
use super::{Sequence, Streams};
use crate::Error;
use crate::bytes::{Reader, Spool, put_varint};
use crate::work::Step;

const DISORDERED: Error = Error::Corrupt("the leaves are out of order");
/// More than any leaf takes.
const LEAF_ROOM_BYTES: usize = 8 << 10;

impl Sequence {
    /// Leaves keep their numbers, so that the indexes can be copied as they are.
    pub fn write_image(&self, out: &mut Vec<u8>) {
        self.write_head(out);
        self.leaves.iter().for_each(|leaf| leaf.write(out));
    }

    /// The same bytes, with each leaf freed as it is written, and `out` never much larger than what it holds.
    pub fn drain_image(mut self, out: &mut Vec<u8>) {
        self.write_head(out);
        out.shrink_to_fit();
        self.streams = Streams::default();
        for leaf in self.leaves {
            if out.capacity() - out.len() < LEAF_ROOM_BYTES {
                out.reserve_exact(LEAF_ROOM_BYTES + out.len() / 8);
            }
            leaf.write(out);
        }
    }

    fn write_head(&self, out: &mut Vec<u8>) {
        Step::Leaf.charge(self.leaves.len());
        self.streams.write(out);
        put_varint(out, self.leaves.len() as u64);
        for leaf in self.tree.leaves() {
            let Summary { live, astral, lowest } = self.tree.summary(leaf);
            [leaf as u64, live.into(), astral.into(), lowest].into_iter().for_each(|number| put_varint(out, number));
        }
    }

    /// Unless the image is known to be genuine, the result is good for nothing but [`Sequence::rebuild`].
    pub fn read_image(spool: &mut Spool) -> Result<Sequence, Error> {
        let (streams, order) = spool.read(|reader| Ok((Streams::read(reader)?, read_order(reader)?)))?;
        Step::Leaf.charge(order.len());
        let mut leaves = Vec::with_capacity(order.len());
        for _ in 0..order.len() {
            leaves.push(spool.read(Leaf::read)?);
        }
        Ok(Sequence::assemble(streams, leaves, order))
    }
}

fn read_order(reader: &mut Reader) -> Result<Vec<(u32, Summary)>, Error> {
    let count = reader.count(usize::MAX)?;
    let (mut order, mut placed) = (Vec::with_capacity(count), vec![false; count]);
    for _ in 0..count {
        let leaf = reader.varint()? as usize;
        let (live, astral, lowest) = (reader.varint()? as u32, reader.varint()? as u32, reader.varint()?);
        *placed.get_mut(leaf).filter(|placed| !**placed).ok_or(DISORDERED)? = true;
        order.push((leaf as u32, Summary { live, astral, lowest }));
    }
    if matches!(order.first(), Some((0, _))) { Ok(order) } else { Err(DISORDERED) }
}
