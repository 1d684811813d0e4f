//! Opening the table of blobs, whatever state its file is in.
//!
//! Parity mends nearly all damage. If redb finds any that is left, what it can still read is copied to a new file.

use super::blobs::Blobs;
use super::pages::Writes;
use super::protected::{ProtectedFile, Surveyed, parity_of};
use super::remains::Remains;
use super::{BLOBS, failure, rename};
use driftline_protocol::store::DiskError;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

const BLOBS_PER_COPY: usize = 64;
const SET_ASIDE: &str = "damaged-";

pub fn create(path: &Path) -> Result<Blobs, DiskError> {
    let _ = [path, &parity_of(path)].map(fs::remove_file);
    Blobs::create(path, Surveyed::open(path, Writes::InPlace).and_then(Surveyed::accept).map_err(failure)?)
}

pub fn open(data: &Path) -> Result<Blobs, DiskError> {
    let path = data.join(BLOBS);
    if let Some(blobs) = open_if_sound(&path, Writes::InPlace)? {
        return Ok(blobs);
    }
    copy_out(data, &path)?;
    open_if_sound(&path, Writes::InPlace)?
        .ok_or(DiskError::Failed("a table was damaged as soon as it was written".into()))
}

pub fn open_if_sound(path: &Path, writes: Writes) -> Result<Option<Blobs>, DiskError> {
    Blobs::open(path, mended(path, writes)?)
}

pub fn remains(path: &Path) -> Result<Remains, DiskError> {
    mended(path, Writes::InMemory).map(Remains::of)
}

fn mended(path: &Path, writes: Writes) -> Result<ProtectedFile, DiskError> {
    let surveyed = Surveyed::open(path, writes).map_err(failure)?;
    if is_better_as_it_is(path, &surveyed)? {
        return surveyed.accept().map_err(failure);
    }
    if let (pages @ 1.., Writes::InPlace) = (surveyed.survey.mended_pages(), writes) {
        tracing::warn!(pages, "mending pages of the table from its parity");
    }
    surveyed.mend().map_err(failure)
}

/// Whether the table is sound, and mending would not make it newer.
pub fn is_better_as_it_is(path: &Path, surveyed: &Surveyed) -> Result<bool, DiskError> {
    if !surveyed.is_in_doubt() {
        return Ok(false);
    }
    let commits_after = |choice: fn(Surveyed) -> io::Result<ProtectedFile>| {
        let file = Surveyed::open(path, Writes::InMemory).and_then(choice).map_err(failure)?;
        Blobs::open(path, file).map(|sound| sound.map(|mut blobs| blobs.commits()))
    };
    let as_it_is = commits_after(Surveyed::accept)?;
    Ok(as_it_is.is_some() && as_it_is >= commits_after(Surveyed::mend)?)
}

/// Until the rename the damaged file stays in use, so after a crash or a full disk the next start does this again.
fn copy_out(data: &Path, path: &Path) -> Result<(), DiskError> {
    let draft = data.join("blobs-draft.redb");
    let copied = copy(&remains(path)?, &draft).and_then(|()| {
        let kept = keep(data, path).map_err(failure)?;
        tracing::error!(kept = %kept.display(), "the table is damaged beyond its parity; what is sound was copied out");
        // The new file gets its parity when it is opened.
        fs::remove_file(parity_of(path)).and_then(|()| rename(&draft, path)).map_err(failure)
    });
    let _ = [&draft, &parity_of(&draft)].map(fs::remove_file);
    copied
}

fn copy(remains: &Remains, draft: &Path) -> Result<(), DiskError> {
    let (mut copy, keys) = (create(draft)?, Vec::from_iter(remains.keys()));
    let mut batches = keys.chunks(BLOBS_PER_COPY).map(|keys| keys.iter().map(|&key| (key, Some(remains.read(key)))));
    batches.try_for_each(|batch| copy.write(batch.collect()))
}

/// Gives a damaged table a folder of its own beside `data`. It may hold the only copy of an edit, so it is never deleted.
fn keep(data: &Path, path: &Path) -> io::Result<PathBuf> {
    let seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let mut names = (seconds..).map(|number| data.with_extension(format!("{SET_ASIDE}{number}")));
    let folder = names.find(|name| !name.exists()).expect("there are always more numbers");
    fs::create_dir(&folder)?;
    let kept = folder.join(BLOBS);
    fs::hard_link(path, &kept)
        .or_else(|_| fs::copy(path, &kept).map(drop))
        .inspect_err(|_| drop(fs::remove_dir_all(&folder)))?;
    Ok(folder)
}

/// The folders in which damaged tables were kept, oldest first.
pub fn set_aside_beside(data: &Path) -> Vec<PathBuf> {
    let siblings = fs::read_dir(data.parent().unwrap_or(data)).into_iter().flatten().flatten().map(|it| it.path());
    let start = data.with_extension(SET_ASIDE).to_string_lossy().into_owned();
    let mut folders: Vec<_> = siblings.filter(|path| path.to_string_lossy().starts_with(&start)).collect();
    folders.sort();
    folders
}
