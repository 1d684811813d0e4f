//! Opening the table of blobs, whatever state its file is in.
//!
//! Parity mends nearly all damage. Where that is in doubt, the file is first tried in memory. If redb finds damage that
//! is left, what can still be read is copied to a new file, and the old one is set aside as it was found.

use super::bad_pages::BadPages;
use super::blobs::{Blobs, Check};
use super::pages::Writes;
use super::parity_file::parity_of;
use super::protected::ProtectedFile;
use super::remains::{Remains, has_an_old_header};
use super::survey::{Survey, open_if_untouched};
use super::{BLOBS, aside, failure, rename};
use driftline_protocol::store::DiskError;
use std::fs;
use std::io;
use std::path::Path;

const BLOBS_PER_COPY: usize = 64;
pub const DRAFT: &str = "blobs-draft.redb";

/// What to do with a table and its parity.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Mend,
    /// The table is sound, and mending would spoil it or make it older.
    Accept,
    Unsound,
}

pub fn create(path: &Path) -> Result<Blobs, DiskError> {
    remove(path).map_err(failure)?;
    Blobs::create(path, Survey::of(path, Writes::InPlace, &BadPages::default())?.accept().map_err(failure)?)
}

/// The parity goes first. Left alone, a draft's would pass for that of a finished copy.
pub fn remove(path: &Path) -> io::Result<()> {
    [&parity_of(path), path].into_iter().try_for_each(|file| match fs::remove_file(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    })
}

pub fn open(data: &Path, lost: &BadPages) -> Result<Blobs, DiskError> {
    let path = data.join(BLOBS);
    finish_renames(data).map_err(failure)?;
    if let Some(file) = open_if_untouched(&path).map_err(failure)?
        && let Ok(Some(blobs)) = Blobs::open(&path, file, Check::AsPagesAreRead)
    {
        return Ok(blobs);
    }
    if let Some(blobs) = open_if_sound(&path, Writes::InPlace, lost)? {
        return Ok(blobs);
    }
    copy_out(data, &path, lost)?;
    open_if_sound(&path, Writes::InPlace, &BadPages::default())?
        .ok_or(DiskError::Failed("a table was damaged as soon as it was written".into()))
}

pub fn open_if_sound(path: &Path, writes: Writes, lost: &BadPages) -> Result<Option<Blobs>, DiskError> {
    let survey = Survey::of(path, writes, lost)?;
    let check = if survey.is_spotless() { Check::AsPagesAreRead } else { Check::WholeTree };
    let file = match judge(path, &survey, lost)? {
        Verdict::Unsound => return Ok(None),
        Verdict::Accept => survey.accept(),
        Verdict::Mend => {
            if let (pages @ 1.., Writes::InPlace) = (survey.damaged_pages(), writes) {
                tracing::warn!(pages, "mending pages of the table from its parity");
            }
            survey.mend()
        }
    };
    Blobs::open(path, file.map_err(failure)?, check)
}

pub fn remains(path: &Path, lost: &BadPages) -> Result<Remains, DiskError> {
    Survey::of(path, Writes::InMemory, lost)?.mend().map(Remains::of).map_err(failure)
}

pub fn judge(path: &Path, survey: &Survey, lost: &BadPages) -> Result<Verdict, DiskError> {
    if !survey.is_in_doubt() {
        return Ok(Verdict::Mend);
    }
    let commits_after = |choice: fn(Survey) -> io::Result<ProtectedFile>| {
        let trial = Survey::of(path, Writes::InMemory, lost)?;
        if !trial.has_read_the_same_as(survey) {
            return Err(DiskError::Unreadable(BLOBS.into()));
        }
        let file = choice(trial).map_err(failure)?;
        if !survey.has_parity() && has_an_old_header(&file) {
            return Ok(None);
        }
        Blobs::open(path, file, Check::WholeTree)?.map(|mut blobs| blobs.commits()).transpose()
    };
    let mended = commits_after(Survey::mend)?;
    let as_it_is = if survey.would_change() { commits_after(Survey::accept)? } else { mended };
    match mended {
        _ if as_it_is > mended => Ok(Verdict::Accept),
        Some(_) => Ok(Verdict::Mend),
        None if survey.may_parity_come_back => Err(DiskError::Unreadable("blobs.parity".into())),
        None => Ok(Verdict::Unsound),
    }
}

/// Until the rename the damaged file stays in use, so after a crash or a full disk the next start does this again.
fn copy_out(data: &Path, path: &Path, lost: &BadPages) -> Result<(), DiskError> {
    let draft = data.join(DRAFT);
    let copied = copy(&remains(path, lost)?, &draft).and_then(|()| {
        let kept = aside::keep(data, &[path.into(), parity_of(path)]).map_err(failure)?;
        tracing::error!(kept = %kept.display(), "the table is damaged beyond its parity; what is sound was copied out");
        fs::remove_file(parity_of(path)).and_then(|()| rename(&draft, path)).map_err(failure)
    });
    if draft.exists() {
        let _or_the_next_try_does = remove(&draft);
    }
    copied.and_then(|()| finish_renames(data).map_err(failure))
}

/// Puts the draft, which is open as `copy`, in the place of the table. After a failure, a start finds either whole.
pub fn replace(data: &Path, table: &mut Blobs, copy: Blobs) -> Result<(), DiskError> {
    let path = data.join(BLOBS);
    table.close();
    let renamed = fs::remove_file(parity_of(&path)).and_then(|()| rename(&data.join(DRAFT), &path));
    renamed.and_then(|()| finish_renames(data)).map_err(failure)?;
    *table = copy;
    table.file.note_renamed(&path);
    table.path = path;
    Ok(())
}

/// Whether a stop between the renames is why the table has no parity.
pub fn is_being_replaced(data: &Path) -> bool {
    parity_of(&data.join(DRAFT)).exists() && !parity_of(&data.join(BLOBS)).exists()
}

/// A copy's parity follows it, also after a stop between the two, since only the parity says that the copy may be old.
fn finish_renames(data: &Path) -> io::Result<()> {
    let [draft, path] = [DRAFT, BLOBS].map(|name| data.join(name));
    let is_halfway = parity_of(&draft).try_exists()? && !draft.try_exists()? && !parity_of(&path).try_exists()?;
    if is_halfway { rename(&parity_of(&draft), &parity_of(&path)) } else { Ok(()) }
}

fn copy(remains: &Remains, draft: &Path) -> Result<(), DiskError> {
    let (mut copy, keys) = (create(draft)?, Vec::from_iter(remains.keys()));
    let mut batches = keys.chunks(BLOBS_PER_COPY).map(|keys| keys.iter().map(|&key| (key, Some(remains.read(key)))));
    batches.try_for_each(|batch| copy.write(batch.collect()))?;
    // The next start then finds that the copy has gone back.
    copy.file.note_commits(copy.file.commits() + u64::from(remains.may_be_old));
    remains.check()
}
