//! Writing attachments to their files, and taking away the files of those that have gone elsewhere.

use super::{Attached, Attachment, Manner};
use crate::attachments::download;
use crate::files::bases::{draft_of, folder_of, kept_name};
use crate::files::names::Paths;
use crate::files::{Bases, Outcome, folders, warn};
use crate::platform::{free_bytes_beside, has_writer, rename_to_new, sync_folder};
use anyhow::{Context, Result, ensure};
use std::collections::HashSet;
use std::io;
use std::path::{Path, PathBuf};

/// As much as the peer leaves when it stores an attachment.
const KEPT_FREE_BYTES: u64 = 64 << 20;

impl Attached<'_> {
    /// Each attachment, with the file that it has or is to get.
    pub fn lay_out(&self) -> Vec<(&Attachment, io::Result<PathBuf>)> {
        let mut paths = Paths::giving_way_to(self.root, &self.protected);
        self.listed.values().map(|it| (it, paths.of(&it.path))).collect()
    }

    /// For the files that are yet to be written.
    pub fn warn_of_spellings(&self) {
        let mut paths = Paths::giving_way_to(self.root, &self.protected);
        self.listed.values().filter(|it| it.here).for_each(|it| drop(paths.of(&it.path)));
        paths.warnings().for_each(|warning| warn(&warning));
    }

    /// None if this peer has yet to get its bytes, and the file does not have them either.
    pub async fn export(&self, attachment: &Attachment, file: &Path) -> Result<Option<Outcome>> {
        let (Attachment { path: name, hash, .. }, bases) = (attachment, Bases::open_to_read(self.root)?);
        ensure!(!bases.knows(file), "{} is the file of a document; rename one of the two", file.display());
        let old = self.hash_of(file).await?;
        if old.as_ref() == Some(hash) {
            self.records.set(file, name, &[hash])?;
            return Ok(Some(Outcome::Unchanged));
        } else if !attachment.here {
            return Ok(None);
        }
        let mut spare = old.as_deref();
        if let Some(old) = old.as_ref().filter(|_| self.manner != Manner::Replace) {
            ensure!(
                self.records.get(file).map_or(self.known.contains(old), |it| it.hashes.contains(old)),
                "{} has changes that were not imported; import it first, or overwrite it with --replace",
                file.display()
            );
            spare = spare.filter(|_| self.held.contains(old));
            ensure!(
                spare.is_some() || self.manner == Manner::Mirror,
                "this peer lacks what {} has, and that may be its only copy, so it is left as it was; \
                 let the peer catch up, export to another folder, or overwrite it with --replace",
                file.display()
            );
        }
        let draft = draft_of(file);
        let written = async {
            self.write_draft(attachment, &bases, &draft, file).await?;
            self.records.write(file, name, &Vec::from_iter(old.iter().chain([hash]).map(String::as_str)), true)?;
            let aside = old.as_ref().map(|_| self.step_aside(file)).transpose()?;
            let placed = rename_to_new(self.root, &draft, file).and_then(|()| sync_folder(self.root, &folder_of(file)));
            if let Some(aside) = aside.as_ref().filter(|_| placed.is_err()) {
                let _or_a_new_file_is_there = rename_to_new(self.root, aside, file);
            }
            placed.with_context(|| format!("cannot write {}", file.display())).map(|()| aside)
        };
        let aside = written.await.inspect_err(|_| drop(self.root.remove_file(&draft)))?;
        self.records.set(file, name, &[hash])?;
        match aside {
            Some(aside) => self.remove_or_keep(&aside, file, spare).await.map(Some),
            None => Ok(Some(Outcome::Changed)),
        }
    }

    async fn write_draft(&self, attachment: &Attachment, bases: &Bases, draft: &Path, file: &Path) -> Result<()> {
        self.root.create_dir_all(folder_of(file))?;
        let _or_it_is_not_there = self.root.remove_file(draft);
        let mut written = bases.create_like(draft, file)?;
        // A mirror tries again and again, and its disk is mostly the peer's, which refuses all edits while that is full.
        let needed = attachment.size + if self.manner == Manner::Mirror { KEPT_FREE_BYTES } else { 0 };
        ensure!(free_bytes_beside(&written).is_none_or(|free| free >= needed), "the disk has no room for its file");
        download(self.peer, attachment, &mut written).await?;
        Ok(tokio::task::spawn_blocking(move || written.sync_all()).await??)
    }

    /// The files of attachments that have been renamed go, and under a mirror also those of attachments in the trash.
    /// `written` has the files that are now in step. Each result concerns one file, and names it.
    pub async fn tidy(&self, written: &HashSet<PathBuf>) -> Vec<Result<Outcome>> {
        let records = self.records.all();
        let (placed, others): (Vec<_>, Vec<_>) = records.iter().partition(|it| written.contains(&it.file));
        let placed_names = HashSet::<_>::from_iter(placed.iter().map(|it| &it.name));
        let placed_hashes = HashSet::<_>::from_iter(placed.iter().flat_map(|it| &it.hashes));
        let listed_hashes = HashSet::<_>::from_iter(self.listed.values().map(|it| &it.hash));
        let is_spare = |hash: &String| {
            placed_hashes.contains(hash)
                || self.manner == Manner::Mirror && self.held.contains(hash) && !listed_hashes.contains(hash)
        };
        let mut results = Vec::new();
        for record in others.iter().filter(|it| !self.listed.contains_key(&it.name) || placed_names.contains(&it.name))
        {
            let file = &record.file;
            let tidy = async {
                if !self.root.exists(file) {
                    return Ok(self.records.forget(file).map(|()| Outcome::Unchanged)?);
                } else if !record.hashes.iter().any(is_spare) {
                    return Ok(Outcome::Unchanged);
                }
                let hash = self.hash_of(file).await?.filter(|it| record.hashes.contains(it) && is_spare(it));
                let Some(hash) = hash else { return Ok(Outcome::Unchanged) };
                let outcome = self.remove_or_keep(&self.step_aside(file)?, file, Some(&hash)).await?;
                self.records.forget(file)?;
                folders::remove_empty(self.root, file, |_| false);
                anyhow::Ok(outcome)
            };
            results.push(tidy.await.with_context(|| format!("cannot remove {}", file.display())));
        }
        results
    }

    /// A rename over a file, or its removal, would destroy a save of this moment.
    pub(super) fn step_aside(&self, file: &Path) -> io::Result<PathBuf> {
        let aside = kept_name(file);
        rename_to_new(self.root, file, &aside).map(|()| aside)
    }

    /// For a file that has stepped `aside` from its `place`. It goes if it still has the `spare` hash.
    async fn remove_or_keep(&self, aside: &Path, place: &Path, spare: Option<&str>) -> Result<Outcome> {
        // In this order, since a writer may add its last bytes and then close.
        let is_open = has_writer(self.root, aside) == Some(true);
        if !is_open && self.hash_of(aside).await?.as_deref() == spare {
            self.root.remove_file(aside)?;
            return Ok(Outcome::Changed);
        }
        let why = if spare.is_some() { "was being written to" } else { "had bytes that this peer lacks" };
        let (place, aside) = (place.display(), aside.display());
        Ok(Outcome::Warning(format!("{place} {why}, so it is kept as {aside}; rename that to have it imported")))
    }
}
