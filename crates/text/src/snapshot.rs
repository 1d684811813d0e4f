//! A document as bytes: a format number, a body and a checksum.

use crate::bytes::TRUNCATED;
use crate::outline::Outline;
use crate::{Document, Error};

const PLAIN: u8 = 1;
const COMPRESSED: u8 = 2;

impl Document {
    /// The document in as few bytes as it can manage.
    pub fn snapshot(&self) -> Vec<u8> {
        let plain = postcard::to_allocvec(&self.outline()).expect("an outline can be serialised");
        seal(COMPRESSED, &zstd::encode_all(&plain[..], 3).expect("compressing in memory cannot fail"))
    }

    /// A bigger snapshot that takes less time to write and to read.
    pub fn snapshot_fast(&self) -> Vec<u8> {
        seal(PLAIN, &postcard::to_allocvec(&self.outline()).expect("an outline can be serialised"))
    }

    /// Reads either kind of snapshot.
    pub fn from_snapshot(bytes: &[u8]) -> Result<Document, Error> {
        let (sealed, checksum) = bytes.split_last_chunk().ok_or(TRUNCATED)?;
        if crc32fast::hash(sealed) != u32::from_le_bytes(*checksum) {
            return Err(Error::Corrupt("the checksum is wrong"));
        }
        let outline: Result<Outline, _> = match sealed.split_first().ok_or(TRUNCATED)? {
            (&PLAIN, body) => postcard::from_bytes(body),
            (&COMPRESSED, body) => postcard::from_bytes(&zstd::decode_all(body).map_err(|_| TRUNCATED)?),
            (&format, _) => return Err(Error::UnknownFormat(format)),
        };
        outline.map_err(|_| TRUNCATED)?.into_document()
    }
}

fn seal(format: u8, body: &[u8]) -> Vec<u8> {
    let mut bytes = [&[format], body].concat();
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}
