//! Reading from a disk on which some sectors answer with an error.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;

pub const SECTOR_BYTES: usize = 512;
/// A read that fails this often in a row is damage, and no passing trouble.
const TRIES: usize = 3;

/// The first `len` bytes of a file, with zeros for each sector that cannot be read.
pub fn read_what_is_readable(file: &File, len: u64) -> Vec<u8> {
    let mut bytes = vec![0; len as usize];
    read_or_zero(file, 0, &mut bytes);
    bytes
}

/// Gives zeros for each sector that cannot be read, and past the file's end. False if there was such a sector.
pub fn read_or_zero(file: &File, offset: u64, out: &mut [u8]) -> bool {
    if read_to_the_end(file, offset, out).is_ok() {
        return true;
    }
    let mut is_whole = true;
    for (offset, sector) in (offset..).step_by(SECTOR_BYTES).zip(out.chunks_mut(SECTOR_BYTES)) {
        if !(0..TRIES).any(|_| read_to_the_end(file, offset, sector).is_ok()) {
            sector.fill(0);
            is_whole = false;
        }
    }
    is_whole
}

fn read_to_the_end(file: &File, mut offset: u64, mut out: &mut [u8]) -> io::Result<()> {
    while !out.is_empty() {
        match file.read_at(out, offset) {
            Ok(0) => break,
            Ok(len) => (offset, out) = (offset + len as u64, &mut out[len..]),
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    out.fill(0);
    Ok(())
}

/// Has the next read of these bytes go to the disk itself, unless they have yet to be written to it.
pub fn forget_cached(file: &File, offset: u64, len: usize) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(file, offset, (len as u64).try_into().ok(), rustix::fs::Advice::DontNeed);
    #[cfg(not(target_os = "linux"))]
    let _ = (file, offset, len);
}
