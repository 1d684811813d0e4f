//! Keeps a peer running on a disk that may fail.
//!
//! After any disk error the peer is dropped, and opened again from what the disk really holds. Until that works, a
//! stand-in on a scratch disk serves reads. It is given no edits, packets or time, so nothing that it does is ever seen.

use super::clock::Clock;
use super::rationing::Rationing;
use crate::chronicle::Chronicle;
use crate::disk::{self, BadPages, FileDisk, Intake, Patience, ScratchDisk, SyncedEnds};
use crate::folder::Folder;
use crate::observation_log::Writer;
use crate::problem::{Code, Problem};
use crate::{random, upgrade};
use anyhow::Result;
use driftline_protocol::api::{Output, Passage, Request, RequestId, RevertSign};
use driftline_protocol::config::Config;
use driftline_protocol::store::{Disk, DiskError, Mark, Urgency};
use driftline_protocol::time::Time;
use driftline_protocol::{Inspector, Peer};
use driftline_text::{Span, Splice};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Notify;

const FIRST_BACKOFF: Duration = Duration::from_millis(250);
const LAST_BACKOFF: Duration = Duration::from_secs(30);
/// What is kept for cleanup has room for so much of edits in one turn.
const SLIGHT_BYTES: u64 = 64 << 10;

pub struct Supervisor {
    folder: Folder,
    pub config: Config,
    observation: Option<Writer>,
    chronicle: Chronicle,
    mode: Mode,
    backoff: Duration,
    opened: Instant,
    pub failures: u64,
    /// What is known to be durable. None until the disk has been synced in this process.
    synced_ends: Option<SyncedEnds>,
    /// It takes no edits, and keeps the last of the disk for syncing and cleanup.
    is_short_of_room: bool,
    /// The text of the requests since the last poll, which the volume does not show yet.
    taken_bytes: u64,
    /// The last request was too large for the room that is left.
    refused: Option<Intake>,
    rationing: Rationing,
    patience: Patience,
    /// Notified when a sync has ended, or history has played a copy.
    pub synced: Arc<Notify>,
    /// The answers that a peer had earned before it was dropped. They go before anyone hears of that.
    pub last_outputs: Vec<Output>,
}

enum Mode {
    Working(Peer),
    Troubled {
        error: DiskError,
        retry: Instant,
        /// With the time at which it stands still.
        stand_in: Option<(Peer, Time)>,
    },
}

impl Supervisor {
    pub fn open(
        folder: Folder,
        config: Config,
        observation: Option<Writer>,
        chronicle: Chronicle,
        clock: &Clock,
    ) -> Result<Supervisor> {
        let (opened, backoff) = (Instant::now(), FIRST_BACKOFF);
        let mode =
            Mode::Troubled { error: DiskError::Failed("it is not open yet".into()), retry: opened, stand_in: None };
        let mut supervisor = Supervisor {
            folder,
            config,
            observation,
            synced: chronicle.waker(),
            chronicle,
            mode,
            backoff,
            opened,
            failures: 0,
            synced_ends: None,
            is_short_of_room: false,
            taken_bytes: 0,
            refused: None,
            rationing: Rationing::default(),
            patience: Patience::default(),
            last_outputs: Vec::new(),
        };
        match supervisor.open_for_real(clock) {
            Ok(peer) => supervisor.mode = Mode::Working(peer),
            Err(error) => supervisor.fail(error, clock)?,
        }
        Ok(supervisor)
    }

    pub fn working(&mut self) -> Result<&mut Peer, Problem> {
        match &mut self.mode {
            Mode::Working(peer) => Ok(peer),
            Mode::Troubled { error, .. } => Err((&*error).into()),
        }
    }

    pub fn handle_request(&mut self, now: Time, id: RequestId, request: Request) -> Result<(), Problem> {
        // Clients open a document by creating it, which changes nothing if it is there.
        let only_opens = match &request {
            Request::Create { doc } => self.working()?.has_document(doc),
            _ => false,
        };
        if needs_room(&request) && !only_opens {
            self.require_room(&request)?;
        }
        self.config.is_bringing_home &= !matches!(request, Request::EndBringingHome);
        if let Request::ChooseFolders(chosen) = &request {
            self.working()?;
            self.folder.save_folders(chosen).map_err(|error| Code::DiskFailed.because(format!("{error:#}")))?;
            self.config.folders = chosen.clone();
        }
        let only_reads = matches!(
            request,
            Request::Read { .. } | Request::Watch { .. } | Request::ReadAndWatch { .. } | Request::Unwatch { .. }
        );
        match &mut self.mode {
            Mode::Troubled { stand_in: Some((peer, then)), .. } if only_reads => {
                peer.handle_request(*then, id, request)
            }
            _ => self.working()?.handle_request(now, id, request),
        }
        Ok(())
    }

    pub fn poll(&mut self, clock: &Clock, out: &mut Vec<Output>) -> Result<(), DiskError> {
        match &mut self.mode {
            Mode::Working(peer) => {
                self.chronicle.review();
                self.taken_bytes = 0;
                self.rationing.review(peer.space(), &self.folder, clock.now())?;
                peer.poll_by(|| clock.now(), clock.wall(), out)
            }
            Mode::Troubled { stand_in: Some((peer, then)), .. } => {
                peer.gate.empty_in_next_poll();
                let polled = peer.poll(*then, clock.wall(), out);
                out.retain(|output| matches!(output, Output::Reply { .. }));
                polled
            }
            Mode::Troubled { .. } => Ok(()),
        }
    }

    pub fn shows(&mut self, doc: &str, ids: Span) -> bool {
        self.inspect().is_ok_and(|peer| peer.is_some_and(|peer| peer.shows(doc, ids)))
    }

    /// See [`Peer::glance`]. None if there is not even a stand-in.
    pub fn inspect(&mut self) -> Result<Option<Inspector<'_>>, DiskError> {
        match &mut self.mode {
            Mode::Working(peer) | Mode::Troubled { stand_in: Some((peer, _)), .. } => peer.glance().map(Some),
            Mode::Troubled { .. } => Ok(None),
        }
    }

    /// Whether the last poll has left one unsynced.
    pub fn awaits_a_promise(&self) -> bool {
        matches!(&self.mode, Mode::Working(peer) if peer.gate.awaits_a_promise())
    }

    /// Waits for the disk if an inspection has written to it.
    pub fn keep_promises(&mut self) -> Result<(), DiskError> {
        let Mode::Working(peer) = &mut self.mode else { return Ok(()) };
        let syncs = peer.space().syncs();
        if syncs.promised() > syncs.durable() { peer.inspect().map(drop) } else { Ok(()) }
    }

    /// The end of all writes, of which a subscriber is to be told. A stand-in has nothing to wait for.
    pub fn mark_for_showing(&mut self) -> Mark {
        let Mode::Working(peer) = &mut self.mode else { return Mark::default() };
        peer.space().syncs().hurry(Urgency::Shown)
    }

    pub fn promised(&mut self) -> Mark {
        let Mode::Working(peer) = &mut self.mode else { return Mark::default() };
        peer.space().syncs().promised()
    }

    pub fn durable(&mut self) -> Mark {
        let Mode::Working(peer) = &mut self.mode else { return Mark::default() };
        peer.space().syncs().durable()
    }

    pub fn deadline(&self, clock: &Clock) -> Instant {
        match &self.mode {
            Mode::Working(peer) => clock.instant(peer.deadline()),
            Mode::Troubled { retry, .. } => *retry,
        }
    }

    /// What its user should know, in a sentence.
    pub fn trouble(&mut self) -> Option<String> {
        let why = "the disk is full, but for what cleanup needs; others' edits come only once the council has them";
        let spent = self.rationing.is_spent().then(|| Code::DiskFull.because(why));
        let problem = self.working().err().or(spent).or(self.lack_of_room());
        problem.or_else(|| self.review_refusal()).map(|problem| problem.detail)
    }

    /// Drops the peer. An error from here is one that no retry will cure.
    pub fn fail(&mut self, error: DiskError, clock: &Clock) -> Result<()> {
        self.failures += 1;
        if self.working().is_ok() && self.opened.elapsed() > LAST_BACKOFF {
            self.backoff = FIRST_BACKOFF;
        }
        let retry = self.next_retry();
        let troubled = Mode::Troubled { error: error.clone(), retry, stand_in: None };
        if let Mode::Working(peer) = std::mem::replace(&mut self.mode, troubled) {
            peer.abandon(&mut self.last_outputs);
        }
        let data = self.folder.data();
        match &error {
            DiskError::Format { .. } => return Err(self.folder.refusal(&error)),
            DiskError::Damaged(_) => tracing::error!(%error, "opening the disk again, to mend it"),
            DiskError::Full | DiskError::Failed(_) | DiskError::Unreadable(_) => {
                tracing::error!(%error, "cannot save anything for now");
                disk::make_room(&data).unwrap_or_else(|error| tracing::warn!(%error, "cannot compact the table"));
                if disk::can_sync(&data) || self.synced_ends.is_none() && disk::was_synced(&data) {
                    // Then all that can be read is durable, even a commit that could not be taken back.
                    self.synced_ends = Some(SyncedEnds::default());
                }
                let ends = self.synced_ends.as_ref().ok_or_else(|| error.clone());
                let disk = ends.and_then(|ends| ScratchDisk::open_as_synced(&data, ends));
                let stand_in = disk.and_then(|disk| self.open_on(disk, clock));
                let stand_in = stand_in.inspect_err(|error| tracing::error!(%error, "cannot serve reads either")).ok();
                self.mode = Mode::Troubled { error, retry, stand_in: stand_in.map(|peer| (peer, clock.now())) };
            }
        }
        Ok(())
    }

    /// Drops the peer, as after a jump of a clock, for the next [`Supervisor::retry`] to open again.
    pub fn reopen(&mut self, now: Instant, clock: &Clock) {
        let error = DiskError::Failed("it is not open yet".into());
        let closed = Mode::Troubled { error, retry: now, stand_in: None };
        if let Mode::Working(mut peer) = std::mem::replace(&mut self.mode, closed) {
            peer.guard_ids(clock.now(), u64::from_le_bytes(random()), Some(RevertSign::Jump));
            let _or_the_next_start_meets_the_error = peer.close(&mut self.last_outputs);
            self.last_outputs.retain(|output| !matches!(output, Output::Packet { .. }));
        }
    }

    /// Tries the disk again if that is due. Says whether clients must start afresh, so that no edit overtakes one that was refused.
    pub fn retry(&mut self, now: Instant, clock: &Clock) -> Result<bool> {
        if self.is_short_of_room && !disk::is_short_of_room(&self.folder.data()) {
            self.is_short_of_room = false;
            return Ok(true);
        }
        let Mode::Troubled { error, retry, stand_in } = &mut self.mode else { return Ok(false) };
        if now < *retry {
            return Ok(false);
        }
        let data = self.folder.data();
        if *error == DiskError::Full && (self.rationing.is_resting(&data, clock.now()) || !disk::has_room(&data)) {
            *retry = now + Duration::from_secs(2);
            return Ok(false);
        }
        *stand_in = None;
        match self.open_for_real(clock) {
            Ok(peer) => {
                tracing::info!("the disk is open again");
                (self.mode, self.opened) = (Mode::Working(peer), now);
            }
            Err(error) => self.fail(error, clock)?,
        }
        Ok(true)
    }

    /// Stops cleanly.
    pub fn close(&mut self) -> Result<(), DiskError> {
        self.folder.renew_spares();
        let error = DiskError::Failed("it is closed".into());
        match std::mem::replace(&mut self.mode, Mode::Troubled { error, retry: self.opened, stand_in: None }) {
            Mode::Working(peer) => match peer.close(&mut self.last_outputs) {
                // As if it had been found a moment earlier: all that was called saved is on the disk.
                Err(DiskError::Full) => {
                    tracing::warn!("the disk is full");
                    Ok(())
                }
                closed => closed,
            },
            Mode::Troubled { .. } => Ok(()),
        }
    }

    fn require_room(&mut self, request: &Request) -> Result<(), Problem> {
        if !self.is_short_of_room && disk::is_short_of_room(&self.folder.data()) {
            self.working()?.space().want_flush();
            self.is_short_of_room = true;
        }
        self.working()?;
        let bytes = self.taken_bytes + bytes_of(request);
        let was_refusing = self.refused.is_some();
        self.refused = match (request, self.lack_of_room()) {
            (Request::Unpack(_), _) => Some(Intake::Parcel(bytes)),
            (_, Some(problem)) => return Err(problem),
            (_, None) => (bytes > SLIGHT_BYTES).then_some(Intake::Edits(bytes)),
        };
        if let Some(problem) = self.review_refusal() {
            if !was_refusing {
                self.working()?.space().want_flush();
            }
            return Err(problem);
        }
        self.taken_bytes = bytes;
        Ok(())
    }

    fn review_refusal(&mut self) -> Option<Problem> {
        let lacking = disk::shortfall(&self.folder.data(), self.refused?);
        self.refused = self.refused.filter(|_| lacking.is_some());
        let mib = lacking?.div_ceil(1 << 20);
        Some(
            Code::DiskFull.because(format!(
                "the disk is too full to take a large edit or parcel and go on syncing; free {mib} MiB"
            )),
        )
    }

    /// Whether it takes edits, as far as they are not too large.
    pub fn takes_edits(&mut self) -> bool {
        !self.is_short_of_room && self.working().is_ok()
    }

    fn lack_of_room(&self) -> Option<Problem> {
        let why = "the disk is nearly full, so no edit is taken until space is freed; syncing and cleanup go on";
        self.is_short_of_room.then(|| Code::DiskFull.because(why))
    }

    fn next_retry(&mut self) -> Instant {
        let retry = Instant::now() + self.backoff;
        self.backoff = (self.backoff * 2).min(LAST_BACKOFF);
        retry
    }

    fn open_for_real(&mut self, clock: &Clock) -> Result<Peer, DiskError> {
        let lost = match self.mode {
            Mode::Troubled { error: DiskError::Unreadable(_), .. } => {
                self.patience.lost_pages(&self.folder.data(), clock.now())
            }
            _ => BadPages::default(),
        };
        upgrade::around(&self.folder.clone(), &lost, || self.open_without(&lost, clock))
    }

    fn open_without(&mut self, lost: &BadPages, clock: &Clock) -> Result<Peer, DiskError> {
        let mut disk = FileDisk::open_without(&self.folder.data(), lost)?;
        // On a disk that has failed once, the swap file could fail again and again.
        if self.failures == 0 {
            disk.allow_swap_file(self.folder.path());
        }
        self.config.storage_id = disk.storage_id();
        disk.notify_when_synced(self.synced.clone());
        self.synced_ends = Some(disk.synced_ends());
        let mut peer = self.open_on(disk, clock)?;
        (self.patience, self.rationing) = (Patience::default(), Rationing::default());
        driftline_protocol::keep_history(&mut peer, Box::new(self.chronicle.clone()));
        if let Some(writer) = self.observation.clone() {
            peer.observe_with(Box::new(move |observation| writer.observe(observation)));
        }
        Ok(peer)
    }

    fn open_on(&self, disk: impl Disk + 'static, clock: &Clock) -> Result<Peer, DiskError> {
        Peer::open(self.config.clone(), Box::new(disk), u64::from_le_bytes(random()), clock.now(), clock.wall())
    }
}

/// Of the text that it would store.
fn bytes_of(request: &Request) -> u64 {
    use Request::*;
    let inserted = |patches: &[Splice]| patches.iter().map(|it| it.inserted.len()).sum::<usize>();
    let quoted = |passages: &[Passage]| passages.iter().map(|it| it.was.len() + it.text.len()).sum::<usize>();
    (match request {
        InRun { request, .. } => return bytes_of(request),
        Edit { patches, .. } | Restore { patches, .. } => inserted(patches),
        Undo { patches, passages, .. } | LateEdit { patches, passages, .. } => inserted(patches).max(quoted(passages)),
        Append { text, .. } | AppendLines { text, .. } | Settle { text: Some(text), .. } => text.len(),
        Unpack(parcel) => parcel.len(),
        _ => 0,
    }) as u64
}

/// Whether a nearly full disk may refuse it. What frees space is let through.
fn needs_room(request: &Request) -> bool {
    use Request::*;
    // Deleting a file, emptying the trash of it and proving that its bytes may go are the way to free space.
    let only_adds = |it: &driftline_protocol::api::Rewrite| !it.names.is_empty() && it.remove.is_empty();
    match request {
        InRun { request, .. } => needs_room(request),
        Create { .. }
        | Edit { .. }
        | Undo { .. }
        | Restore { .. }
        | LateEdit { .. }
        | Append { .. }
        | AppendLines { .. }
        | BeginAnew { .. }
        | BringHome(_)
        | Unpack(_)
        | DecideRevoked { .. }
        | Reopen { .. }
        | Settle { .. } => true,
        RewriteTables { rewrites, .. } => rewrites.iter().any(only_adds),
        // A pack may be the only way to get the edits off a full disk.
        Pack { .. } => false,
        // A filing is a short line, and the way to empty the trash.
        File { .. }
        | FileWithTables { .. }
        | EraseHistory { .. }
        | Dismiss { .. }
        | ChooseFolders(_)
        | EndBringingHome => false,
        Read { .. } | Recall { .. } | Watch { .. } | ReadAndWatch { .. } | Unwatch { .. } | AskForFolders => false,
    }
}

#[test]
fn a_full_disk_lets_an_attachment_or_its_folder_go_to_the_trash_and_takes_no_new_one() {
    use driftline_protocol::api::{Filing, Rewrite, Table};
    let rewrites = |remove: &[&str]| {
        let (table, remove) = (Table { name: "files", folder: None }, remove.iter().map(|&it| it.into()).collect());
        vec![Rewrite { table, remove, add: vec!["a line".into()], names: vec!["ice/radar.bin".into()] }]
    };
    let change = |remove| Request::RewriteTables { rewrites: rewrites(remove), needs_operator: false };
    let filing = Filing::TrashFolder { folder: "ice".into() };
    let folder = Request::FileWithTables { id: None, filing, rewrites: Some(rewrites(&["its line"])) };
    assert_eq!([change(&[]), change(&["its line"]), folder].each_ref().map(needs_room), [true, false, false]);
}
