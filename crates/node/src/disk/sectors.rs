//! Reading from a disk on which some sectors answer with an error.

use super::pages::PAGE_BYTES;
use crate::platform::FileExt;
use std::fs::File;
use std::io::{self, ErrorKind};

pub const SECTOR_BYTES: usize = 512;
/// The kernel caches a file in pieces of up to this size, and one bad sector fails a whole piece.
const LARGEST_FOLIO_BYTES: usize = 2 << 20;
const TRIES: usize = 2;

/// The bytes of a file, and the numbers of its pages that cannot be read. Those come as zeros.
pub fn read_all(file: &File, len: u64) -> (Vec<u8>, Vec<usize>) {
    let mut bytes = vec![0; len as usize];
    let unreadable = read_pages(file, 0, &mut bytes);
    (bytes, unreadable)
}

/// Returns the numbers of the pages that cannot be read. They come as zeros, like all that is past the file's end.
#[must_use = "what cannot be read is not zeros"]
pub fn read_pages(file: &File, first: usize, out: &mut [u8]) -> Vec<usize> {
    let offset = first * PAGE_BYTES;
    if read_to_the_end(file, offset as u64, out).is_ok() {
        return Vec::new();
    }
    let start = offset - offset % LARGEST_FOLIO_BYTES;
    forget_cached(file, start as u64, (offset + out.len()).next_multiple_of(LARGEST_FOLIO_BYTES) - start);
    read_ahead(file, false);
    let mut unreadable = Vec::new();
    for (number, page) in (first..).zip(out.chunks_mut(PAGE_BYTES)) {
        if !(0..TRIES).any(|_| read_to_the_end(file, (number * PAGE_BYTES) as u64, page).is_ok()) {
            page.fill(0);
            unreadable.push(number);
        }
    }
    read_ahead(file, true);
    unreadable
}

fn read_to_the_end(file: &File, mut offset: u64, mut out: &mut [u8]) -> io::Result<()> {
    #[cfg(test)]
    super::tests::drive::before_read(file, offset, out.len())?;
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

/// Without it, the kernel asks the disk for just the pages that are read, one by one.
fn read_ahead(file: &File, is_on: bool) {
    #[cfg(test)]
    super::tests::drive::READS_AHEAD.set(is_on);
    #[cfg(target_os = "linux")]
    let _ =
        rustix::fs::fadvise(file, 0, None, if is_on { rustix::fs::Advice::Normal } else { rustix::fs::Advice::Random });
    #[cfg(not(target_os = "linux"))]
    let _ = (file, is_on);
}
