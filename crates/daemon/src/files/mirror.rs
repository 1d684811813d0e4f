//! `mirror`: an import of each file that is saved, and an export of each document that changes, until it is stopped.
//!
//! All that must outlast a kill is in the bases. What it keeps in memory only spares it looking at every file again.

use super::bases::BASES;
use super::export::{Exporter, Purpose};
use super::import::{Destination, Importer, Options, Source, Walk};
use super::names::{Paths, document_of};
use super::stamp::{PAUSE, Stamp};
use super::{Bases, FILES_AT_ONCE, Outcome, renames, warn};
use crate::client::Client;
use crate::files::decoding::Decoding;
use crate::http::documents::Listed;
use anyhow::{Context, Result};
use cap_std::fs::Dir;
use driftline_node::Folder;
use driftline_node::ids::RevisionTag;
use futures_util::{StreamExt, stream};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// Before a file that has failed is tried again, unless it is saved anew.
const TIME_TO_RETRY: Duration = Duration::from_secs(2);
/// A file that has grown at each of this many looks is a log, whose writer will not finish.
const LOOKS_AT_A_LOG: u32 = 8;

pub struct Watch<'a> {
    folder: &'a Folder,
    path: &'a Path,
    options: Options,
    root: Dir,
    files: BTreeMap<PathBuf, File>,
    /// By identity: the name and the file that each document had at the last look.
    documents: HashMap<String, (String, PathBuf)>,
    /// What was left out or could not be read at the last look, so that each is told once.
    notes: HashSet<String>,
}

#[derive(Default)]
struct File {
    stamp: Option<Stamp>,
    /// At how many looks in a row that had changed.
    restless: u32,
    /// The document has all that was saved in it.
    is_imported: bool,
    /// The document's version that it has.
    version: Option<RevisionTag>,
    /// The last one that was told, and when it last happened.
    failure: Option<(String, Instant)>,
}

impl<'a> Watch<'a> {
    pub fn open(folder: &'a Folder, path: &'a Path, decoding: Decoding) -> Result<Watch<'a>> {
        std::fs::create_dir_all(path).with_context(|| format!("cannot write in {}", path.display()))?;
        let source = Source::find(path).with_context(|| format!("cannot read {}", path.display()))?;
        anyhow::ensure!(path.join(BASES).exists(), "that folder is inside an export, or cannot be written");
        let (root, options) = ({ source }.root, Options::decoding(decoding));
        let (files, documents, notes) = Default::default();
        Ok(Watch { folder, path, options, root, files, documents, notes })
    }

    pub async fn run(&mut self, mut peer: Client, stop: impl Future<Output = ()>) {
        let mut stop = std::pin::pin!(stop);
        let mut last_failure = None;
        loop {
            let looked = tokio::select! {
                looked = async { tokio::join!(self.look(&peer), tokio::time::sleep(PAUSE)).0 } => looked,
                () = &mut stop => return,
            };
            let failure = looked.err().map(|error| format!("{error:#}; it is tried again"));
            failure.iter().filter(|_| failure != last_failure).for_each(|failure| warn(failure));
            // A peer may come back with another port or token.
            if let Some(restarted) = failure.as_ref().and_then(|_| Client::of(self.folder).ok()) {
                peer = restarted;
            }
            last_failure = failure;
        }
    }

    async fn look(&mut self, peer: &Client) -> Result<()> {
        self.notice_saves().with_context(|| format!("cannot read {}", self.path.display()))?;
        self.import_saves(peer).await?;
        self.export_changes(peer).await
    }

    fn notice_saves(&mut self) -> Result<()> {
        let walk = Walk::of(&self.root, Path::new(""), Some(&Bases::open_to_read(&self.root)?))?;
        let notes = HashSet::from_iter(walk.notes());
        notes.difference(&self.notes).for_each(|note| eprintln!("{note}"));
        self.notes = notes;
        for path in walk.files {
            self.files.entry(path).or_default();
        }
        let wanted = HashSet::<_>::from_iter(self.documents.values().map(|(_, path)| path));
        self.files.retain(|path, file| {
            let stamp = Stamp::of(&self.root, path);
            if stamp == file.stamp {
                file.restless = 0;
            } else {
                *file = File { stamp, restless: file.restless + 1, ..File::default() };
            }
            stamp.is_some() || wanted.contains(path)
        });
        Ok(())
    }

    async fn import_saves(&mut self, peer: &Client) -> Result<()> {
        let (bases, mut saves) = (Bases::open_to_read(&self.root)?, Vec::new());
        for (path, file) in &mut self.files {
            if !file.is_imported && file.restless.is_multiple_of(LOOKS_AT_A_LOG) && file.may_be_tried() {
                file.is_imported =
                    file.stamp.is_none() || self.root.read(path).is_ok_and(|bytes| bases.is_in_step(path, &bytes));
                saves.extend((!file.is_imported).then_some((path, file)));
            }
        }
        if saves.is_empty() {
            return Ok(());
        }
        let destination = &Destination::take_turn(self.folder, peer).await?;
        let (root, options, bases) = (&self.root, &self.options, &Bases::open(&self.root)?);
        let import = async |(path, file): (&PathBuf, &mut File)| {
            let import = async {
                let (name, bytes) =
                    (&document_of(&bases.spelling(path)).context("its name is not UTF-8")?, root.read(path)?);
                let has_grown =
                    || bases.get(path).ok().flatten().is_none_or(|it| bytes.starts_with(it.text.as_bytes()));
                let is_whole = file.restless == 0 && Stamp::of(root, path) == file.stamp;
                if !(is_whole || file.restless > 0 && bytes.ends_with(b"\n") && has_grown()) {
                    return Ok(None);
                }
                Importer { options, destination, bases: Some(bases), file: path, name }.import(&bytes).await.map(Some)
            };
            if let Some(outcome) = import.await.with_context(|| format!("cannot import {}", path.display())).transpose()
            {
                file.is_imported = file.tell(outcome);
            }
        };
        stream::iter(saves).for_each_concurrent(FILES_AT_ONCE, import).await;
        Ok(())
    }

    async fn export_changes(&mut self, peer: &Client) -> Result<()> {
        let all: Vec<Listed> = peer.get("/v1/docs").await?;
        let has_its_file = |it: &Listed| self.documents.get(&it.identity).is_some_and(|(name, _)| *name == it.name);
        let has_other_names = all.len() != self.documents.len() || !all.iter().all(has_its_file);
        if !has_other_names && !all.iter().any(|document| self.is_due(document)) {
            return Ok(());
        }
        let exporter = &Exporter { purpose: Purpose::Mirror, ..Exporter::open(peer, self.path).await? };
        if has_other_names {
            self.give_out_files(exporter, &all).await?;
        }
        let export = async |Listed { name, identity, version, .. }: &Listed| {
            let path = self.documents[identity].1.clone();
            (
                exporter.export(name, identity, &path).await.with_context(|| format!("cannot export {name}")),
                path,
                *version,
            )
        };
        let due = stream::iter(all.iter().filter(|document| self.is_due(document)));
        let exported: Vec<_> = due.map(export).buffer_unordered(FILES_AT_ONCE).collect().await;
        for (outcome, path, version) in exported {
            let (stamp, file) = (Stamp::of(&self.root, &path), self.files.entry(path.clone()).or_default());
            // If it has been saved to meanwhile, the next look finds a new stamp.
            let is_as_written = || self.root.read(&path).is_ok_and(|bytes| exporter.bases.is_in_step(&path, &bytes));
            if (stamp == file.stamp || is_as_written()) && file.tell(outcome) {
                (file.stamp, file.version, file.is_imported) = (stamp, Some(version), true);
            }
        }
        Ok(())
    }

    fn is_due(&self, document: &Listed) -> bool {
        let Some((_, path)) = self.documents.get(&document.identity) else { return false };
        self.files.get(path).is_none_or(|file| {
            file.version != Some(document.version) && file.is_imported && file.restless == 0 && file.may_be_tried()
        })
    }

    /// Follows renames, and takes away the untouched files of documents that have gone to the trash.
    async fn give_out_files(&mut self, exporter: &Exporter<'_>, all: &[Listed]) -> Result<()> {
        renames::follow(&self.root, &exporter.bases, &exporter.fleet, all, true)?;
        let mut paths = Paths::new(&self.root);
        let place = |it: &Listed| Ok((it.identity.clone(), (it.name.clone(), paths.of(&it.name)?)));
        let documents = all.iter().map(place).collect::<Result<HashMap<_, _>>>()?;
        let wanted = HashSet::<_>::from_iter(documents.values().map(|(_, path)| path));
        for path in self.files.keys().filter(|path| !wanted.contains(path)) {
            exporter.remove_if_trashed(path).await?;
        }
        let is_new = |(identity, place): &(&String, &(String, PathBuf))| self.documents.get(*identity) != Some(place);
        for (_, (_, path)) in documents.iter().filter(is_new) {
            self.files.get_mut(path).into_iter().for_each(|file| file.version = None);
        }
        self.documents = documents;
        Ok(())
    }
}

impl File {
    fn may_be_tried(&self) -> bool {
        self.failure.as_ref().is_none_or(|(_, at)| at.elapsed() >= TIME_TO_RETRY)
    }

    /// Returns whether it has succeeded. A failure that goes on is told once.
    fn tell(&mut self, outcome: Result<Outcome>) -> bool {
        let last = self.failure.take().map(|(failure, _)| failure);
        match outcome.map_err(|error| format!("{error:#}")) {
            Ok(Outcome::Warning(warning)) => warn(&warning),
            Ok(_) => {}
            Err(failure) => {
                (last.as_ref() != Some(&failure)).then(|| warn(&failure));
                self.failure = Some((failure, Instant::now()));
            }
        }
        self.failure.is_none()
    }
}
