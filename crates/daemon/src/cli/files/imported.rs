//! The texts that imports on one peer have lately brought in.
//!
//! An entry that both a file and its document have gained is one entry if it came from a copy of that file, and two if
//! somebody else wrote it. Whatever goes wrong with this record makes it two, so that none is lost.

use driftline_node::ids::Ids;
use driftline_text::{Id, StreamId};
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

const REMEMBERED: usize = 20_000;
const DIGEST_BYTES: usize = 16;
/// A digest, and the first id of the edit that brought its text in.
const RECORD_BYTES: usize = DIGEST_BYTES + 16;

pub struct Imported {
    earlier: Vec<u8>,
    file: Option<File>,
}

impl Imported {
    /// Only the import whose turn it is may open it.
    pub fn open(peers_folder: &Path) -> Imported {
        let path = peers_folder.join("imported");
        let all = fs::read(&path).unwrap_or_default();
        let end = all.len() - all.len() % RECORD_BYTES;
        let earlier = all[end.saturating_sub(REMEMBERED * RECORD_BYTES)..end].to_vec();
        let file = File::options().create(true).append(true).mode(0o600).open(path).ok();
        if let Some(mut file) = file.as_ref().filter(|_| earlier.len() < all.len()) {
            let _ = file.set_len(0).and_then(|()| file.write_all(&earlier));
        }
        Imported { earlier, file }
    }

    /// Whether `text` was brought in by an edit that the document has `now`, and had not at the file's `base`.
    pub fn has(&self, document: &str, text: &str, base: &[Ids], now: &[Ids]) -> bool {
        let digest = digest(document, text);
        let mut ids = self.earlier.chunks(RECORD_BYTES).filter_map(|record| {
            let (&[stream, counter], []) = record.strip_prefix(&digest)?.as_chunks() else { return None };
            Some(Id { stream: StreamId(u64::from_le_bytes(stream)), counter: u64::from_le_bytes(counter) })
        });
        ids.any(|id| reaches(now, id) && !reaches(base, id))
    }

    pub fn add(&self, document: &str, text: &str, Id { stream, counter }: Id) {
        let record = [&digest(document, text)[..], &stream.0.to_le_bytes(), &counter.to_le_bytes()].concat();
        let _ = self.file.as_ref().map(|mut file| file.write_all(&record));
    }
}

/// An edition has only the last ids of each stream.
fn reaches(edition: &[Ids], id: Id) -> bool {
    edition.iter().any(|Ids(span)| span.start.stream == id.stream && span.end().counter > id.counter)
}

fn digest(document: &str, text: &str) -> [u8; DIGEST_BYTES] {
    let mut digest = [0; DIGEST_BYTES];
    let mut hasher = blake3::Hasher::new();
    hasher.update(&document.len().to_le_bytes()).update(document.as_bytes()).update(text.as_bytes());
    hasher.finalize_xof().fill(&mut digest);
    digest
}
