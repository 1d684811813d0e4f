//! For `#[serde(with)]` on a field that can name thousands of documents: it is compressed if it is long.
//!
//! Its parts are compressed one by one. So one more name changes few of the [chunks](super::long_messages) that a neighbour keeps.

use crate::catch_up::cut_into_chunks;
use crate::store;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const SHORT_BYTES: usize = 512;
const PART_BYTES: usize = 16 << 10;
const MOST_BYTES: usize = 32 << 20;

#[derive(Serialize, Deserialize)]
enum Packed<T> {
    Plain(T),
    Compressed(Vec<Vec<u8>>),
}

pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
    let plain = store::encode(value);
    if !(SHORT_BYTES..=MOST_BYTES).contains(&plain.len()) {
        return Packed::Plain(value).serialize(to);
    }
    let compress = |part| zstd::bulk::compress(part, 3).expect("compressing in memory");
    Packed::<&T>::Compressed(cut_into_chunks(&plain, PART_BYTES).map(compress).collect()).serialize(to)
}

pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    match Packed::deserialize(from)? {
        Packed::Plain(value) => Ok(value),
        Packed::Compressed(parts) => {
            let mut plain = Vec::new();
            for part in parts {
                let room = PART_BYTES.min(MOST_BYTES - plain.len());
                plain.extend(zstd::bulk::decompress(&part, room).map_err(Error::custom)?);
            }
            postcard::from_bytes(&plain).map_err(Error::custom)
        }
    }
}
