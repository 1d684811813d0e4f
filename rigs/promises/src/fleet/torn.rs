//! A power cut that keeps some of the unsynced writes. A real disk takes them in any order.

use rand::Rng;
use rand::rngs::SmallRng;
use std::fs::{self, File};
use std::io::Result;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const PAGE: usize = 4096;

/// A folder's files, with every write that was made to them.
pub struct Written(Vec<(PathBuf, Vec<u8>)>);

impl Written {
    pub fn read(folder: &Path) -> Result<Written> {
        let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
        let files = paths.filter(|path| path.is_file()).map(|path| fs::read(&path).map(|bytes| (path, bytes)));
        files.collect::<Result<_>>().map(Written)
    }

    /// Puts some pages back, once the unsynced writes have been undone. Returns how many.
    pub fn keep_some(self, rng: &mut SmallRng) -> Result<usize> {
        let mut kept = 0;
        for (path, written) in self.0 {
            let (synced, share) = (fs::read(&path)?, rng.random_range(0.0..1.0));
            if synced == written {
                continue;
            }
            let file = File::options().write(true).open(path)?;
            // A file system does not mix a file's new pages with those that it had before it was cut short.
            if written.len() < synced.len() {
                if rng.random() {
                    file.set_len(written.len() as u64)?;
                    file.write_all_at(&written, 0)?;
                }
                continue;
            }
            for (page, at) in written.chunks(PAGE).zip((0..).step_by(PAGE)) {
                if synced.get(at..at + page.len()) != Some(page) && rng.random_bool(share) {
                    file.write_all_at(page, at as u64)?;
                    kept += 1;
                }
            }
        }
        Ok(kept)
    }
}
