//! `mirror`: an import of each file that is saved, and an export of each document that changes, until it is stopped.
//!
//! All that must outlast a kill is in the bases. What it keeps in memory spares it looking at every file again.

use super::attached;
use super::base::Base;
use super::bases::{Announcement, BASES, has_a_kept_name, is_kept};
use super::decoding::Decoding;
use super::export::{Exporter, Purpose};
use super::import::{Destination, Importer, Options, Source, Walk};
use super::names::document_of;
use super::rotation::begin_anew_if_moved;
use super::saved::{Save, end_of_whole_lines};
use super::stamp::{PAUSE, Stamp};
use super::versions::Reads;
use super::writes::{Stage, Writes, peek};
use super::{Bases, FILES_AT_ONCE, Outcome, tell, warn};
use crate::client::Client;
use crate::http::documents::Listed;
use crate::platform::{Tripwire, has_other_names, has_writer};
use anyhow::{Context, Result};
use cap_std::fs::Dir;
use driftline_node::Folder;
use driftline_node::ids::RevisionTag;
use futures_util::{StreamExt, stream};
use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, Instant};

/// Before a file that has failed is tried again, unless it is saved anew.
const TIME_TO_RETRY: Duration = Duration::from_secs(2);
/// A file that has changed at each of this many looks is a log, whose writer will not finish.
const LOOKS_AT_A_LOG: u32 = 8;
/// A program that has a file open for longer than this may never close it, so what looks whole is then imported.
const TIME_TO_FINISH: Duration = Duration::from_secs(5);
/// Each takes a page of memory.
const MAX_TRIPWIRES: usize = 10_000;

pub struct Watch {
    folder: Folder,
    path: PathBuf,
    options: Options,
    root: Dir,
    files: BTreeMap<PathBuf, File>,
    writes: Writes,
    attachments: Rc<attached::Mirror>,
    /// By identity: the name that each document had at the last look, and its file if it could be given one.
    documents: HashMap<String, (String, Option<PathBuf>)>,
    /// What was left out or could not be read at the last look, so that each is told once.
    notes: HashSet<String>,
    /// The same for the last layout, and when that was made.
    troubles: (HashSet<String>, Instant),
    /// The folder had no bases at the start, and has not been filled yet.
    is_new: bool,
    has_looked: bool,
    /// One has got a base that the last layout did not know of.
    has_a_stray_file: bool,
    /// Tells `export` that a mirror runs.
    announcement: Option<Announcement>,
    /// [`TIME_TO_FINISH`], but in tests.
    pub patience: Duration,
}

#[derive(Default)]
struct File {
    stamp: Option<Stamp>,
    /// The last that it had with the text of its base.
    former_stamp: Option<Stamp>,
    /// At how many looks in a row that had changed.
    restless: u32,
    /// The document has all that was saved in it.
    is_imported: bool,
    /// The document's version that it has.
    version: Option<RevisionTag>,
    /// The last one that was told, and when it last happened.
    failure: Option<(String, Instant)>,
    /// From when it last got a base.
    tripwire: Option<Tripwire>,
    /// It lay in a new folder, and so may be a copy of a document from elsewhere.
    was_found: bool,
    /// A look has missed it since it was last in step.
    was_gone: bool,
    /// Since when some of it has been held back, because a program has it open.
    unfinished_since: Option<Instant>,
    /// It counts as imported without that, for as long as a program has it open.
    has_half_a_line: bool,
    /// Of the writes that are not imported.
    stage: Option<Stage>,
    reads: Reads,
    /// One was taken back before its import, so an editor may have lines that the next will seem to be the first with.
    has_missed_a_save: bool,
}

impl Watch {
    pub fn open(folder: &Folder, path: &Path, decoding: Decoding) -> Result<Watch> {
        let is_new = !path.join(BASES).exists();
        let (root, options) = (open_root(path)?, Options::of_a_mirror(path, decoding));
        let (files, documents, notes, troubles, has_looked) = Default::default();
        let (folder, path) = (folder.clone(), path.into());
        Ok(Watch {
            folder,
            path,
            options,
            root,
            files,
            writes: Writes::new(),
            attachments: Rc::new(attached::Mirror::new(decoding)),
            documents,
            notes,
            troubles: (troubles, Instant::now()),
            is_new,
            has_looked,
            has_a_stray_file: false,
            announcement: None,
            patience: TIME_TO_FINISH,
        })
    }

    pub async fn run(&mut self, peer: Client, stop: impl Future<Output = ()>) {
        let (attachments, folder, path) = (self.attachments.clone(), self.folder.clone(), self.path.clone());
        tokio::select! {
            () = self.keep_looking(peer.clone()) => {}
            () = attachments.run(&folder, &path, peer) => {}
            () = stop => {}
        }
    }

    async fn keep_looking(&mut self, mut peer: Client) {
        let mut last_failure = None;
        let _or_files_go_by_their_endings = self.attachments.learn_names(&peer).await;
        loop {
            let looked = tokio::join!(self.look(&peer), tokio::time::sleep(PAUSE)).0;
            let failure = looked.err().map(|error| format!("{error:#}; it is tried again"));
            failure.iter().filter(|_| failure != last_failure).for_each(|failure| warn(failure));
            // A peer may come back with another port or token.
            if let Some(restarted) = failure.as_ref().and_then(|_| Client::of(&self.folder).ok()) {
                peer = restarted;
            }
            last_failure = failure;
        }
    }

    /// The next look tries all that has failed again, and tells of it anew.
    pub fn forget_failures(&mut self) {
        self.files.values_mut().for_each(|file| file.failure = None);
        if !std::mem::take(&mut self.troubles.0).is_empty() {
            self.documents.clear();
        }
    }

    /// A save is imported by the second look that finds it.
    pub async fn look(&mut self, peer: &Client) -> Result<()> {
        let has_bases = self.path.join(BASES).exists();
        if has_bases {
            // Another folder may have been put in its place.
            self.root = Dir::open_ambient_dir(&self.path, cap_std::ambient_authority())?;
        } else {
            self.root = open_root(&self.path)?;
            warn(&format!("{} has gone, so the folder is taken up anew", self.path.join(BASES).display()));
            (self.files, self.documents) = Default::default();
        }
        self.notice_saves(self.is_new || !has_bases).with_context(|| format!("cannot read {}", self.path.display()))?;
        let imported = self.import_saves(peer).await;
        self.writes.forget(|path| {
            self.files.get(path).is_some_and(|file| file.is_imported && Stamp::of(&self.root, path) == file.stamp)
        });
        imported?;
        self.remove_spent_files()?;
        self.export_changes(peer).await?;
        self.is_new = false;
        Ok(())
    }

    fn notice_saves(&mut self, was_found: bool) -> Result<()> {
        let bases = Bases::open_to_read(&self.root)?;
        self.announcement = bases.announce_a_mirror().ok();
        bases.bring_back_kept_files();
        let mut walk = Walk::of(&self.root, Path::new(""), Some(&bases))?;
        let gone = self.files.iter().filter(|(path, it)| it.stamp.is_some() && walk.files.binary_search(path).is_err());
        // One that cannot be begun is put back.
        if gone.filter(|(path, it)| begin_anew_if_moved(&bases, &walk, path, it.former_stamp).unwrap_or(false)).count()
            > 0
        {
            walk = Walk::of(&self.root, Path::new(""), Some(&bases))?;
        }
        let is_text = |path: &Path| self.files.get(path).is_some_and(|it| it.is_imported && it.stamp.is_some());
        self.attachments.take_from(&mut walk.files, &bases, is_text);
        if !self.attachments.is_in_a_pass.get() {
            let notes = HashSet::from_iter(walk.notes());
            notes.difference(&self.notes).for_each(|note| tell(note));
            self.notes = notes;
        }
        for path in &walk.files {
            self.files.entry(path.clone()).or_insert_with(|| File { was_gone: self.has_looked, ..File::default() });
        }
        self.has_looked = true;
        let wanted = HashSet::<_>::from_iter(self.documents.values().filter_map(|(_, path)| path.as_ref()));
        self.files.retain(|path, file| {
            let stamp = walk.files.binary_search(path).ok().and_then(|_| Stamp::of(&self.root, path));
            if stamp == file.stamp {
                file.restless = 0;
                if file.has_half_a_line && has_writer(&self.root, path) != Some(true) {
                    (file.has_half_a_line, file.is_imported) = (false, false);
                }
            } else {
                let (restless, tripwire) = (file.restless + 1, file.tripwire.take());
                let (was_gone, unfinished_since) = (file.was_gone || stamp.is_none(), file.unfinished_since);
                *file = File {
                    stamp,
                    former_stamp: file.former_stamp,
                    restless,
                    tripwire,
                    was_found,
                    was_gone,
                    unfinished_since,
                    has_missed_a_save: file.has_missed_a_save || stamp.is_none() && !file.is_imported,
                    ..File::default()
                };
            }
            stamp.is_some() || wanted.contains(path)
        });
        self.writes.follow(&self.root, &walk.folders, &walk.files);
        for (path, file) in &mut self.files {
            (file.stage, file.reads) = (self.writes.stage_of(path), self.writes.reads_of(path));
        }
        Ok(())
    }

    async fn import_saves(&mut self, peer: &Client) -> Result<()> {
        let (bases, mut saves) = (Bases::open_to_read(&self.root)?, Vec::new());
        let mut spare_tripwires = self.spare_tripwires();
        for (path, file) in &mut self.files {
            if !file.is_imported && file.restless.is_multiple_of(LOOKS_AT_A_LOG) && file.may_be_tried() {
                // Before the file is read, so that no later save escapes it.
                let tripwire = spare_tripwires.next().and_then(|_| Tripwire::lay(&self.root, path));
                file.is_imported =
                    file.stamp.is_none() || peek(&self.root, path).is_ok_and(|bytes| bases.is_in_step(path, &bytes));
                file.was_gone &= !file.is_imported || file.stamp.is_none();
                if !file.is_imported {
                    saves.push((path, file, tripwire));
                } else if file.may_have_paused(&self.root, path, self.patience) {
                    file.is_imported = false;
                } else {
                    (file.tripwire, file.unfinished_since) = (tripwire, None);
                    file.former_stamp = file.stamp.or(file.former_stamp);
                    file.has_missed_a_save |= file.stage == Some(Stage::WrittenAgain);
                }
            }
        }
        if saves.is_empty() {
            return Ok(());
        }
        // Its first import may have been stopped, and its document been given another file since.
        let given = HashSet::<_>::from_iter(self.documents.values().filter_map(|(_, path)| path.as_ref()));
        self.has_a_stray_file |= saves.iter().any(|(path, ..)| {
            !given.contains(path) && !has_a_kept_name(path) && bases.proposed(path).is_ok_and(|it| it.is_some())
        });
        let destination = &Destination::take_turn(&self.folder, peer).await?;
        let (options, bases) = (&self.options, &Bases::open(&self.root)?);
        let writes = &RefCell::new(&mut self.writes);
        let import = async |(path, file, tripwire): (&PathBuf, &mut File, Option<Tripwire>)| {
            let (mut is_whole, old_base) = (false, bases.stamp_of(path));
            let import = async {
                let name = &document_of(&bases.spelling(path)).context("its name is not UTF-8")?;
                let Some(save) = file.read(bases, path, tripwire.is_some(), self.patience, &mut is_whole)? else {
                    return Ok(None);
                };
                Importer { options, destination, bases: Some(bases), file: path, name }.import(&save).await.map(Some)
            };
            if let Some(outcome) = import.await.with_context(|| format!("cannot import {}", path.display())).transpose()
                && file.tell(outcome)
            {
                if bases.stamp_of(path) != old_base {
                    // An export may follow in this look.
                    file.reads = writes.borrow_mut().has_a_new_base(path);
                }
                file.former_stamp = file.stamp;
                // A file that is begun anew is not from that editor.
                file.has_missed_a_save &= file.was_gone;
                (file.is_imported, file.tripwire, file.was_gone) = (is_whole, tripwire, false);
                file.unfinished_since.take_if(|_| is_whole || file.restless > 0);
            }
        };
        stream::iter(saves).for_each_concurrent(FILES_AT_ONCE, import).await;
        Ok(())
    }

    fn spare_tripwires(&self) -> std::ops::Range<usize> {
        self.files.values().filter(|file| file.tripwire.is_some() && file.is_imported).count()..MAX_TRIPWIRES
    }

    fn remove_spent_files(&mut self) -> Result<()> {
        for (path, file) in &mut self.files {
            if has_a_kept_name(path) && file.is_imported && has_writer(&self.root, path) != Some(true) {
                let bases = Bases::open(&self.root)?;
                if let Some(base) = bases.get(path).ok().flatten().filter(|base| is_kept(path, base)) {
                    let removed = bases.remove_if_spent(path, &base).map(|_| Outcome::Changed);
                    file.tell(removed.with_context(|| format!("cannot remove {}", path.display())));
                }
            }
        }
        Ok(())
    }

    async fn export_changes(&mut self, peer: &Client) -> Result<()> {
        let all: Vec<Listed> = peer.get("/v1/docs").await?;
        let has_its_file = |it: &Listed| {
            self.documents.get(&it.identity).is_some_and(|(name, _)| *name == it.name)
                && self.file_if_due(it).is_none_or(|path| self.files.get(path).is_some_and(|file| file.stamp.is_some()))
        };
        let needs_layout = self.has_a_stray_file
            || all.len() != self.documents.len()
            || !all.iter().all(has_its_file)
            || !self.troubles.0.is_empty() && self.troubles.1.elapsed() >= TIME_TO_RETRY;
        if !needs_layout && all.iter().all(|document| self.file_if_due(document).is_none()) {
            return Ok(());
        }
        let purpose = if self.is_new { Purpose::NewMirror } else { Purpose::Mirror };
        let path = self.path.clone();
        let with_half_a_line = self.files.iter().filter(|it| it.1.has_half_a_line).map(|it| it.0.clone()).collect();
        let mut exporter = Exporter { purpose, with_half_a_line, ..Exporter::open(peer, &path).await? };
        if needs_layout {
            self.give_out_files(&exporter, &all).await?;
            self.has_a_stray_file = false;
        }
        for path in all.iter().filter_map(|it| self.file_if_due(it)) {
            let reads = self.files.get(path).map_or(Reads::UNSEEN, |file| file.reads(&self.root, path));
            exporter.reads.insert(path.clone(), reads);
        }
        let exporter = &exporter;
        let export = async |(Listed { name, identity, version, .. }, path): (&Listed, PathBuf)| {
            let outcome = exporter.export(name, identity, &path).await;
            (outcome.with_context(|| format!("cannot export {name}")), path, *version)
        };
        let due = stream::iter(all.iter().filter_map(|it| Some((it, self.file_if_due(it)?.clone()))));
        let exported: Vec<_> = due.map(export).buffer_unordered(FILES_AT_ONCE).collect().await;
        let mut spare_tripwires = self.spare_tripwires();
        for (outcome, path, version) in exported {
            let (stamp, file) = (Stamp::of(&self.root, &path), self.files.entry(path.clone()).or_default());
            let is_new_file = match &outcome {
                Ok(outcome) => !matches!(outcome, Outcome::Unchanged),
                // It may have failed after the swap.
                Err(_) => file.tripwire.as_ref().is_some_and(|it| !it.is_intact(&self.root, &path)),
            };
            if is_new_file && outcome.is_ok() && stamp != file.stamp {
                self.writes.has_a_new_base(&path);
            }
            if is_new_file {
                file.tripwire = spare_tripwires.next().and_then(|_| Tripwire::lay(&self.root, &path));
            }
            // If it has been saved to meanwhile, the next look finds a new stamp.
            let is_as_written = stamp == file.stamp
                || peek(&self.root, &path).is_ok_and(|bytes| exporter.bases.is_in_step(&path, &bytes));
            // That save may have emptied the file just before the tripwire was laid.
            file.tripwire.take_if(|_| !is_as_written && is_new_file);
            let has_succeeded = (is_as_written || outcome.is_ok()) && file.tell(outcome);
            // A file with no base may have been left to this export, as the start of a text that has changed since.
            file.is_imported &= has_succeeded || exporter.bases.knows(&path);
            if has_succeeded && is_as_written {
                (file.stamp, file.version, file.is_imported) = (stamp, Some(version), true);
                (file.was_gone, file.unfinished_since, file.former_stamp) = (false, None, stamp);
            }
        }
        Ok(())
    }

    fn file_if_due(&self, document: &Listed) -> Option<&PathBuf> {
        self.documents.get(&document.identity)?.1.as_ref().filter(|&path| {
            self.files.get(path).is_none_or(|file| {
                file.version != Some(document.version) && file.is_imported && file.restless == 0 && file.may_be_tried()
            })
        })
    }

    async fn give_out_files(&mut self, exporter: &Exporter<'_>, all: &[Listed]) -> Result<()> {
        let mut layout = exporter.lay_out(all).await?;
        let earlier = std::mem::take(&mut self.documents);
        for Listed { name, identity, .. } in all {
            let path = layout.file_of(identity);
            let place =
                (name.clone(), path.map_err(|it| layout.troubles.push(format!("cannot export {name}: {it}"))).ok());
            if let Some(path) = place.1.as_ref().filter(|_| earlier.get(identity) != Some(&place)) {
                self.files.get_mut(path).into_iter().for_each(|file| file.version = None);
            }
            self.documents.insert(identity.clone(), place);
        }
        // A file with no base may have been left to a document that has gone since.
        let given = HashSet::<_>::from_iter(self.documents.values().filter_map(|(_, path)| path.as_ref()));
        for (path, file) in self.files.iter_mut().filter(|(path, _)| !given.contains(path)) {
            file.is_imported &= exporter.bases.knows(path);
        }
        let troubles = HashSet::from_iter(layout.troubles);
        troubles.difference(&self.troubles.0).for_each(|trouble| warn(trouble));
        self.troubles = (troubles, Instant::now());
        Ok(())
    }
}

fn open_root(path: &Path) -> Result<Dir> {
    std::fs::create_dir_all(path).with_context(|| format!("cannot write in {}", path.display()))?;
    let source = Source::find(path).with_context(|| format!("cannot read {}", path.display()))?;
    anyhow::ensure!(path.join(BASES).exists(), "that folder is inside an export, or cannot be written");
    Ok(source.root)
}

impl File {
    fn reads(&self, root: &Dir, path: &Path) -> Reads {
        let is_watched = !self.was_gone && root.metadata(path).is_ok_and(|it| !has_other_names(&it));
        if is_watched { self.reads } else { self.reads.and(Reads::UNSEEN) }
    }

    /// None if it is in the middle of a save. Of a log that is being written, a last half line is left out.
    fn read(
        &mut self,
        bases: &Bases,
        path: &Path,
        takes_a_tripwire: bool,
        patience: Duration,
        is_whole: &mut bool,
    ) -> Result<Option<Save>> {
        let root = &bases.root;
        let mut save = Save { is_new_work: !self.was_found, was_gone: self.was_gone, ..Save::read(root, path)? };
        save.is_appended = self.tripwire.as_ref().is_some_and(|it| it.is_intact(root, path));
        (save.stage, save.reads) = (self.stage, self.reads(root, path));
        // A write by way of a hard link is announced only in the folder of that link.
        save.may_be_several = matches!(self.stage, Some(Stage::WrittenAgain | Stage::Unknown))
            || save.is_unfinished
            || self.has_missed_a_save
            || root.metadata(path).is_ok_and(|it| has_other_names(&it));
        save.former_stamp = self.former_stamp;
        save.former_file = self.tripwire.as_ref().map(Tripwire::file_number);
        save.may_be_appended = self.tripwire.is_none() && (takes_a_tripwire || save.is_unfinished);
        if self.restless == 0 && Stamp::of(root, path) != self.stamp {
            return Ok(None);
        }
        let may_finish =
            save.is_unfinished && self.unfinished_since.get_or_insert_with(Instant::now).elapsed() < patience;
        let is_rewritten = |bytes: &[u8]| match bases
            .proposed(path)
            .and_then(|it| it.map_or_else(|| bases.get(path), |it| Ok(Some(it))))
        {
            Ok(Some(Base { text, versions: Some(versions), .. })) if text.is_empty() => versions.has_had_lines(),
            Ok(Some(base)) => !base.is_start_of(bytes),
            _ => bases.vacated(path).is_some(),
        };
        let end = end_of_whole_lines(&save.bytes);
        if self.restless == 0 && !may_finish {
            // "-2" may become "-25.5" at any time.
            let is_of_a_log =
                |&end: &usize| save.is_unfinished && end < save.bytes.len() && !is_rewritten(&save.bytes[..end]);
            let end = end.filter(is_of_a_log);
            (*is_whole, self.has_half_a_line) = (true, end.is_some());
            save.bytes.truncate(end.unwrap_or(usize::MAX));
            return Ok(Some(save));
        }
        let was_emptied = self.tripwire.is_some() && !save.is_appended;
        let Some(end) = end.filter(|_| !may_finish || !was_emptied) else { return Ok(None) };
        *is_whole = self.restless == 0 && end == save.bytes.len();
        save.bytes.truncate(end);
        Ok((!may_finish || !is_rewritten(&save.bytes)).then_some(Save { is_unfinished: true, ..save }))
    }

    /// Whether a save may have paused just where the old text ended.
    fn may_have_paused(&mut self, root: &Dir, path: &Path, patience: Duration) -> bool {
        self.tripwire.as_ref().is_some_and(|it| !it.is_intact(root, path))
            && has_writer(root, path) == Some(true)
            && self.unfinished_since.get_or_insert_with(Instant::now).elapsed() < patience
    }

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
