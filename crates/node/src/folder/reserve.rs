//! A file that only takes up room, so that a full disk does not keep an operator from shutting somebody out.

use super::{Folder, LAN, LINK_RULES, ORDERS, PEOPLE, PREVIEWS, SETTINGS};
use crate::files::{Folder as _, Owned};
use std::io::{self, ErrorKind};

const RESERVE: &str = "reserve";
const BYTES: u64 = 128 << 10;
/// Whatever has filled the disk may take the rest of what is given up, so that is done bit by bit.
const STEP_BYTES: u64 = 8 << 10;
/// With their spares. Each is written at a person's word.
const ENTITLED: [&str; 6] = [ORDERS, PEOPLE, LAN, LINK_RULES, SETTINGS, PREVIEWS];

impl Folder {
    /// Does nothing while room is short.
    pub(super) fn refill_reserve(&self) -> io::Result<()> {
        let disk = Owned(self.clone());
        let is_whole = disk.open(RESERVE)?.is_some_and(|it| it.bytes().is_ok_and(|bytes| bytes == BYTES));
        if is_whole || disk.free_bytes().is_some_and(|free| free < 8 * BYTES) {
            return Ok(());
        }
        // Some file systems would store zeros in no room at all.
        let mut noise = vec![0; BYTES as usize];
        blake3::Hasher::new().finalize_xof().fill(&mut noise);
        disk.create(RESERVE)?.write(0, &noise)
    }

    pub(super) fn replace_with_reserve(&self, file: &str, bytes: &[u8]) -> io::Result<()> {
        let disk = Owned(self.clone());
        if !ENTITLED.iter().any(|it| file.starts_with(it)) {
            return disk.replace(file, bytes, true);
        }
        let give_up_some = || {
            let reserve = disk.open(RESERVE).ok()??;
            let left = reserve.bytes().ok().filter(|&it| it > 0)?.saturating_sub(STEP_BYTES);
            reserve.truncate(left).and_then(|()| reserve.sync()).ok()
        };
        loop {
            match disk.replace(file, bytes, true) {
                Err(error) if is_full(&error) && give_up_some().is_some() => {}
                outcome => return outcome,
            }
        }
    }
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}
