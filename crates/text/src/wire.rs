//! One edit as bytes that stand alone. Links between peers do better, by coding each edit against those before it.

use crate::bytes::{Reader, put_text, put_varint, unzigzag, zigzag};
use crate::{Edit, Error, Id, Span, StreamId};

const INSERT_AT_START: u8 = 0;
const INSERT: u8 = 1;
const DELETE: u8 = 2;

impl Edit {
    /// Appends the edit to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.push(match self {
            Edit::Insert { anchor: None, .. } => INSERT_AT_START,
            Edit::Insert { .. } => INSERT,
            Edit::Delete { .. } => DELETE,
        });
        put_id(out, self.id());
        match self {
            Edit::Insert { id, anchor, clock, text } => {
                if let Some(anchor) = anchor {
                    put_nearby(out, *anchor, *id);
                }
                put_varint(out, *clock);
                put_text(out, text);
            }
            Edit::Delete { id, targets } => {
                put_varint(out, targets.len() as u64);
                let mut previous = *id;
                for target in targets {
                    put_nearby(out, target.start, previous);
                    put_varint(out, target.len);
                    previous = target.start;
                }
            }
        }
    }

    /// Reads an edit that fills `bytes` exactly.
    pub fn decode(bytes: &[u8]) -> Result<Edit, Error> {
        let mut reader = Reader(bytes);
        let kind = reader.byte()?;
        let id = read_id(&mut reader)?;
        let edit = match kind {
            INSERT_AT_START | INSERT => {
                let anchor = if kind == INSERT { Some(read_nearby(&mut reader, id)?) } else { None };
                Edit::Insert { id, anchor, clock: reader.varint()?, text: reader.text()?.into() }
            }
            DELETE => {
                let (mut targets, mut start) = (smallvec::SmallVec::new(), id);
                for _ in 0..reader.varint()? {
                    start = read_nearby(&mut reader, start)?;
                    targets.push(Span { start, len: reader.varint()? });
                }
                Edit::Delete { id, targets }
            }
            _ => return Err(Error::UnknownFormat(kind)),
        };
        reader.finish().map(|()| edit)
    }
}

pub fn put_id(out: &mut Vec<u8>, id: Id) {
    out.extend_from_slice(&id.stream.0.to_le_bytes());
    put_varint(out, id.counter);
}

#[inline]
pub fn read_id(reader: &mut Reader) -> Result<Id, Error> {
    Ok(Id { stream: StreamId(u64::from_le_bytes(reader.array()?)), counter: reader.varint()? })
}

/// Writes the distance from `near`, or zero and then the whole id.
fn put_nearby(out: &mut Vec<u8>, id: Id, near: Id) {
    let distance = if id.stream == near.stream { zigzag(id.counter, near.counter) } else { 0 };
    put_varint(out, distance);
    if distance == 0 {
        put_id(out, id);
    }
}

#[inline]
fn read_nearby(reader: &mut Reader, near: Id) -> Result<Id, Error> {
    match reader.varint()? {
        0 => read_id(reader),
        distance => Ok(Id { counter: unzigzag(distance, near.counter), ..near }),
    }
}
