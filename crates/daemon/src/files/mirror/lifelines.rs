//! A program may write for weeks to a file that is [kept](crate::files::bases). A hard link brings that file back if it is
//! removed, but `git clean -x` takes the link too, and another user's file gets none. So a mirror also holds each such
//! file open. Once it has lost that name, its bytes are copied to a new file of the old name, which is imported in its place.

use crate::files::base::Base;
use crate::files::bases::{draft_of, folder_of, has_a_kept_name, is_kept, is_recent};
use crate::files::import::Walk;
use crate::files::stamp::Stamp;
use crate::files::writes::peek;
use crate::files::{Bases, warn};
use crate::platform::{creating, has_no_name, has_writer_of, leads_to, unnoticed};
use cap_std::fs::{Dir, File};
use std::collections::HashMap;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

#[derive(Default)]
pub struct Lifelines(HashMap<PathBuf, Lifeline>);

struct Lifeline {
    file: File,
    base: Base,
    base_stamp: Option<Stamp>,
    /// It is open for as long as the file may be, so that a last half line waits.
    copy: Option<File>,
    /// The length at which the base, or a copy that is closed, had all of it.
    idle_at: Option<u64>,
    has_told_its_loss: bool,
    failure: Option<String>,
}

impl Lifelines {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Holds those of the `files` that are kept and may be written to. Call it after each import, and before any of them
    /// is removed as spent: an older base would have lines imported twice.
    pub fn follow<'a>(&mut self, root: &Dir, files: impl Iterator<Item = &'a PathBuf>) {
        let files = Vec::from_iter(files.filter(|it| has_a_kept_name(it)));
        if files.is_empty() && self.is_empty() {
            return;
        }
        let Ok(bases) = Bases::open_to_read(root) else { return };
        self.0.retain(|kept, it| {
            let stamp = bases.stamp_of(kept);
            if let Some(Ok(Some(base))) = (stamp != it.base_stamp).then(|| bases.get(kept)) {
                (it.base, it.base_stamp) = (base, stamp);
            }
            bases.may_be_written_to(kept, &it.base) || !leads_to(root, kept, &it.file)
        });
        for kept in files {
            if !self.0.contains_key(kept) {
                self.0.extend(Lifeline::hold(&bases, kept).map(|it| (kept.clone(), it)));
            }
        }
    }

    /// Passes on what has been written to those that were removed. One that has another name in the folder has
    /// been moved there, to be a document of its own.
    pub fn relay(&mut self, root: &Dir) {
        let files = || Walk::of(root, Path::new(""), None).unwrap_or_default().files;
        self.0.retain(|kept, it| {
            if leads_to(root, kept, &it.file) {
                it.copy = None;
                let _or_it_is_tried_again = it.give_its_base_back(root, kept);
                return true;
            } else if !it.has_told_its_loss && files().iter().any(|file| leads_to(root, file, &it.file)) {
                return false;
            }
            let relayed =
                it.relay(root, kept).map_err(|error| format!("cannot bring back {}: {error}", kept.display()));
            let last = std::mem::replace(&mut it.failure, relayed.clone().err());
            it.failure.iter().filter(|_| it.failure != last).for_each(|failure| warn(failure));
            relayed.unwrap_or(true)
        });
    }
}

impl Lifeline {
    fn hold(bases: &Bases, kept: &Path) -> Option<Lifeline> {
        let base_stamp = bases.stamp_of(kept);
        let base = bases.get(kept).ok()?.filter(|it| is_kept(kept, it) && bases.may_be_written_to(kept, it))?;
        let file = unnoticed(kept, || bases.root.open(kept)).ok()?;
        Some(Lifeline { file, base, base_stamp, copy: None, idle_at: None, has_told_its_loss: false, failure: None })
    }

    /// Returns whether more may come.
    fn relay(&mut self, root: &Dir, kept: &Path) -> io::Result<bool> {
        // In this order, since a writer may add its last bytes and then close.
        let (has_writer, metadata) = (has_writer_of(&self.file), self.file.metadata()?);
        let may_grow =
            has_writer == Some(true) || is_recent(&metadata) && (has_writer.is_none() || !has_no_name(&metadata));
        if may_grow && !std::mem::replace(&mut self.has_told_its_loss, true) {
            warn(&format!(
                "{} has been removed, and a program may still write to it; that is imported only for as long as this \
                 mirror runs, so have the program open {} again",
                kept.display(),
                self.base.place.as_deref().unwrap_or_default()
            ));
        }
        self.copy.take_if(|copy| !leads_to(root, kept, copy));
        if let Some(copy) = &mut self.copy {
            self.file.seek(SeekFrom::Start(copy.stream_position()?))?;
            unnoticed(kept, || io::copy(&mut self.file, copy))?;
        } else if self.idle_at != Some(metadata.len()) {
            let mut bytes = Vec::new();
            self.file.rewind()?;
            unnoticed(kept, || self.file.read_to_end(&mut bytes))?;
            match self.base.is_of(&bytes) {
                true => self.idle_at = Some(bytes.len() as u64),
                false => self.copy = Some(self.bring_back(root, kept, &bytes)?),
            }
        }
        if let Some(mut copy) = self.copy.take_if(|_| has_writer == Some(false)) {
            self.idle_at = Some(copy.stream_position()?);
        }
        Ok(may_grow)
    }

    /// Without one, a kept file is taken for litter.
    fn give_its_base_back(&self, root: &Dir, kept: &Path) -> io::Result<()> {
        if Bases::open_to_read(root)?.knows(kept) { Ok(()) } else { Bases::open(root)?.accept(kept, &self.base) }
    }

    fn bring_back(&self, root: &Dir, kept: &Path, bytes: &[u8]) -> io::Result<File> {
        // Git may have put an earlier state of it there.
        if peek(root, kept).is_ok_and(|there| !bytes.starts_with(&there)) {
            return Err(io::Error::other("another file has its name; move that away"));
        }
        let draft = draft_of(kept);
        self.give_its_base_back(root, kept)?;
        root.create_dir_all(folder_of(kept))?;
        let _or_it_is_not_there = root.remove_file(&draft);
        let mut copy = root.open_with(&draft, &creating(false))?;
        copy.write_all(bytes)?;
        root.rename(&draft, root, kept).map(|()| copy)
    }
}
