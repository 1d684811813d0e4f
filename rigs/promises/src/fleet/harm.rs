//! Damage to the files of a stopped peer.

use crate::padding::is_filler;
use anyhow::{Context, Result};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use serde::Serialize;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};

const ENTRY_BYTES: usize = 128;
const SECTOR: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Harm {
    FlippedBit,
    ZeroedSector,
    /// Every read that touches it fails with EIO, also after it is written again.
    UnreadableSector,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Aim {
    Anywhere,
    /// At the end of the tail page with the newest commit. Those are a log's first two pages.
    LastCommit,
}

/// Where a harm struck. An unreadable sector lasts until this is dropped.
pub struct Damage {
    pub file: String,
    pub offset: usize,
    /// The typed characters that stood in the damaged bytes, or in a commit that reached into them.
    pub hit: String,
    /// The note for `bad_disk.rs`, and the file, which is held open so that no other gets its inode.
    bad_sector: Option<(PathBuf, File)>,
}

impl Harm {
    pub const ALL: [Harm; 3] = [Harm::FlippedBit, Harm::ZeroedSector, Harm::UnreadableSector];

    pub fn name(self) -> &'static str {
        match self {
            Harm::FlippedBit => "flipped-bit",
            Harm::ZeroedSector => "zeroed-sector",
            Harm::UnreadableSector => "unreadable-sector",
        }
    }

    /// Strikes a byte that is not zero, since most of the others are unused space. Three times in four any such byte in
    /// `folder/data` is as likely as another. Otherwise any file is, so that small ones are struck too. A commit is taken to
    /// reach `commit_bytes` either way, not counting the heavy document's filler.
    pub fn strike(self, folder: &Path, aim: Aim, commit_bytes: usize, rng: &mut SmallRng) -> Result<Damage> {
        let used = |bytes: &[u8]| bytes.iter().filter(|&&byte| byte != 0).count();
        let mut files = read_files(&folder.join("data"))?;
        files.retain(|(_, bytes)| used(bytes) > 0);
        let by_size = rng.random_ratio(3, 4);
        let logs = files.iter().filter(|(path, _)| aim == Aim::LastCommit && path.to_string_lossy().ends_with("log"));
        let tails = logs.flat_map(|log| [(log, 0), (log, SECTOR)]);
        let last_tail =
            tails.max_by_key(|((_, bytes), at)| bytes.get(at + 8..)?.first_chunk().copied().map(u64::from_le_bytes));
        let any = files.choose_weighted(rng, |(_, bytes)| if by_size { used(bytes) } else { 1 })?;
        let (path, bytes) = last_tail.map_or(any, |(log, _)| log);
        let nth = rng.random_range(match last_tail.map(|(_, at)| [at, at + SECTOR].map(|end| used(&bytes[..end]))) {
            Some([start, end]) => start.max(end.saturating_sub(commit_bytes))..end,
            None => 0..used(bytes),
        });
        let offset = (0..bytes.len()).filter(|&at| bytes[at] != 0).nth(nth).context("there are that many")?;
        let sector = offset / SECTOR * SECTOR..(offset / SECTOR * SECTOR + SECTOR).min(bytes.len());

        let file = File::options().write(true).open(path)?;
        let (struck, mut bad_sector) = (if self == Harm::FlippedBit { offset..offset + 1 } else { sector }, None);
        match self {
            Harm::FlippedBit => file.write_all_at(&[bytes[offset] ^ 1 << rng.random_range(0..8)], offset as u64)?,
            Harm::ZeroedSector => file.write_all_at(&vec![0; struck.len()], struck.start as u64)?,
            Harm::UnreadableSector => {
                let (note, inode) = (folder.join("bad-sector"), file.metadata()?.ino());
                symlink(format!("{inode} {} {}", struck.start, struck.start + SECTOR), &note)?;
                bad_sector = Some((note, file));
            }
        }
        // Only a log has commits. Elsewhere the margin is for the rest of an entry.
        let is_log = path.file_name().is_some_and(|name| name.to_string_lossy().contains("log"));
        let margin = if is_log { commit_bytes } else { ENTRY_BYTES };
        let counts = |&at: &usize| !is_filler(&bytes[at..]);
        let start = (0..struck.start).rev().filter(counts).nth(margin).unwrap_or(0);
        let around = &bytes[start..(struck.end..bytes.len()).filter(counts).nth(margin).unwrap_or(bytes.len())];
        let hit = around.utf8_chunks().flat_map(|chunk| chunk.valid().chars()).filter(|it| it.len_utf8() > 2).collect();
        Ok(Damage { file: path.file_name().unwrap_or_default().to_string_lossy().into(), offset, hit, bad_sector })
    }
}

impl Drop for Damage {
    fn drop(&mut self) {
        if let Some((note, _)) = &self.bad_sector {
            let _ = fs::remove_file(note);
        }
    }
}

/// The plain files in a folder, in order of their names.
pub fn read_files(folder: &Path) -> Result<Vec<(PathBuf, Vec<u8>)>> {
    let mut paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.retain(|path| path.is_file());
    paths.sort();
    paths.into_iter().map(|path| Ok((path.clone(), fs::read(path)?))).collect()
}
