//! The layout as bytes, nearly as it is in memory. Reading it back unpacks no leaf and sorts nothing.

use super::leaf::Leaf;
use super::tree::Summary;
use super::{Sequence, Streams};
use crate::Error;
use crate::bytes::{Reader, TRUNCATED, put_varint};

impl Sequence {
    pub fn write_image(&self, out: &mut Vec<u8>) {
        let order: Vec<usize> = self.order().collect();
        self.streams.write(&self.numbers(&order), out);
        put_varint(out, order.len() as u64);
        for leaf in order {
            let Summary { live, astral, lowest } = self.tree.summary(leaf);
            [live.into(), astral.into(), lowest].into_iter().for_each(|number| put_varint(out, number));
            self.leaves[leaf].write(out);
        }
    }

    /// Unless the image is known to be genuine, the result is good for nothing but [`Sequence::rebuild`].
    pub fn read_image(reader: &mut Reader) -> Result<Sequence, Error> {
        let (streams, count) = (Streams::read(reader)?, reader.count(usize::MAX)?);
        let (mut leaves, mut summaries) = (Vec::with_capacity(count), Vec::with_capacity(count));
        for _ in 0..count {
            let (live, astral, lowest) = (reader.varint()? as u32, reader.varint()? as u32, reader.varint()?);
            summaries.push(Summary { live, astral, lowest });
            leaves.push(Leaf::read(reader)?);
        }
        if count == 0 { Err(TRUNCATED) } else { Ok(Sequence::assemble(streams, leaves, summaries)) }
    }

    /// For each leaf, where it comes in `order`.
    pub(super) fn numbers(&self, order: &[usize]) -> Vec<u32> {
        let mut numbers = vec![0; self.leaves.len()];
        order.iter().zip(0..).for_each(|(&leaf, number)| numbers[leaf] = number);
        numbers
    }
}
