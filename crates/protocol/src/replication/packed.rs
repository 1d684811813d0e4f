//! For `#[serde(with)]` on a field that can name thousands of documents: it is compressed if it is long.

use crate::store;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const SHORT_BYTES: usize = 512;
const MOST_BYTES: usize = 32 << 20;

#[derive(Serialize, Deserialize)]
enum Packed<T> {
    Plain(T),
    Compressed { len: usize, bytes: Vec<u8> },
}

pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
    let plain = store::encode(value);
    if !(SHORT_BYTES..=MOST_BYTES).contains(&plain.len()) {
        return Packed::Plain(value).serialize(to);
    }
    let bytes = zstd::bulk::compress(&plain, 3).expect("compressing in memory");
    Packed::<&T>::Compressed { len: plain.len(), bytes }.serialize(to)
}

pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    match Packed::deserialize(from)? {
        Packed::Plain(value) => Ok(value),
        Packed::Compressed { len, bytes } => {
            let plain = zstd::bulk::decompress(&bytes, len.min(MOST_BYTES)).map_err(Error::custom)?;
            postcard::from_bytes(&plain).map_err(Error::custom)
        }
    }
}
