//! The attachments of a mirrored folder. They are kept in step beside its documents, which must not wait for a large one.

use super::{Attached, Attachment, Kind, Manner, Records, Sorter};
use crate::attachments::list;
use crate::cli::words::count;
use crate::client::Client;
use crate::files::decoding::Decoding;
use crate::files::names::{composed, document_of};
use crate::files::stamp::{PAUSE, Stamp};
use crate::files::{Bases, Outcome, all_documents, warn};
use crate::http::files::FileState;
use anyhow::{Context, Result};
use cap_std::fs::Dir;
use driftline_node::Folder;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tokio::sync::Notify;

const TIME_TO_RETRY: Duration = Duration::from_secs(5);

/// What the documents' mirror and [`Mirror::run`] share. Neither keeps it borrowed while it waits.
#[derive(Default)]
pub struct Mirror {
    sorter: RefCell<Sorter>,
    files: RefCell<BTreeSet<PathBuf>>,
    /// A look has found that some of those may have changed.
    stirred: Notify,
    /// A file may then have stepped aside for a moment.
    pub is_in_a_pass: Cell<bool>,
}

type Stamps = BTreeMap<PathBuf, Option<Stamp>>;

/// Spares a pass the reading of every file.
#[derive(Default)]
struct Memory {
    /// The stamp that each file had when it was imported.
    imported: HashMap<PathBuf, Stamp>,
    /// The same with its hash, when it was its attachment's.
    exported: HashMap<PathBuf, (Stamp, String)>,
    /// Of the last pass, so that each is told once.
    failures: HashSet<String>,
    absent: usize,
}

impl Mirror {
    pub fn new(decoding: Decoding) -> Mirror {
        Mirror { sorter: RefCell::new(Sorter { decoding, ..Sorter::default() }), ..Mirror::default() }
    }

    pub async fn learn_names(&self, peer: &Client) -> Result<()> {
        let documents = all_documents(peer).await?.into_iter().map(|it| it.name).collect();
        let attachments = list(peer, None).await?.files.into_iter().map(|it| it.path).collect();
        let mut sorter = self.sorter.borrow_mut();
        (sorter.documents, sorter.attachments) = (documents, attachments);
        Ok(())
    }

    pub fn note_documents(&self, names: HashSet<String>) {
        self.sorter.borrow_mut().documents = names;
    }

    /// Takes the attachments out of the `files` that a look has found. It has no need to ask about one that `is_text`.
    pub fn take_from(&self, files: &mut Vec<PathBuf>, bases: &Bases, is_text: impl Fn(&Path) -> bool) {
        let taken = files.extract_if(.., |it| !is_text(it) && self.claims(it, bases)).collect();
        self.files.replace(taken);
        self.stirred.notify_one();
    }

    pub fn claims(&self, file: &Path, bases: &Bases) -> bool {
        let name = || name_of(file).unwrap_or_default();
        self.files.borrow().contains(file)
            || self.sorter.borrow().kind_of(&bases.root, Some(bases), file, &name()) == Kind::Attachment
    }

    /// Of those that the last walk has found.
    pub fn for_each_file(&self, call: impl FnMut(&PathBuf)) {
        self.files.borrow().iter().for_each(call);
    }

    /// Never returns.
    pub async fn run(&self, folder: &Folder, path: &Path, mut peer: Client) {
        let (mut memory, mut last_failure) = (Memory::default(), None);
        self.stirred.notified().await;
        loop {
            let Err(error) = self.follow(&peer, path, &mut memory).await;
            // The documents' mirror tells of a peer that has stopped.
            let failure = Some(format!("cannot keep the attachments in step: {error:#}; it is tried again"));
            if peer.get::<serde::de::IgnoredAny>("/v1/doc-versions").await.is_ok() && failure != last_failure {
                last_failure = failure.inspect(|failure| warn(failure));
            }
            tokio::time::sleep(4 * PAUSE).await;
            peer = Client::of(folder).unwrap_or(peer);
        }
    }

    /// A pass, whenever the list or a file has changed.
    async fn follow(&self, peer: &Client, path: &Path, memory: &mut Memory) -> Result<std::convert::Infallible> {
        let open = || Dir::open_ambient_dir(path, cap_std::ambient_authority());
        let (mut listing, mut last) = (list(peer, None).await?, Stamps::new());
        loop {
            let now = self.stamps(&open()?, memory);
            let is_still = |(file, stamp): &(&PathBuf, &Option<Stamp>)| last.get(*file) == Some(*stamp);
            let still = now.iter().filter(is_still).map(|(file, stamp)| (file.clone(), *stamp)).collect::<Stamps>();
            if !now.is_empty() || !listing.files.is_empty() {
                let restless = now.keys().filter(|it| !still.contains_key(*it)).collect();
                let root = open()?;
                self.is_in_a_pass.set(true);
                let passed = self.pass(peer, &root, &still, &restless, memory).await;
                self.is_in_a_pass.set(false);
                passed?;
            }
            let is_at_rest = still.len() == now.len();
            last = now;
            let began = Instant::now();
            let saves = async {
                loop {
                    if is_at_rest && memory.failures.is_empty() {
                        self.stirred.notified().await;
                    }
                    tokio::time::sleep(2 * PAUSE).await;
                    let is_to_retry = !memory.failures.is_empty() && began.elapsed() > TIME_TO_RETRY;
                    let root = open()?;
                    let has_lost_records = memory.exported.keys().next().is_some_and(|it| !Records::exists(&root, it));
                    if !is_at_rest || is_to_retry || has_lost_records || self.stamps(&root, memory) != last {
                        return anyhow::Ok(());
                    }
                }
            };
            let changes = async {
                // Also the least time between two looks, by which a file is taken to be whole.
                tokio::time::sleep(PAUSE).await;
                let mut version = listing.version.clone();
                loop {
                    let next = list(peer, Some(&version)).await?;
                    if !next.files.iter().map(gist).eq(listing.files.iter().map(gist)) {
                        return anyhow::Ok(next);
                    }
                    version = next.version;
                }
            };
            tokio::select! {
                saved = saves => saved?,
                next = changes => listing = next?,
            }
        }
    }

    /// With those that were exported, of which a look leaves some out as litter.
    fn stamps(&self, root: &Dir, memory: &Memory) -> Stamps {
        let files = self.files.borrow();
        let all = BTreeSet::from_iter(files.iter().chain(memory.exported.keys()));
        all.into_iter().map(|file| (file.clone(), Stamp::of(root, file))).collect()
    }

    async fn pass(
        &self,
        peer: &Client,
        root: &Dir,
        still: &Stamps,
        restless: &HashSet<&PathBuf>,
        memory: &mut Memory,
    ) -> Result<()> {
        let mut attached = Attached::open(peer, root, true, Manner::Mirror).await?;
        let (mut results, mut refused) = (Vec::new(), HashSet::new());
        // As after `git clean -x`. Such a file is looked at again, and so gets a new record.
        memory.exported.retain(|file, _| Records::exists(root, file));
        memory.imported.retain(|file, _| Records::exists(root, file));
        memory.imported.retain(|file, stamp| still.get(file) == Some(&Some(*stamp)) || restless.contains(file));
        for (file, stamp) in still.iter().filter_map(|(file, stamp)| Some((file, (*stamp)?))) {
            if memory.imported.get(file) != Some(&stamp) {
                let import =
                    async { attached.import(file, &name_of(file).context("its name is not UTF-8")?, false).await };
                let outcome = import.await.with_context(|| format!("cannot import {}", file.display()));
                memory.exported.entry(file.clone()).and_modify(|(_, hash)| hash.clear());
                match outcome {
                    Ok(_) => drop(memory.imported.insert(file.clone(), stamp)),
                    Err(_) if attached.is_untouched(file).await => {}
                    Err(_) => drop(refused.insert(file)),
                }
                results.push(outcome);
            }
        }
        if results.iter().any(|it| !matches!(it, Ok(Outcome::Unchanged))) {
            drop(attached);
            attached = Attached::open(peer, root, true, Manner::Mirror).await?;
        }
        self.sorter.borrow_mut().attachments = attached.listed.keys().cloned().collect();
        attached.follow_renames().await;
        let (mut exported, mut absent) = (HashMap::new(), 0);
        for (attachment, file) in attached.lay_out() {
            let export = async {
                let file = file?;
                let stamp = Stamp::of(root, &file);
                let is_read = stamp.is_none() || memory.imported.get(&file) == stamp.as_ref();
                let now = stamp.map(|stamp| (stamp, attachment.hash.clone()));
                if let Some(now) = now.filter(|now| memory.exported.get(&file) == Some(now)) {
                    exported.insert(file, now);
                    return Ok(Outcome::Unchanged);
                } else if refused.contains(&file) || !is_read && restless.contains(&file) {
                    exported.extend(memory.exported.get(&file).map(|old| (file.clone(), old.clone())));
                    return Ok(Outcome::Unchanged);
                }
                let outcome = attached.export(attachment, &file).await?;
                absent += usize::from(outcome.is_none() && attachment.state == FileState::OnRequest);
                // A save since then has another stamp, or else is found by its hash.
                if let Some(stamp) = Stamp::of(root, &file).filter(|_| outcome.is_some()) {
                    exported.insert(file, (stamp, attachment.hash.clone()));
                }
                anyhow::Ok(outcome.unwrap_or(Outcome::Unchanged))
            };
            results.push(export.await.with_context(|| format!("cannot export {}", attachment.path)));
        }
        results.extend(attached.tidy(&exported.keys().cloned().collect()).await);
        memory.exported = exported;
        if std::mem::replace(&mut memory.absent, absent) < absent {
            warn(&format!(
                "this site is metered, and has not fetched {}; see `driftline files`",
                count(absent, "attachment")
            ));
        }
        memory.tell(results);
        Ok(())
    }
}

impl Memory {
    fn tell(&mut self, results: Vec<Result<Outcome>>) {
        let told = std::mem::take(&mut self.failures);
        for result in results {
            match result {
                Ok(Outcome::Warning(warning)) => warn(&warning),
                Ok(_) => {}
                Err(error) => drop(self.failures.insert(format!("{error:#}"))),
            }
        }
        self.failures.difference(&told).for_each(|failure| warn(failure));
    }
}

/// Without its progress.
fn gist(attachment: &Attachment) -> (&str, &str, bool) {
    (&attachment.path, &attachment.hash, attachment.here)
}

fn name_of(file: &Path) -> Option<String> {
    document_of(file).as_deref().map(composed)
}
