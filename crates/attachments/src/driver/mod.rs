//! A [`Keeper`] on a running peer and real files.
//!
//! All that touches the disk runs on threads of its own, so the peer's text never waits for an attachment.

mod abandoned;
mod arrivals;
mod background;
mod files;
mod parcels;
mod pictures;
mod tables;
mod upload;

pub use abandoned::{BroughtFiles, OldFile, OldFiles, OldList};
pub use arrivals::{Arrivals, Then};
pub use files::Files;
pub use parcels::LeftBehind;
pub use upload::{Upload, Uploaded};

use crate::Blob;
use crate::catalog::{Addition, Catalog, Changes, Contents, IfTaken, Refusal, Stamp, TABLE};
use crate::keeper::Keeper;
use crate::store::Opened;
use driftline_node::Folder;
use driftline_node::engine::{Engine, Handle, NodeView};
use driftline_node::problem::{Code, Problem};
use driftline_protocol::api::{Filing, FolderMove, Known, Reply, Request, Rewrite, Table};
use driftline_protocol::identity::{Instance, PeerId};
use driftline_protocol::naming::composed;
use driftline_protocol::selection::{Selection, folder_of};
use driftline_protocol::{Folders, Tables, record_of_rename};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Mutex, Notify, watch};

/// The largest preview. Every site fetches it, whatever its link costs.
pub const MAX_PREVIEW_BYTES: u64 = 64 << 10;
/// How long an upload waits to be named as a preview or an original.
const UPLOADS_WAIT: Duration = Duration::from_secs(3600);

/// It is used only for its blocking threads, which start on demand and end when idle. The peer's own are for its text.
static POOL: LazyLock<Runtime> = LazyLock::new(|| {
    let pool = Builder::new_current_thread().max_blocking_threads(4).thread_name("attachments").build();
    pool.expect("it needs nothing from the system")
});

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    POOL.spawn_blocking(work).await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

fn disk_problem(error: io::Error) -> Problem {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
            Code::DiskFull.because("the disk is too full for attachments; what is left is kept for text")
        }
        _ => Code::DiskFailed.because(format!("the attachment cannot be stored: {error}")),
    }
}

/// After any other, the change may be on the disk all the same.
fn is_sure_to_be_unwritten(problem: &Problem) -> bool {
    !matches!(problem.code, Code::DiskFailed | Code::DiskFull | Code::Stopping)
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Problem {
        match refusal {
            Refusal::NoSuchFile(_) | Refusal::NotInTrash => Code::NoSuchFile.because(refusal),
            Refusal::Taken(_) => Code::NameTaken.because(refusal),
            Refusal::BadPath(rejection) => rejection.into(),
        }
    }
}

/// What a [look](Attachments::look) can see.
pub struct State {
    /// The files, and their bytes.
    pub keeper: Keeper<Files>,
    /// Of the fleet's peers.
    pub names: BTreeMap<PeerId, String>,
    /// How many of them are not retired or revoked.
    pub members: usize,
    /// At how many sites those are.
    pub sites: usize,
    /// This site's link is paused, or outside its schedule or its budget.
    pub is_silent: bool,
    /// By this peer's clock, at the last look.
    pub now: u64,
    /// When each file came and went here.
    pub arrivals: Arrivals,
}

/// How the peer stood when the catalog was last brought up to date.
#[derive(Clone)]
pub struct Standing {
    /// The folders that its user has chosen. A gateway's catalog has its shipmates' too.
    pub chosen: Selection,
    /// It is new, or its disk is old, and the tables are still coming.
    pub is_joining: bool,
    /// No table is damaged or still to come. Otherwise a file that is not listed may exist all the same.
    pub is_complete: bool,
    /// For a change that is made now.
    pub stamp: Stamp,
    has_tables: bool,
    is_current: bool,
    is_operator: bool,
    is_to_tidy: bool,
    is_silent: bool,
    setbacks: u64,
    /// The number of this copy of the peer's folder, while the roster names another.
    unrecorded_copy: Option<u64>,
}

impl Standing {
    fn of(node: &mut NodeView, bookmark: &tables::Bookmark) -> Standing {
        let me = node.peer.ledger().zip(node.peer.me()).and_then(|(ledger, me)| ledger.roster().get(me));
        Standing {
            chosen: Folders(&node.peer).chosen().clone(),
            is_complete: bookmark.vantage.is_complete,
            stamp: Stamp { by: node.peer.me().unwrap_or(PeerId(0)), at: node.clock.wall().unix_seconds },
            has_tables: bookmark.has_tables(),
            is_current: bookmark.vantage.is_current,
            is_operator: me.is_some_and(|me| me.is_operator()),
            is_to_tidy: tables::is_to_tidy(node, &bookmark.vantage),
            is_silent: node.silence.is_some(),
            setbacks: bookmark.vantage.setbacks,
            unrecorded_copy: match node.peer.council().instance() {
                own @ Instance::Copy(number) if me.is_some_and(|me| me.profile.instance != own) => Some(number),
                _ => None,
            },
            is_joining: Tables(&mut node.peer).are_arriving(),
        }
    }
}

/// A file that a client is adding.
pub struct Added {
    /// Where it is to be.
    pub path: String,
    /// As [`Attachments::hold`] has returned it. Without one, a picture gets a preview that is made here.
    pub preview: Option<blake3::Hash>,
    /// The same, for what the file was before it was shrunk.
    pub original: Option<blake3::Hash>,
    /// If other bytes are at that path.
    pub if_taken: IfTaken,
    /// See [`Addition::is_linked`].
    pub is_linked: bool,
}

struct Shared {
    engine: Handle,
    disk: Files,
    state: Arc<Mutex<State>>,
    /// Held while the tables are read, so that an older reading never follows a newer one.
    bookmark: Mutex<tables::Bookmark>,
    /// Held from when a change is judged until it is in the catalog.
    writing: Mutex<()>,
    /// Held while a picture is decoded, which takes much memory.
    decoding: Mutex<()>,
    held_uploads: std::sync::Mutex<Vec<Arc<Uploaded>>>,
    stirred: watch::Sender<()>,
    /// The keeper is held up, and the background task is to try again later.
    wake: Notify,
}

/// One peer's attachments. Clones share them.
#[derive(Clone)]
pub struct Attachments(Arc<Shared>);

impl Attachments {
    /// Call it inside a Tokio runtime, before the engine runs. Timers run `clock_scale` times as fast as real time.
    pub fn start(engine: &mut Engine, handle: Handle, folder: &Folder, clock_scale: f64) -> Attachments {
        let disk = Files::of(folder);
        let attachments = Attachments(Arc::new(Shared {
            engine: handle,
            state: Arc::new(Mutex::new(State {
                keeper: Keeper::new(disk.clone()),
                names: BTreeMap::new(),
                members: 0,
                sites: 0,
                is_silent: false,
                now: 0,
                arrivals: Arrivals::of(folder),
            })),
            disk,
            bookmark: Default::default(),
            writing: Default::default(),
            decoding: Default::default(),
            held_uploads: Default::default(),
            stirred: Default::default(),
            wake: Default::default(),
        }));
        tokio::spawn(background::run(attachments.clone(), engine.listen_in_background(), clock_scale));
        tokio::spawn(abandoned::replay_captured(attachments.clone(), folder.clone(), clock_scale));
        attachments
    }

    /// Lends the state to `work` on another thread, and then sends whatever the keeper has to say.
    async fn step<T: Send + 'static>(&self, work: impl FnOnce(&mut State) -> T + Send + 'static) -> T {
        let this = self.clone();
        to_the_end(async move {
            let mut state = this.0.state.clone().lock_owned().await;
            let run = move || {
                state.keeper.load();
                (work(&mut state), state.keeper.advance(), state)
            };
            // The state stays locked, so that messages leave in the order in which they were made.
            let (outcome, messages, state) = blocking(run).await;
            if !messages.is_empty() {
                this.0.engine.send_in_background(messages).await;
            }
            if state.keeper.is_held_up() {
                this.0.wake.notify_one();
            }
            this.0.stirred.send_replace(());
            outcome
        })
        .await
    }

    /// Brings the catalog up to date with the tables.
    async fn refresh(&self) -> Result<Standing, Problem> {
        let this = self.clone();
        to_the_end(async move { this.read_tables(&mut *this.0.bookmark.lock().await).await }).await
    }

    async fn read_tables(&self, bookmark: &mut tables::Bookmark) -> Result<Standing, Problem> {
        let before = bookmark.clone();
        let unchanged =
            self.0.engine.glance(move |node| Ok(before.is_up_to_date(node).then(|| Standing::of(node, &before))));
        if let Some(standing) = unchanged.await? {
            return Ok(standing);
        }
        if bookmark.has_tables()
            && let Some(standing) = self.take_in_tables(bookmark, true).await?
        {
            return Ok(standing);
        }
        Ok(self.take_in_tables(bookmark, false).await?.expect("all can always be read"))
    }

    /// None if reading `only_appended` lines will not do. Nothing has then changed.
    async fn take_in_tables(
        &self,
        bookmark: &mut tables::Bookmark,
        only_appended: bool,
    ) -> Result<Option<Standing>, Problem> {
        let before = bookmark.clone();
        let read = self.0.engine.inspect(move |node| {
            let Some((now, news)) = tables::read(node, before, only_appended) else { return Ok(None) };
            Ok(Some((Standing::of(node, &now), now, news, node.profile.metered || node.peer.network().is_metered())))
        });
        let Some((standing, now, news, is_metered)) = read.await? else { return Ok(None) };
        let tables::News { readings, names, crew, members, sites, generations, now_ms, may_be_old } = news;
        let (vantage, errands) = (now.vantage.clone(), now.errands.clone());
        let take_in = move |state: &mut State| {
            let added = match only_appended {
                true => state.keeper.read_appended(readings, &vantage)?,
                false => {
                    state.keeper.read_tables(readings, vantage.clone());
                    Vec::new()
                }
            };
            (state.names, state.members, state.sites) = (names, members, sites);
            state.keeper.presume_metered(is_metered);
            state.keeper.set_crew(crew);
            state.keeper.set_errands(&errands);
            if may_be_old {
                state.arrivals.note_old_disk(now_ms);
            }
            if !state.arrivals.note_added(state.keeper.catalog(), &added, &generations, now_ms) {
                state.arrivals.note(state.keeper.catalog(), &vantage, &generations, now_ms);
            }
            Some(())
        };
        let is_in_use = bookmark.has_tables() || standing.has_tables || self.0.disk.path("").exists();
        if is_in_use && self.step(take_in).await.is_none() {
            return Ok(None);
        }
        *bookmark = now;
        Ok(Some(standing))
    }

    /// It sees all that this peer had heard of when it was called.
    pub async fn look<T: Send + 'static>(
        &self,
        look: impl FnOnce(&State, &Standing) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        let standing = self.refresh().await?;
        if standing.is_joining {
            return Err(Code::Joining.because("this peer is still joining or catching up"));
        }
        let mut state = self.0.state.clone().lock_owned().await;
        (state.is_silent, state.now) = (standing.is_silent, standing.stamp.at);
        blocking(move || look(&state, &standing)).await
    }

    /// The same for what must be said even while the peer is joining. None if what is on the disk cannot be told.
    pub async fn survey<T: Send + 'static>(&self, look: impl FnOnce(&State) -> T + Send + 'static) -> Option<T> {
        let standing = self.refresh().await.ok()?;
        let mut state = self.0.state.clone().lock_owned().await;
        state.now = standing.stamp.at;
        let is_known = state.keeper.store().is_loaded() || !self.may_have_any();
        match is_known {
            true if standing.has_tables => Some(blocking(move || look(&state)).await),
            _ => is_known.then(|| look(&state)),
        }
    }

    /// False if this peer has never stored a byte of one.
    pub fn may_have_any(&self) -> bool {
        self.0.disk.path("").exists()
    }

    /// The same for a quick `look`, which asks nothing of the peer and so may be a moment behind.
    pub async fn glance<T>(&self, look: impl FnOnce(&State) -> T) -> T {
        look(&*self.0.state.lock().await)
    }

    /// It is marked as changed whenever a look might see something new.
    pub fn follow(&self) -> watch::Receiver<()> {
        self.0.stirred.subscribe()
    }

    /// Returns once what `plan` has asked for is on disk.
    pub async fn change<T: Send + 'static>(
        &self,
        needs_operator: bool,
        plan: impl FnOnce(&mut Changes, &Catalog) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        let this = self.clone();
        to_the_end(async move {
            let _writing = this.0.writing.lock().await;
            let planned = this.look(|State { keeper, .. }, standing| {
                let mut changes = Changes::new(keeper.catalog(), standing.stamp);
                Ok((plan(&mut changes, keeper.catalog())?, changes.rewrites()))
            });
            let (outcome, rewrites) = planned.await?;
            this.rewrite(rewrites, needs_operator).await.map(|()| outcome)
        })
        .await
    }

    async fn rewrite(&self, rewrites: Vec<Rewrite>, needs_operator: bool) -> Result<(), Problem> {
        if !rewrites.is_empty() {
            self.0.engine.request(Request::RewriteTables { rewrites, needs_operator }).await?;
        }
        self.refresh().await.map(drop)
    }

    /// Writes again those of the additions that are still [unlisted](Keeper::unlisted), unless this peer may be behind.
    async fn list_again(&self, ids: BTreeSet<u64>) -> Result<(), Problem> {
        let _writing = self.0.writing.lock().await;
        let is_current = self.0.engine.glance(|node| Ok(node.peer.is_confirmed() && node.peer.health().behind == 0));
        let (is_current, standing) = (is_current.await?, self.refresh().await?);
        if !is_current || !standing.is_current || !standing.is_complete {
            return Ok(());
        }
        let setbacks = standing.setbacks;
        let planned = self.step(move |State { keeper, arrivals, .. }| {
            let (mut lost, mut orphans) =
                (keeper.unlisted(), BTreeMap::from_iter(arrivals.orphans().map(|it| (it.0.id, it))));
            lost.retain(|entry| !orphans.contains_key(&entry.id));
            orphans.retain(|id, (entry, _)| ids.contains(id) && standing.chosen.has_name(&entry.path));
            lost.retain(|entry| {
                ids.contains(&entry.id) && standing.chosen.has_name(&entry.path) && !keeper.forget_if_retried(entry)
            });
            let mut changes = Changes::new(keeper.catalog(), standing.stamp);
            orphans.values().for_each(|(entry, line)| changes.add_as_it_was(entry, line));
            for entry in &lost {
                tracing::warn!(path = entry.path, "the fleet has lost the entry of an attachment that was added here");
                changes.add_again(entry);
            }
            let mut unseen = keeper.out_of_sight();
            unseen.retain(|entry| ids.contains(&entry.id) && lost.iter().all(|it| it.id != entry.id));
            unseen.iter().for_each(|entry| changes.offer(entry));
            (changes.rewrites(), unseen)
        });
        let (rewrites, offered) = planned.await;
        self.rewrite(rewrites, false).await?;
        let noted = self.step(move |state| offered.iter().try_for_each(|it| state.keeper.note_offered(it, setbacks)));
        noted.await.map_err(disk_problem)
    }

    /// Has the other sites stop counting on what this peer had, if its folder is a copy and the council has yet to say so.
    async fn tell_of_replacement(&self) -> Result<(), Problem> {
        let standing = self.refresh().await?;
        let Some(folder) = standing.unrecorded_copy.filter(|_| standing.has_tables) else { return Ok(()) };
        let plan = move |changes: &mut Changes, _: &Catalog| {
            changes.note_replacement(folder);
            Ok(())
        };
        self.change(false, plan).await
    }

    /// Writes what has been waiting for a checkpoint to be stable, if that falls to this peer.
    async fn tidy(&self) -> Result<(), Problem> {
        let _writing = self.0.writing.lock().await;
        // No other reading may come between the one that is judged fit and the plan.
        let mut bookmark = self.0.bookmark.lock().await;
        let Standing { stamp, is_operator, is_to_tidy, .. } = self.read_tables(&mut bookmark).await?;
        let needs_names = is_to_tidy && self.glance(|state| state.keeper.catalog().has_crossed_renames()).await;
        let documents =
            self.0.engine.glance(move |node| Ok(if needs_names { node.peer.names()? } else { Vec::new() })).await;
        let rewrites = self.step(move |State { keeper, .. }| {
            let mut changes = Changes::new(keeper.catalog(), stamp);
            changes.join_crossed_renames(&documents.unwrap_or_default());
            if is_operator {
                changes.tell_of_emptyings(stamp.by);
            }
            if is_to_tidy {
                changes.tidy();
            }
            changes.rewrites()
        });
        let rewrites = rewrites.await;
        drop(bookmark);
        self.rewrite(rewrites, false).await
    }

    /// Has the files that have crossed a rename take a step after it. False if the documents' new names may still be coming.
    async fn follow_moves(&self) -> Result<bool, Problem> {
        let Standing { chosen, .. } = self.refresh().await?;
        let documents = self.0.engine.glance(|node| {
            let is_current = node.peer.health().behind == 0;
            Ok(if is_current { Some(node.peer.names()?) } else { None })
        });
        let Some(documents) = documents.await? else { return Ok(false) };
        let plan = move |changes: &mut Changes, _: &Catalog| {
            changes.follow_moves(&chosen, &documents);
            Ok(true)
        };
        self.change(false, plan).await
    }

    /// Makes a `filing` of a folder's documents, and what `plan` does to its attachments, in one commit.
    /// Returns the documents, and how many attachments `plan` has said. A retry with the same `id` changes neither.
    pub async fn file_folder(
        &self,
        id: Option<String>,
        filing: Filing,
        folder: String,
        plan: impl FnOnce(&mut Changes, &Catalog) -> Result<usize, Refusal> + Send + 'static,
    ) -> Result<(Vec<Known>, usize), Problem> {
        let (this, key) = (self.clone(), id.as_ref().map(|id| request_key(id, &filing, &folder)));
        to_the_end(async move {
            let (_writing, noted) = (this.0.writing.lock().await, key.clone());
            let renaming = filing.clone();
            let record = this.0.engine.glance(move |node| Ok(record_of_rename(&mut node.peer, &renaming))).await?;
            let planned = this.look(move |State { keeper, .. }, Standing { stamp, .. }| {
                if let Some(count) = noted.as_ref().and_then(|key| keeper.catalog().taken_by(key, *stamp)) {
                    return Ok((count, None));
                }
                let mut changes = Changes::new(keeper.catalog(), *stamp);
                let count = plan(&mut changes, keeper.catalog())?;
                noted.iter().for_each(|key| changes.note_request(&folder, key, count));
                let record = record.filter(|it| !merges_with_files(it, keeper.catalog()));
                Ok((count, Some(changes.rewrites().into_iter().chain(record).collect())))
            });
            let (count, rewrites) = planned.await?;
            let Reply::Filed(docs) = this.0.engine.request(Request::FileWithTables { id, filing, rewrites }).await?
            else {
                unreachable!("a filing is answered with its documents")
            };
            // The peer may have known it for a retry that has no receipt here, and then nothing was written.
            let taken = this.look(move |State { keeper, .. }, standing| {
                Ok(key.map_or(count, |key| keeper.catalog().taken_by(&key, standing.stamp).unwrap_or_default()))
            });
            Ok((docs, taken.await?))
        })
        .await
    }

    /// Fails if no file could be added at that path, whatever its bytes. Ask before an upload.
    pub async fn require_writable(&self, path: &str) -> Result<(), Problem> {
        let path = composed(path).into_owned();
        driftline_protocol::check_name(&path)?;
        let table = Table { name: TABLE, folder: Some(folder_of(&path).into()) };
        let rewrites = vec![Rewrite { table, remove: Vec::new(), add: Vec::new(), names: vec![path.clone()] }];
        self.0.engine.request(Request::RewriteTables { rewrites, needs_operator: false }).await?;
        let is_a_document = move |node: &mut NodeView| match node.peer.known(&path) {
            Some(doc) if !doc.is_trashed => Err(Code::NameTaken.because(format!("there is a document called {path}"))),
            _ => Ok(()),
        };
        self.0.engine.glance(is_a_document).await
    }

    /// It fails at once if the `expected_bytes` are too many.
    pub async fn upload(&self, expected_bytes: u64) -> Result<Upload, Problem> {
        if !self.step(|state| state.keeper.store().is_loaded()).await {
            return Err(Code::DiskFailed.because("the attachments on this disk cannot be listed"));
        }
        Upload::new(&self.0.disk, expected_bytes)
    }

    /// Keeps an upload for an hour, so that an [addition](Added) can name it.
    pub fn hold(&self, upload: Uploaded) -> Blob {
        let (this, blob, upload) = (self.clone(), upload.blob(), Arc::new(upload));
        let timed = Arc::downgrade(&upload);
        self.held_uploads().push(upload);
        tokio::spawn(async move {
            tokio::time::sleep(UPLOADS_WAIT).await;
            this.held_uploads().retain(|it| Arc::as_ptr(it) != timed.as_ptr());
        });
        blob
    }

    fn held_uploads(&self) -> std::sync::MutexGuard<'_, Vec<Arc<Uploaded>>> {
        self.0.held_uploads.lock().expect("nothing panics with it")
    }

    /// An upload that is held, or else a blob that is here, as after a first try whose answer was lost.
    async fn find(&self, hash: blake3::Hash, uploads: &mut Vec<Arc<Uploaded>>) -> Result<Blob, Problem> {
        let held = self.held_uploads().iter().find(|it| it.blob().hash() == hash).cloned();
        let blob = held.as_ref().map(|it| it.blob());
        uploads.extend(held);
        let stored = self.glance(|state| state.keeper.store().blobs().iter().copied().find(|it| it.hash() == hash));
        blob.or(stored.await)
            .ok_or_else(|| Code::NoSuchFile.because(format!("no upload has the hash {hash}; send it again")))
    }

    async fn preview_of(&self, file: &Uploaded, uploads: &mut Vec<Arc<Uploaded>>) -> Result<Option<Blob>, Problem> {
        if file.blob().size() <= pictures::SMALL_BYTES {
            return Ok(Some(file.blob()));
        }
        let (_decoding, path) = (self.0.decoding.lock().await, file.path());
        // A decoder's panic must not cost the upload.
        let Ok(Some(jpeg)) = POOL.spawn_blocking(move || pictures::preview(&path)).await else { return Ok(None) };
        if jpeg.len() as u64 >= file.blob().size() {
            return Ok(Some(file.blob()));
        }
        let mut upload = self.upload(0).await?;
        upload.write(&jpeg).await?;
        uploads.push(Arc::new(upload.finish().await?));
        Ok(uploads.last().map(|it| it.blob()))
    }

    /// Returns the path at which it is listed, once its bytes and its entry are on disk.
    pub async fn add(&self, file: Uploaded, added: Added) -> Result<String, Problem> {
        let this = self.clone();
        to_the_end(async move { this.add_uninterrupted(file, added).await }).await
    }

    async fn add_uninterrupted(&self, file: Uploaded, added: Added) -> Result<String, Problem> {
        let (Added { path, preview, original, if_taken, is_linked }, on_disk) = (added, file.path());
        let (_writing, mut uploads) = (self.0.writing.lock().await, Vec::new());
        let pixels = blocking(move || pictures::measure(&on_disk)).await;
        let preview = match preview {
            Some(hash) => Some(self.find(hash, &mut uploads).await?),
            None if pixels.is_some() => self.preview_of(&file, &mut uploads).await?,
            None => None,
        };
        if preview.is_some_and(|it| it.size() > MAX_PREVIEW_BYTES) {
            return Err(Code::TooLarge.because(format!("a preview has {} KiB at most", MAX_PREVIEW_BYTES >> 10)));
        }
        let original = match original {
            Some(hash) => Some(self.find(hash, &mut uploads).await?),
            None => None,
        };
        let (contents, id) =
            (Contents { file: file.blob(), preview, original, pixels }, u64::from_le_bytes(driftline_node::random()));
        uploads.push(Arc::new(file));
        let planned = self.look(move |State { keeper, .. }, standing| {
            let mut changes = Changes::new(keeper.catalog(), standing.stamp);
            Ok((changes.add(Addition { path, contents, if_taken, is_linked, id })?, changes.rewrites()))
        });
        let (entry, rewrites) = planned.await?;
        self.held_uploads().retain(|held| !uploads.iter().any(|it| Arc::ptr_eq(it, held)));
        let (path, drafts) = (entry.path.clone(), Vec::from_iter(uploads.iter().map(|it| it.draft.clone())));
        let taken = entry.clone();
        let (new, outcome) = self
            .step(move |State { keeper, .. }| {
                let new = Vec::from_iter(taken.contents.blobs().filter(|&it| !keeper.store().knows(it)));
                (new, keeper.take_in(&taken, &drafts))
            })
            .await;
        let refusal = match outcome {
            Err(error) => disk_problem(error),
            Ok(()) => match self.rewrite(rewrites, false).await {
                Err(problem) if is_sure_to_be_unwritten(&problem) => problem,
                outcome => return outcome.map(|()| path),
            },
        };
        // Its note would pass for an entry that the fleet has lost, and be listed minutes later.
        self.step(move |state| state.keeper.take_back(&entry, &new)).await.map_err(disk_problem)?;
        Err(refusal)
    }

    /// Has it fetched ahead of others, over any link, or withdraws that. It lasts through restarts.
    pub async fn request(&self, blob: Blob, is_wanted: bool) -> Result<(), Problem> {
        self.step(move |state| state.keeper.request(blob, is_wanted)).await.map_err(disk_problem)
    }

    /// See [`Keeper::outnamed`].
    pub async fn note_relinked(&self, entry: crate::catalog::Entry) -> Result<(), Problem> {
        self.step(move |state| state.keeper.note_relinked(&entry)).await.map_err(disk_problem)
    }

    /// The verified bytes of these [ranges](crate::RANGE_BYTES) of a blob that is here. If it is damaged, it is fetched again.
    pub async fn read(&self, blob: Blob, ranges: Range<u32>) -> Result<Vec<u8>, Problem> {
        let read = || {
            let (disk, ranges) = (self.0.disk.clone(), ranges.clone());
            blocking(move || {
                let opened = Opened::whole(&disk, blob)?;
                ranges.map(|range| opened.read(range)).collect::<io::Result<Vec<_>>>().map(|all| all.concat())
            })
        };
        if let Ok(bytes) = read().await {
            return Ok(bytes);
        }
        self.step(move |state| state.keeper.suspect(blob)).await;
        read().await.map_err(|_| Code::Damaged.because("the file is damaged on this disk, and is being fetched again"))
    }
}

/// A client's id names one request only together with what that asks.
fn request_key(id: &str, filing: &Filing, folder: &str) -> String {
    match filing {
        Filing::MoveFolder { to, .. } => format!("{id}\n{folder}\n{to}"),
        _ => format!("{id}\n{folder}"),
    }
}

/// Runs `work` as a task, so that a client which hangs up cannot stop it halfway.
async fn to_the_end<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    match tokio::spawn(work).await {
        Ok(outcome) => outcome,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_the_program_is_ending) => std::future::pending().await,
    }
}

/// To move a folder into one that exists is no rename, and the core knows only of that one's documents.
fn merges_with_files(record: &Rewrite, catalog: &Catalog) -> bool {
    let mut prefixes = record.add.iter().filter_map(|line| FolderMove::parse(line)).map(|it| it.to + "/");
    prefixes.any(|prefix| catalog.live().keys().any(|path| path.starts_with(&prefix)))
}
