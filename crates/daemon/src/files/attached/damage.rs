//! What a power cut, a full disk or a broken copy leaves of a file. Such a file replaces no attachment unasked.

use super::{Attached, Attachment};
use crate::attachments::download;
use anyhow::{Result, ensure};
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::path::Path;

/// No disk loses less at once.
const SECTOR_BYTES: u64 = 512;
/// A format's closing mark is looked for in this much of a file's end. That is the most that a ZIP allows.
const END_BYTES: u64 = 66 << 10;
/// How a format begins, and the mark that it ends with.
const MARKS: [(&[u8], &[u8]); 3] =
    [(b"\x89PNG", b"IEND\xaeB`\x82"), (b"%PDF-", b"%%EOF"), (b"PK\x03\x04", b"PK\x05\x06")];

impl Attached<'_> {
    /// `file` has other bytes than the `old`.
    pub(super) async fn require_whole(&self, file: &Path, old: &Attachment) -> Result<()> {
        const WAY_OUT: &str = "to bring it in all the same, import this one file with --replace";
        let open = || self.root.open(file).map(|it| it.into_std());
        let size = open()?.metadata()?.len();
        ensure!(size > 0 || old.size == 0, "it is empty, as after a save on a full disk; {WAY_OUT}");
        ensure!(size == 0 || !is_all_zeros(open()?)?, "it has only zeros, as after a power cut; {WAY_OUT}");
        ensure!(!lacks_its_end(open()?)?, "it lacks its end, as after a save on a full disk; {WAY_OUT}");
        if size <= old.size && old.here {
            let mut remnant = Remnant::new(open()?);
            let compared = download(self.peer, old, &mut remnant).await;
            if !remnant.has_bytes_of_its_own {
                // The file may be the cure for an attachment that cannot be read.
                ensure!(compared.is_err(), "it is the old file, but cut short or zeroed in places; {WAY_OUT}");
            }
        }
        Ok(())
    }
}

fn is_all_zeros(file: File) -> io::Result<bool> {
    let mut file = BufReader::new(file);
    loop {
        let piece = file.fill_buf()?;
        match piece.len() {
            0 => return Ok(true),
            _ if piece.iter().any(|&byte| byte != 0) => return Ok(false),
            len => file.consume(len),
        }
    }
}

fn lacks_its_end(mut file: File) -> io::Result<bool> {
    let (size, mut start, mut end) = (file.metadata()?.len(), Vec::new(), Vec::new());
    (&file).take(8).read_to_end(&mut start)?;
    file.seek(SeekFrom::Start(size.saturating_sub(END_BYTES)))?;
    file.read_to_end(&mut end)?;
    // Cameras put all sorts of things behind a JPEG's mark, so its lack counts only where a disk would have stopped.
    let is_a_cut_jpeg = start.starts_with(b"\xff\xd8\xff")
        && (size.is_multiple_of(SECTOR_BYTES) || end.ends_with(&[0; SECTOR_BYTES as usize]))
        && !end.iter().rev().skip_while(|&&byte| byte == 0).take(2).eq(b"\xd9\xff");
    let lacks = |mark: &[u8]| memchr::memmem::find(&end, mark).is_none();
    Ok(is_a_cut_jpeg
        || size >= SECTOR_BYTES && MARKS.iter().any(|(first, last)| start.starts_with(first) && lacks(last)))
}

/// Is written the old bytes, and fails at the first sector of the new file that is neither those nor zeros.
struct Remnant {
    new: BufReader<File>,
    /// What has not been compared of the new file's present sector, last byte first.
    sector: Vec<u8>,
    is_zeroed: bool,
    has_bytes_of_its_own: bool,
}

impl Remnant {
    fn new(file: File) -> Remnant {
        Remnant { new: BufReader::new(file), sector: Vec::new(), is_zeroed: false, has_bytes_of_its_own: false }
    }
}

impl Write for Remnant {
    fn write(&mut self, old: &[u8]) -> io::Result<usize> {
        for &byte in old {
            if self.sector.is_empty() {
                if (&mut self.new).take(SECTOR_BYTES).read_to_end(&mut self.sector)? == 0 {
                    break;
                }
                self.sector.reverse();
                self.is_zeroed = self.sector.iter().all(|&byte| byte == 0);
            }
            if self.sector.pop() != Some(byte) && !self.is_zeroed {
                self.has_bytes_of_its_own = true;
                return Err(io::Error::other("they differ"));
            }
        }
        Ok(old.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
