//! A leaf's runs at rest: rows of bits, with each column only as wide as this leaf needs.
//!
//! The header has the number of rows, each column's width, and each column's base. After a purge the columns for keys
//! and deletes have no width at all, and neither has the slot where one author wrote the whole leaf. Where old text and
//! newer take turns, the header also has the **gap** between their counters, which the rows leave out.

use super::run::{self, LIVE, LOWEST, Name, Run};
use crate::Error;
use crate::bytes::{Reader, put_varint};
use std::hint::select_unpredictable;

const COLUMNS: usize = 6;
const COUNTER: usize = 1;
const KEY: usize = 3;
const DELETE_SLOT: usize = 4;
/// Wide enough for any field, and narrow enough for one unaligned load.
const MAX_WIDTH: u8 = 56;

/// Slot, counter, length, key, and the delete's slot and counter. The last three are zero where there is none.
type Fields = [u64; COLUMNS];

#[inline]
fn row(run: &Run) -> Fields {
    let delete = select_unpredictable(run.is_live(), 0, run.deleted_by.wrapping_add(run::name(1, 1)));
    let [slot, delete_slot] = [run.name, delete].map(|name| run::slot(name) as u64);
    [slot, run::counter(run.name), run.len, run.key, delete_slot, run::counter(delete)]
}

/// So many counters, at which no run begins, follow the one that lies `after` the base.
#[derive(Clone, Copy, Default)]
struct Gap {
    after: u64,
    len: u64,
}

impl Gap {
    /// The one halfway between the lowest and the highest counter, if leaving it out saves more than it takes.
    fn among(runs: &[Run], lowest: u64, highest: u64) -> Gap {
        let (middle, mut below, mut above) = (lowest.midpoint(highest), lowest, highest);
        for counter in runs.iter().map(|run| run::counter(run.name)) {
            below = below.max(select_unpredictable(counter <= middle, counter, lowest));
            above = above.min(select_unpredictable(counter > middle, counter, highest));
        }
        let gap = Gap { after: below - lowest, len: (above - below).saturating_sub(1) };
        let saved_bits = (width(highest - lowest) - width(highest - lowest - gap.len)) * runs.len() as u64;
        if saved_bits > u64::BITS.into() { gap } else { Gap::default() }
    }

    /// What it takes off an offset from the base, or adds to one.
    #[inline]
    fn before(self, offset: u64) -> u64 {
        select_unpredictable(offset > self.after, self.len, 0)
    }
}

fn width(highest: u64) -> u64 {
    (u64::BITS - highest.leading_zeros()).into()
}

pub fn pack(runs: &[Run], out: &mut Vec<u8>) {
    if runs.iter().all(|run| run.key == LOWEST && run.is_live()) {
        pack_columns::<KEY>(runs, out);
    } else {
        pack_columns::<COLUMNS>(runs, out);
    }
}

/// Packs runs whose other columns are all zero.
fn pack_columns<const USED: usize>(runs: &[Run], out: &mut Vec<u8>) {
    // In the last three columns zero stays zero, and the base is just below the lowest other value.
    let (mut bases, mut highest) = ([u64::MAX; COLUMNS], [0; COLUMNS]);
    for row in runs.iter().map(row) {
        for column in 0..USED {
            bases[column] = bases[column].min(row[column].wrapping_sub((column >= KEY).into()));
            highest[column] = highest[column].max(row[column]);
        }
    }
    let bases: Fields = std::array::from_fn(|column| bases[column].min(highest[column]));
    // A leaf that is still being edited is packed too often to look for one.
    let gap = if USED == KEY { Gap::among(runs, bases[COUNTER], highest[COUNTER]) } else { Gap::default() };
    highest[COUNTER] -= gap.len;
    let widths: Fields = std::array::from_fn(|column| width(highest[column] - bases[column]));
    out.push(runs.len() as u8);
    out.extend(widths.map(|width| width as u8));
    bases.into_iter().chain([gap.after, gap.len]).for_each(|number| put_varint(out, number));

    let (start, len) = (out.len(), (widths.iter().sum::<u64>() as usize * runs.len()).div_ceil(8));
    out.resize(start + len + 8, 0);
    let (body, mut at, mut pending, mut bits) = (&mut out[start..], 0, 0, 0);
    for mut row in runs.iter().map(row) {
        row[COUNTER] -= gap.before(row[COUNTER] - bases[COUNTER]);
        for column in 0..USED {
            pending |= row[column].saturating_sub(bases[column]) << bits;
            bits += widths[column];
            // Flushing is needed only when the next field might not fit.
            if column + 1 == USED || bits + widths[column + 1] >= 64 {
                body[at..at + 8].copy_from_slice(&pending.to_le_bytes());
                (at, pending, bits) = (at + bits as usize / 8, pending >> (bits & !7), bits & 7);
            }
        }
    }
    out.truncate(start + len);
}

/// Packed runs whose header has been checked. With no runs, it may have no bytes.
#[derive(Clone, Default)]
pub struct PackedRuns(Box<[u8]>);

impl PackedRuns {
    pub fn new(runs: &[Run]) -> PackedRuns {
        let mut bytes = Vec::with_capacity(1000);
        pack(runs, &mut bytes);
        PackedRuns(bytes[..].into())
    }

    /// Whatever bytes this accepts can be unpacked, but the runs may be nonsense.
    pub fn read(reader: &mut Reader) -> Result<PackedRuns, Error> {
        let bytes = reader.0;
        let (rows, widths, ..) = read_header(reader)?;
        if widths.iter().any(|&width| width > MAX_WIDTH) {
            return Err(Error::Corrupt("a column is too wide"));
        }
        reader.take((widths.map(u64::from).iter().sum::<u64>() * u64::from(rows)).div_ceil(8))?;
        Ok(PackedRuns(bytes[..bytes.len() - reader.0.len()].into()))
    }

    pub fn bytes(&self) -> &[u8] {
        if self.0.is_empty() { &[0; 3 + 2 * COLUMNS] } else { &self.0 }
    }

    pub fn heap_bytes(&self) -> usize {
        self.0.len()
    }

    pub fn len(&self) -> usize {
        self.bytes()[0].into()
    }

    /// Whether it has no marker, and no key to lower.
    pub fn is_settled(&self) -> bool {
        self.bytes()[1 + KEY] == 0 && self.bytes()[1 + DELETE_SLOT] == 0
    }

    /// The name and length of each live run. It reads only one column of a marker.
    #[inline]
    pub fn live_runs(&self) -> impl Iterator<Item = (Name, u64)> + '_ {
        let (bytes, mut reader) = (self.bytes(), Reader(self.bytes()));
        let (rows, widths, bases, gap) = read_header(&mut reader).expect("checked when it was made");
        let offsets: [usize; COLUMNS + 1] =
            std::array::from_fn(|column| widths[..column].iter().copied().map(usize::from).sum());
        let first_bit = (bytes.len() - reader.0.len()) * 8;
        (0..usize::from(rows)).filter_map(move |row| {
            let field = |column: usize| {
                bits_from(bytes, first_bit + row * offsets[COLUMNS] + offsets[column]) & ((1 << widths[column]) - 1)
            };
            (field(DELETE_SLOT) == 0).then(|| {
                let counter = field(COUNTER).wrapping_add(gap.before(field(COUNTER))).wrapping_add(bases[COUNTER]);
                (run::name(field(0).wrapping_add(bases[0]) as usize, counter), field(2).wrapping_add(bases[2]))
            })
        })
    }

    #[inline]
    pub fn runs(&self) -> impl ExactSizeIterator<Item = Run> + '_ {
        let (bytes, mut reader) = (self.bytes(), Reader(self.bytes()));
        let (rows, widths, bases, gap) = read_header(&mut reader).expect("checked when it was made");
        let (masks, settled) = (widths.map(|width| (1u64 << width) - 1), self.is_settled());
        let mut bit = (bytes.len() - reader.0.len()) * 8;
        (0..rows).map(move |_| {
            let mut next = |column: usize| {
                let value = bits_from(bytes, bit) & masks[column];
                let value = if column == COUNTER { value.wrapping_add(gap.before(value)) } else { value };
                bit += usize::from(widths[column]);
                select_unpredictable(column >= KEY && value == 0, 0, value.wrapping_add(bases[column]))
            };
            let (name, len) = (run::name(next(0) as usize, next(1)), next(2));
            if settled {
                return Run { name, len, key: LOWEST, deleted_by: LIVE };
            }
            let (key, delete) = (next(3), run::name(next(4) as usize, next(5)));
            Run {
                name,
                len,
                key,
                deleted_by: select_unpredictable(delete == 0, LIVE, delete.wrapping_sub(run::name(1, 1))),
            }
        })
    }
}

/// At least [`MAX_WIDTH`] of them, as far as there are any.
#[inline]
fn bits_from(bytes: &[u8], bit: usize) -> u64 {
    let at = (bit / 8).min(bytes.len().checked_sub(8).expect("a header is longer"));
    u64::from_le_bytes(bytes[at..at + 8].try_into().expect("eight bytes")).wrapping_shr((bit - at * 8) as u32)
}

#[inline]
fn read_header(reader: &mut Reader) -> Result<(u8, [u8; COLUMNS], Fields, Gap), Error> {
    let (rows, widths, mut bases) = (reader.byte()?, reader.array()?, [0; COLUMNS]);
    for base in &mut bases {
        *base = reader.varint()?;
    }
    Ok((rows, widths, bases, Gap { after: reader.varint()?, len: reader.varint()? }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    #[test]
    fn runs_come_back_as_they_were_wherever_their_counters_lie() {
        let rng = &mut SmallRng::seed_from_u64(1);
        let below_a_power = |rng: &mut SmallRng, most: u32| rng.random::<u64>() >> rng.random_range(64 - most..64);
        for _ in 0..50_000 {
            let clusters = Vec::from_iter((0..rng.random_range(1..5)).map(|_| below_a_power(rng, run::COUNTER_BITS)));
            let spread = rng.random_range(1..run::COUNTER_BITS);
            let runs = Vec::from_iter((0..rng.random_range(0..80)).map(|_| {
                let counter = clusters[rng.random_range(0..clusters.len())] + below_a_power(rng, spread);
                let name = run::name(rng.random_range(0..3), counter.min(run::COUNTER_LIMIT - 1));
                Run { name, len: 1 + below_a_power(rng, 10), key: LOWEST, deleted_by: LIVE }
            }));
            let read = PackedRuns::read(&mut Reader(PackedRuns::new(&runs).bytes())).unwrap();
            assert_eq!(Vec::from_iter(read.runs()), runs);
        }
    }
}
