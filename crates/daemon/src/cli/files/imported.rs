//! The texts that imports on one peer have lately brought in.
//!
//! An entry that both a file and its document have gained is one entry if it came from a copy of that file, and two if
//! somebody else wrote it. Whatever goes wrong with this record makes it two, so that none is lost.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

const REMEMBERED: usize = 20_000;
const DIGEST_BYTES: usize = 16;

pub struct Imported {
    earlier: Vec<u8>,
    file: Option<File>,
}

impl Imported {
    /// Only the import whose turn it is may open it.
    pub fn open(peers_folder: &Path) -> Imported {
        let path = peers_folder.join("imported");
        let all = fs::read(&path).unwrap_or_default();
        let end = all.len() - all.len() % DIGEST_BYTES;
        let earlier = all[end.saturating_sub(REMEMBERED * DIGEST_BYTES)..end].to_vec();
        let file = File::options().create(true).append(true).mode(0o600).open(path).ok();
        if let Some(mut file) = file.as_ref().filter(|_| earlier.len() < all.len()) {
            let _ = file.set_len(0).and_then(|()| file.write_all(&earlier));
        }
        Imported { earlier, file }
    }

    pub fn has(&self, document: &str, text: &str) -> bool {
        self.earlier.as_chunks().0.contains(&digest(document, text))
    }

    pub fn add(&self, document: &str, text: &str) {
        let _ = self.file.as_ref().map(|mut file| file.write_all(&digest(document, text)));
    }
}

fn digest(document: &str, text: &str) -> [u8; DIGEST_BYTES] {
    let mut digest = [0; DIGEST_BYTES];
    let mut hasher = blake3::Hasher::new();
    hasher.update(&document.len().to_le_bytes()).update(document.as_bytes()).update(text.as_bytes());
    hasher.finalize_xof().fill(&mut digest);
    digest
}
