//! `mirror`: an import of each file that is saved, and an export of each document that changes, until it is stopped.
//!
//! All that must outlast a kill is in the bases. What it keeps in memory spares it looking at every file again.
//! It works in **looks**, four a second while any file is unsettled, and otherwise when the folder or the peer has news.

mod file;
mod files;
mod lifelines;
mod listing;
mod lookout;
mod spare_bases;

use super::attached;
use super::bases::{Announcement, BASES, has_a_kept_name, is_kept};
use super::decoding::Decoding;
use super::export::{Exporter, Purpose};
use super::import::{Destination, Importer, Options, Source, Walk};
use super::names::document_of;
use super::rotation::{AwaitsItsArchive, begin_anew_if_moved};
use super::stamp::{PAUSE, Stamp};
use super::versions::Reads;
use super::writes::{Stage, Writes, peek};
use super::{Bases, FILES_AT_ONCE, Outcome, tell, warn};
use crate::client::Client;
use crate::http::doc_versions::DocVersion;
use crate::platform::{Changed, Tripwire, has_writer};
use anyhow::{Context, Result};
use cap_std::fs::Dir;
use driftline_node::Folder;
use file::File;
use files::Files;
use futures_util::{StreamExt, stream};
use lifelines::Lifelines;
use listing::Listing;
use lookout::Lookout;
use spare_bases::SpareBases;
use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, Instant};
use tokio::time::sleep;

/// Before a file that has failed is tried again, unless it is saved anew.
const TIME_TO_RETRY: Duration = Duration::from_secs(2);
/// A file that has changed at each of this many looks is a log, whose writer will not finish.
const LOOKS_AT_A_LOG: u32 = 8;
/// A program that has a file open for longer than this may never close it, so what looks whole is then imported.
const TIME_TO_FINISH: Duration = Duration::from_secs(5);
/// Nothing announces that the folder's path has come to lead elsewhere, so that is asked this often.
const BETWEEN_CHECKS: Duration = Duration::from_secs(1);
/// Each takes a page of memory.
const MAX_TRIPWIRES: usize = 10_000;
/// Such a file gets one beyond those. Without it, each line that a logger adds would be compared with all the others.
const LONG_FILE_BYTES: u64 = 256 << 10;

pub struct Watch {
    folder: Folder,
    path: PathBuf,
    options: Options,
    root: Dir,
    files: Files,
    /// The last one, without attachments, unless a file may have come or gone since.
    walk: Option<Walk>,
    lookout: Lookout,
    listing: Listing,
    writes: Writes,
    lifelines: Lifelines,
    spare_bases: SpareBases,
    attachments: Rc<attached::Mirror>,
    /// By identity: the name that each document had at the last look, and its file if it could be given one.
    documents: HashMap<String, (String, Option<PathBuf>)>,
    /// The identities of those that have one, by their files.
    owners: HashMap<PathBuf, String>,
    /// What was left out or could not be read at the last look, so that each is told once.
    notes: HashSet<String>,
    /// The same for the last layout, and when that was made.
    troubles: (HashSet<String>, Instant),
    /// Those of that layout which need no retry.
    strays: HashSet<String>,
    /// The folder had no bases at the start, and has not been filled yet.
    is_new: bool,
    has_looked: bool,
    /// One has got a base that the last layout did not know of.
    has_a_stray_file: bool,
    /// Tells `export` that a mirror runs.
    announcement: Option<Announcement>,
    /// [`TIME_TO_FINISH`], but in tests.
    pub patience: Duration,
    /// [`MAX_TRIPWIRES`], but in tests.
    pub max_tripwires: usize,
}

impl Watch {
    pub fn open(folder: &Folder, path: &Path, decoding: Decoding) -> Result<Watch> {
        let is_new = !path.join(BASES).exists();
        let (root, options) = (open_root(path)?, Options::of_a_mirror(path, decoding));
        let (files, lookout, listing, documents, owners, notes, troubles, has_looked) = Default::default();
        let (folder, path) = (folder.clone(), path.into());
        Ok(Watch {
            folder,
            path,
            options,
            root,
            files,
            walk: None,
            lookout,
            listing,
            writes: Writes::new(),
            lifelines: Lifelines::default(),
            spare_bases: SpareBases::default(),
            strays: HashSet::new(),
            attachments: Rc::new(attached::Mirror::new(decoding)),
            documents,
            owners,
            notes,
            troubles: (troubles, Instant::now()),
            is_new,
            has_looked,
            has_a_stray_file: true,
            announcement: None,
            patience: TIME_TO_FINISH,
            max_tripwires: MAX_TRIPWIRES,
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
            let looked = tokio::join!(self.look(&peer), sleep(PAUSE)).0;
            let failure = looked.err().map(|error| format!("{error:#}; it is tried again"));
            failure.iter().filter(|_| failure != last_failure).for_each(|failure| warn(failure));
            // A peer may come back with another port or token.
            if let Some(restarted) = failure.as_ref().and_then(|_| Client::of(&self.folder).ok()) {
                peer = restarted;
            }
            last_failure = failure;
            if last_failure.is_none() {
                self.wait_for_news(&peer).await;
            }
        }
    }

    /// Returns at once if the last look has left anything for the next.
    async fn wait_for_news(&mut self, peer: &Client) {
        if !self.files.awake.is_empty()
            || !self.lifelines.is_empty()
            || self.walk.is_none()
            || self.has_a_stray_file
            || !self.troubles.0.is_empty()
        {
            return;
        }
        let Watch { lookout, listing, writes, path, .. } = self;
        let of_the_folder = async {
            let open = || Dir::open_ambient_dir(&path, cap_std::ambient_authority());
            while open().is_ok_and(|root| !lookout.is_scan_due(&root)) {
                tokio::select! {
                    () = lookout.wait() => return sleep(PAUSE / 4).await,
                    // An editor opens a file more than once, and that is to count as one load.
                    () = writes.wait() => return sleep(PAUSE / 2).await,
                    () = sleep(BETWEEN_CHECKS) => {}
                }
            }
        };
        let of_the_peer = async {
            while !listing.has_news() && listing.refresh(peer, true).await.is_ok() {
                if !listing.has_news() {
                    // Only hidden documents have changed, and they may go on doing so.
                    sleep(PAUSE).await;
                }
            }
        };
        tokio::select! {
            () = of_the_folder => {}
            () = of_the_peer => {}
        }
    }

    /// The next look tries all that has failed again, and tells of it anew.
    pub fn forget_failures(&mut self) {
        self.files.awake.values_mut().for_each(|file| file.failure = None);
        if !std::mem::take(&mut self.troubles.0).is_empty() {
            (self.documents, self.owners) = Default::default();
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
            (self.files, self.documents, self.owners, self.lookout) = Default::default();
            let _or_those_files_are_taken_up_without = std::mem::take(&mut self.spare_bases).give_back(&self.root);
        }
        let noticed = self.notice_saves(self.is_new || !has_bases).inspect_err(|_| self.lookout.scan_next_time());
        noticed.with_context(|| format!("cannot read {}", self.path.display()))?;
        self.lifelines.relay(&self.root);
        let imported = self.import_saves(peer).await;
        self.writes.forget(|path| {
            self.files.get(path).is_some_and(|file| file.is_imported && Stamp::of(&self.root, path) == file.stamp)
        });
        self.lifelines.follow(&self.root, self.files.awake.keys());
        imported?;
        self.remove_spent_files()?;
        self.export_changes(peer).await?;
        self.is_new = false;
        self.listing.mark_as_seen();
        self.spare_bases.renew(&self.root, self.files.awake.iter().map(|(path, file)| (path, file.stamp)));
        self.files.put_to_sleep(|path, file| {
            let document = self.owners.get(path).and_then(|identity| self.listing.get(identity));
            document.is_none_or(|it| file.version == Some(it.version))
                && self.lookout.is_watched(path)
                && !has_a_kept_name(path)
        });
        Ok(())
    }

    fn notice_saves(&mut self, was_found: bool) -> Result<()> {
        let bases = Bases::open_to_read(&self.root)?;
        self.announcement = bases.announce_a_mirror().ok();
        bases.bring_back_kept_files();
        let last = self.walk.take();
        let has_new_names = self.wake_what_has_changed();
        let last = last.filter(|last| !has_new_names && self.is_still_true(last, &bases));
        let has_walked = last.is_none();
        let walk = last.map_or_else(|| self.walk_anew(&bases), Ok)?;
        self.files.awake.retain(|path, file| {
            let stamp = walk.files.binary_search(path).ok().and_then(|_| {
                self.lookout.watch_file(&self.root, path);
                Stamp::of(&self.root, path)
            });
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
            stamp.is_some() || self.owners.contains_key(path)
        });
        self.writes.follow(&self.root, &walk.folders, &walk.files, has_walked);
        for (path, file) in &mut self.files.awake {
            (file.stage, file.reads) = (self.writes.stage_of(path), self.writes.reads_of(path));
        }
        // During a pass, what it has left out has not been told.
        self.walk = Some(walk).filter(|_| !has_walked || !self.attachments.is_in_a_pass.get());
        Ok(())
    }

    /// Returns whether a file may have changed that it does not know as a text.
    fn wake_what_has_changed(&mut self) -> bool {
        let Changed { files, is_anything } = self.lookout.take(&self.root);
        if is_anything {
            self.files.wake_each(&self.writes, |_| true);
            return true;
        }
        files.iter().filter(|path| self.files.wake(path, &self.writes).is_none()).count() > 0
    }

    /// Whether a new walk would say the same of the files that are awake.
    fn is_still_true(&self, walk: &Walk, bases: &Bases) -> bool {
        self.files.awake.keys().all(|path| {
            let may_be_no_text = || Walk::may_leave_out(&self.root, path) || self.attachments.claims(path, bases);
            let is_there = Stamp::of(&self.root, path).is_some();
            is_there == walk.files.binary_search(path).is_ok() && (!is_there || bases.knows(path) || !may_be_no_text())
        })
    }

    /// Wakes the files that have come or gone.
    fn walk_anew(&mut self, bases: &Bases) -> Result<Walk> {
        let mut walk = Walk::of(&self.root, Path::new(""), Some(bases))?;
        let found = HashSet::<&Path>::from_iter(walk.files.iter().map(|it| &**it));
        self.files.wake_each(&self.writes, |path| !found.contains(path));
        let gone = self.files.awake.iter().filter(|&(path, it)| it.stamp.is_some() && !found.contains(&**path));
        // One that cannot be begun is put back.
        if gone.filter(|(path, it)| begin_anew_if_moved(bases, &walk, path, it.former_stamp).unwrap_or(false)).count()
            > 0
        {
            walk = Walk::of(&self.root, Path::new(""), Some(bases))?;
        }
        self.lookout.follow(&self.root, &walk);
        let is_text = |path: &Path| self.files.get(path).is_some_and(|it| it.is_imported && it.stamp.is_some());
        self.attachments.take_from(&mut walk.files, bases, is_text);
        self.attachments.for_each_file(|file| self.lookout.watch_file(&self.root, file));
        if !self.attachments.is_in_a_pass.get() {
            let notes = HashSet::from_iter(walk.notes());
            notes.difference(&self.notes).for_each(|note| tell(note));
            self.notes = notes;
        }
        for path in &walk.files {
            if self.files.get(path).is_none() {
                self.files.awake.insert(path.clone(), File { was_gone: self.has_looked, ..File::default() });
            }
        }
        self.has_looked = true;
        Ok(walk)
    }

    async fn import_saves(&mut self, peer: &Client) -> Result<()> {
        let (bases, mut saves) = (Bases::open_to_read(&self.root)?, Vec::new());
        let mut spare_tripwires = self.files.spare_tripwires(self.max_tripwires);
        for (path, file) in &mut self.files.awake {
            if !file.is_imported && file.restless.is_multiple_of(LOOKS_AT_A_LOG) && file.may_be_tried() {
                // Before the file is read, so that no later save escapes it.
                let tripwire = lay_tripwire(&self.root, path, file.stamp, &mut spare_tripwires);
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
        self.has_a_stray_file |= saves.iter().any(|&(path, ..)| {
            !self.owners.contains_key(path)
                && !has_a_kept_name(path)
                && bases.proposed(path).is_ok_and(|it| it.is_some())
        });
        let destination = &Destination::take_turn(&self.folder, peer).await?;
        let (options, bases) = (&self.options, &Bases::open(&self.root)?);
        let (writes, has_a_stray_file) = (&RefCell::new(&mut self.writes), Cell::from_mut(&mut self.has_a_stray_file));
        let import = async |(path, file, tripwire): &mut (&PathBuf, &mut File, Option<Tripwire>), may_wait: bool| {
            let path = *path;
            let (mut is_whole, old_base) = (false, bases.stamp_of(path));
            let import = async {
                let name = &document_of(&bases.spelling(path)).context("its name is not UTF-8")?;
                let Some(mut save) = file.read(bases, path, tripwire.is_some(), self.patience, &mut is_whole)? else {
                    return Ok(None);
                };
                if save.stage == Some(Stage::Saved) && !save.may_be_several && !save.was_gone {
                    let (ask, root, path, stamp) =
                        (writes.borrow().saver_of(path), bases.root.try_clone()?, path.clone(), file.stamp);
                    // The answer may be about a later save.
                    save.saver = Some(Box::new(move || ask().filter(|_| Stamp::of(&root, &path) == stamp)));
                }
                Importer { options, destination, bases: Some(bases), file: path, name }.import(&save).await.map(Some)
            };
            let outcome = import.await;
            if may_wait && outcome.as_ref().is_err_and(|error| error.is::<AwaitsItsArchive>()) {
                return false;
            }
            if let Some(outcome) = outcome.with_context(|| format!("cannot import {}", path.display())).transpose()
                && file.tell(outcome)
            {
                if bases.stamp_of(path) != old_base {
                    // It may have been found to be of a document that has another name by now, or to be no text.
                    has_a_stray_file.update(|it| it || file.was_found && old_base.is_none() || !bases.knows(path));
                    // An export may follow in this look.
                    file.reads = writes.borrow_mut().has_a_new_base(path);
                }
                file.former_stamp = file.stamp;
                // A file that is begun anew is not from that editor.
                file.has_missed_a_save &= file.was_gone;
                (file.is_imported, file.tripwire, file.was_gone) = (is_whole, tripwire.take(), false);
                file.unfinished_since.take_if(|_| is_whole || file.restless > 0);
            }
            true
        };
        // A rotated log follows its archive, and that the next older one. Once none gets on, each says what it waits for.
        let mut count_before = usize::MAX;
        while !saves.is_empty() {
            let may_wait = saves.len() < std::mem::replace(&mut count_before, saves.len());
            let unless_done = async |mut save| (!import(&mut save, may_wait).await).then_some(save);
            let waiting: Vec<_> = stream::iter(saves).map(unless_done).buffer_unordered(FILES_AT_ONCE).collect().await;
            saves = waiting.into_iter().flatten().collect();
        }
        Ok(())
    }

    fn remove_spent_files(&mut self) -> Result<()> {
        for (path, file) in &mut self.files.awake {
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
        self.listing.refresh(peer, false).await?;
        let news = self.listing.news_and(self.files.awake.keys().filter_map(|path| self.owners.get(path)));
        let has_its_file = |it: &&DocVersion| {
            self.documents.get(&it.identity).is_some_and(|(name, _)| *name == it.name)
                && self.file_if_due(it).is_none_or(|path| self.files.get(path).is_some_and(|file| file.stamp.is_some()))
        };
        let needs_layout = self.has_a_stray_file
            || self.listing.all.len() != self.documents.len()
            || !news.iter().all(has_its_file)
            || !self.troubles.0.is_empty() && self.troubles.1.elapsed() >= TIME_TO_RETRY;
        let mut due = self.due_among(news);
        if !needs_layout && due.is_empty() {
            return Ok(());
        }
        let purpose = if self.is_new { Purpose::NewMirror } else { Purpose::Mirror };
        let path = self.path.clone();
        let with_half_a_line =
            self.files.awake.iter().filter(|it| it.1.has_half_a_line).map(|it| it.0.clone()).collect();
        let mut exporter = Exporter { purpose, with_half_a_line, ..Exporter::open(peer, &path).await? };
        if needs_layout {
            self.give_out_files(&exporter).await?;
            (self.has_a_stray_file, due) = (false, self.due_among(&self.listing.all));
        }
        // A log may have been rotated before the first look, or since this one began.
        let (root, walk) = (&self.root, OnceCell::new());
        due.retain(|(_, path)| {
            let walk = || walk.get_or_init(|| Walk::of(root, Path::new(""), Some(&exporter.bases)).unwrap_or_default());
            let is_gone = Stamp::of(root, path).is_none() && exporter.bases.knows(path);
            let former = self.files.get(path).and_then(|it| it.former_stamp);
            !is_gone || !begin_anew_if_moved(&exporter.bases, walk(), path, former).unwrap_or(false)
        });
        self.walk.take_if(|_| walk.get().is_some());
        for (_, path) in &due {
            let file = self.files.wake(path, &self.writes);
            exporter.reads.insert(path.clone(), file.map_or(Reads::UNSEEN, |file| file.reads(&self.root, path)));
        }
        let exporter = &exporter;
        let export = async |(DocVersion { name, identity, version }, path): (DocVersion, PathBuf)| {
            let outcome = exporter.export(&name, &identity, &path).await;
            (outcome.with_context(|| format!("cannot export {name}")), path, version)
        };
        let exported: Vec<_> = stream::iter(due).map(export).buffer_unordered(FILES_AT_ONCE).collect().await;
        let mut spare_tripwires = self.files.spare_tripwires(self.max_tripwires);
        for (outcome, path, version) in exported {
            let (stamp, file) = (Stamp::of(&self.root, &path), self.files.awake.entry(path.clone()).or_default());
            let is_new_file = match &outcome {
                Ok(outcome) => !matches!(outcome, Outcome::Unchanged),
                // It may have failed after the swap.
                Err(_) => file.tripwire.as_ref().is_some_and(|it| !it.is_intact(&self.root, &path)),
            };
            if is_new_file && outcome.is_ok() && stamp != file.stamp {
                self.writes.has_a_new_base(&path);
            }
            if is_new_file {
                file.tripwire = lay_tripwire(&self.root, &path, stamp, &mut spare_tripwires);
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

    fn due_among<'a>(&self, documents: impl IntoIterator<Item = &'a DocVersion>) -> Vec<(DocVersion, PathBuf)> {
        documents.into_iter().filter_map(|it| self.file_if_due(it).map(|path| (it.clone(), path.clone()))).collect()
    }

    fn file_if_due(&self, document: &DocVersion) -> Option<&PathBuf> {
        self.documents.get(&document.identity)?.1.as_ref().filter(|&path| {
            self.files.get(path).is_none_or(|file| {
                file.version != Some(document.version) && file.is_imported && file.restless == 0 && file.may_be_tried()
            })
        })
    }

    async fn give_out_files(&mut self, exporter: &Exporter<'_>) -> Result<()> {
        // It may take away the base for which a file was found.
        self.walk = None;
        let known_as =
            |path: &Path| self.owners.get(path).filter(|_| !self.files.awake.contains_key(path)).map(|it| &**it);
        let mut layout = exporter.lay_out(&self.listing.all, exporter.walk()?, known_as).await?;
        let earlier = std::mem::take(&mut self.documents);
        for DocVersion { name, identity, .. } in &self.listing.all {
            let path = layout.file_of(identity);
            let place =
                (name.clone(), path.map_err(|it| layout.troubles.push(format!("cannot export {name}: {it}"))).ok());
            if let Some(path) = place.1.as_ref().filter(|_| earlier.get(identity) != Some(&place)) {
                self.files.wake(path, &self.writes).into_iter().for_each(|file| file.version = None);
            }
            self.documents.insert(identity.clone(), place);
        }
        self.owners = self.documents.iter().filter_map(|(it, (_, path))| Some((path.clone()?, it.clone()))).collect();
        // A file with no base may have been left to a document that has gone since.
        self.files.wake_each(&self.writes, |path| !self.owners.contains_key(path));
        for (path, file) in self.files.awake.iter_mut().filter(|(path, _)| !self.owners.contains_key(*path)) {
            file.is_imported &= exporter.bases.knows(path);
        }
        self.attachments.note_documents(self.listing.all.iter().map(|it| it.name.clone()).collect());
        let strays = HashSet::from_iter(layout.strays);
        strays.difference(&self.strays).for_each(|stray| warn(stray));
        self.strays = strays;
        let troubles = HashSet::from_iter(layout.troubles);
        troubles.difference(&self.troubles.0).for_each(|trouble| warn(trouble));
        self.troubles = (troubles, Instant::now());
        Ok(())
    }
}

fn lay_tripwire(root: &Dir, path: &Path, stamp: Option<Stamp>, spare: &mut Range<usize>) -> Option<Tripwire> {
    let is_due = stamp.is_some_and(|it| it.bytes >= LONG_FILE_BYTES) || spare.next().is_some();
    is_due.then(|| Tripwire::lay(root, path))?
}

fn open_root(path: &Path) -> Result<Dir> {
    std::fs::create_dir_all(path).with_context(|| format!("cannot write in {}", path.display()))?;
    let source = Source::find(path).with_context(|| format!("cannot read {}", path.display()))?;
    anyhow::ensure!(path.join(BASES).exists(), "that folder is inside an export, or cannot be written");
    Ok(source.root)
}
