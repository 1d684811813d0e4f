//! The file in which a running peer keeps its fleet's old streams. It has no name, so it goes when the peer ends in any way.

use super::room::has_room_for;
use crate::platform::FileExt;
use driftline_text::SwapFile;
use std::fs::File;
use std::path::Path;

/// Three years of the largest fleet take 16 MB. On a volume that is nearly full, the documents need the space more.
const LEAST_FREE_BYTES: u64 = 128 << 20;

struct Unnamed(File);

/// None if the volume has no room for one, or fails.
pub fn create(folder: &Path) -> Option<Box<dyn SwapFile>> {
    let file = has_room_for(folder, LEAST_FREE_BYTES).then(|| tempfile::tempfile_in(folder))?;
    Some(Box::new(Unnamed(file.ok()?)))
}

impl SwapFile for Unnamed {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> bool {
        self.0.write_all_at(bytes, offset).is_ok()
    }

    fn read_at(&self, offset: u64, out: &mut [u8]) -> bool {
        self.0.read_at(out, offset).is_ok_and(|len| len == out.len())
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn it_gives_back_only_what_was_written_and_leaves_nothing_in_the_folder() {
        let folder = tempfile::tempdir().unwrap();
        let (file, mut out) = (super::create(folder.path()).unwrap(), [0; 4]);
        assert!(file.write_at(0, b"old ") && file.write_at(4, b"streams"));
        assert!(file.read_at(2, &mut out) && out == *b"d st");
        assert!(!file.read_at(8, &mut out));
        drop(file);
        assert_eq!(folder.path().read_dir().unwrap().count(), 0);
    }
}
