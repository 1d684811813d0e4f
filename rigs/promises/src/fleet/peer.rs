//! One `driftline run`, its folder, and the things that can be done to its machine.

use super::harm::{Aim, Damage, Harm, read_files};
use super::torn::Written;
use crate::layout::{self, CAMPS, DOCS, FOUNDERS, INVITED, PEERS, SITES};
use crate::record::{DocNo, Epoch, Moment, PeerNo, Record, Status};
use anyhow::{Context, Result, ensure};
use driftline::local::Process;
use driftline_powercut::Watch;
use driftline_promises::api::Api;
use rand::rngs::SmallRng;
use serde_json::{Value, json};
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Mutex, RwLock};
use std::time::{Duration, Instant, SystemTime};

const BAD_DISK: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/bad_disk.so"));

const STOP_LIMIT: Duration = Duration::from_secs(30);

/// Under load, one commit holds several edits.
const COMMIT_BYTES: usize = 1024;

/// The empty file beside `data` whose name counts the commits.
pub fn is_tally(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.to_string_lossy().starts_with("data.tally-"))
}

/// What changes over time in a peer's folder, besides `data`.
fn loose_files(folder: &Path) -> Result<Vec<(PathBuf, Vec<u8>)>> {
    Ok(read_files(folder)?.into_iter().filter(|(path, _)| is_tally(path) || path.ends_with("contacts.json")).collect())
}

/// How to run peers.
#[derive(Clone)]
pub struct Program {
    pub path: PathBuf,
    pub clock_scale: f64,
}

impl Program {
    pub fn find(path: &Path, clock_scale: f64) -> Result<Program> {
        Ok(Program { path: path.canonicalize().with_context(|| format!("finding {}", path.display()))?, clock_scale })
    }
}

pub struct Peer {
    pub number: PeerNo,
    pub api: Api,
    pub folder: PathBuf,
    /// Counts the disks that it has had. A client holds this while it talks to the peer, so that the record has no
    /// word from the old disk after the change.
    pub disk: RwLock<usize>,
    /// Held by the fault that is at work on its machine.
    pub machine: Mutex<()>,
    /// The run draws folders, so documents move, and clients name them by identity.
    pub has_folders: bool,
    listen: SocketAddr,
    front: SocketAddr,
    program: Program,
    watch: Watch,
    process: Mutex<Option<Process>>,
    record: Arc<Record>,
}

pub struct Backup {
    data: tempfile::TempDir,
    loose_files: Vec<(PathBuf, Vec<u8>)>,
    taken: Moment,
}

impl Peer {
    /// It serves HTTP and QUIC on the same address, `listen`. Others dial `front`.
    pub fn new(
        number: PeerNo,
        root: &Path,
        [listen, front]: [SocketAddr; 2],
        program: Program,
        record: Arc<Record>,
    ) -> Result<Peer> {
        let folder = root.join(layout::name(number));
        let watch = Watch::new(&folder.join("data"), &folder.with_extension("notes"))?;
        fs::remove_dir(folder.join("data"))?;
        fs::write(folder.with_extension("so"), BAD_DISK)?;
        let api = Api::new(listen, folder.join("api-token"));
        let (disk, machine, has_folders, process) = Default::default();
        Ok(Peer { number, api, folder, disk, machine, has_folders, listen, front, program, watch, process, record })
    }

    pub fn name(&self) -> &'static str {
        layout::name(self.number)
    }

    pub fn is_a_camp(&self) -> bool {
        self.has_folders && CAMPS.contains(&self.number)
    }

    /// What its clients call that document.
    pub fn doc(&self, doc: DocNo) -> String {
        format!("{}{}", DOCS[doc].0, if self.has_folders { "\u{1f}0" } else { "" })
    }

    pub fn doc_path(&self, doc: DocNo) -> String {
        format!("/v1/docs/{}", layout::escape(&self.doc(doc)))
    }

    /// For names that it has given, which are to go into the record.
    pub fn to_first_names<'n>(&self, names: impl IntoIterator<Item = &'n mut String>) {
        names.into_iter().filter(|_| self.has_folders).for_each(layout::to_first_name);
    }

    /// A list whose items have the name of a document in that field.
    pub fn get_with_first_names(&self, path: &str, field: &str) -> Option<Vec<Value>> {
        let mut items: Vec<Value> = self.api.get(path).ok()?;
        for item in &mut items {
            if let Value::String(name) = &mut item[field] {
                self.to_first_names([name]);
            }
        }
        Some(items)
    }

    pub fn note(&self, kind: &str, mut fields: Value) {
        fields["peer"] = self.name().into();
        self.record.note(kind, fields);
    }

    pub fn note_since(&self, since: Moment, kind: &str, mut fields: Value) {
        fields["t0"] = self.record.t0(since).into();
        self.note(kind, fields);
    }

    pub fn log(&self) -> PathBuf {
        self.folder.with_extension("log")
    }

    /// Runs `init`, or `join TICKET`.
    pub fn set_up(&self, how: &[&str]) -> Result<()> {
        let site = &SITES[PEERS[self.number].1];
        if INVITED.contains(&self.number) {
            self.note("peer", json!({"site": site.name, "operator": FOUNDERS.contains(&self.number)}));
        }
        let flags = format!(
            "--name {} --site {} --listen {listen} --http {listen} --advertise {} --up-kbit {kbit} --down-kbit {kbit}",
            self.name(),
            site.name,
            self.front,
            listen = self.listen,
            kbit = site.kbit
        );
        self.call(&Vec::from_iter(how.iter().copied().chain(flags.split(' '))))
    }

    pub fn find_again(&self, ticket: &str) -> Result<()> {
        self.call(&["join", ticket, "--find-again"])
    }

    pub fn call(&self, arguments: &[&str]) -> Result<()> {
        let output = Command::new(&self.program.path).arg("--dir").arg(&self.folder).args(arguments).output()?;
        ensure!(output.status.success(), "{}: {}", arguments[0], String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    /// Returns the ticket. Its end is reckoned on wall clocks, which may be a month wrong here.
    pub fn invite(&self) -> Option<String> {
        self.invite_for(365 * 86_400)
    }

    pub fn invite_for(&self, seconds: u64) -> Option<String> {
        let request = json!({"expires_seconds": seconds});
        Some(self.api.post("/v1/fleet/invite", &request).ok()?["ticket"].as_str()?.into())
    }

    pub fn is_set_up(&self) -> bool {
        self.folder.join("config.toml").exists()
    }

    pub fn start(&self) -> Result<()> {
        let adjust = |command: &mut Command| {
            self.watch.prepare(command.arg("--adjustable-clock"));
            // Ours goes first, so that a write which fails or waits has not reached the disk.
            let mut preload = self.folder.with_extension("so").into_os_string();
            for (_, library) in command.get_envs().filter(|(name, _)| *name == "LD_PRELOAD") {
                preload.extend([":".as_ref(), library.unwrap_or_default()]);
            }
            command.env("LD_PRELOAD", preload).env("BAD_DISK", &self.folder).env("RUST_BACKTRACE", "1");
        };
        self.note(if INVITED.contains(&self.number) { "start" } else { "knock" }, json!({}));
        let process = Process::launch(&self.program.path, &self.folder, self.program.clock_scale, &self.log(), adjust)?;
        *self.process.lock().unwrap() = Some(process);
        Ok(())
    }

    /// Notes it if the process has ended without being told to.
    pub fn check_alive(&self) {
        if self.process.lock().unwrap().take_if(|it| matches!(it.is_running(), Ok(false))).is_some() {
            self.record.broke("F10/stays-up", format!("{} ended by itself: {}", self.name(), self.last_words()));
        }
    }

    pub fn is_running(&self) -> bool {
        self.check_alive();
        self.process.lock().unwrap().is_some()
    }

    /// Its last panic, or else the last line of its log.
    pub fn last_words(&self) -> String {
        let log = fs::read_to_string(self.log()).unwrap_or_default();
        match log.rfind("panicked at") {
            Some(panic) => log[panic..].lines().take(2).collect::<Vec<_>>().join(" "),
            None => log.lines().last().unwrap_or_default().into(),
        }
    }

    pub fn kill(&self) {
        self.check_alive();
        self.process.lock().unwrap().take();
    }

    /// SIGTERM, which a peer that has started must take well. Returns false if it had to be killed.
    pub fn stop(&self) -> bool {
        let Some(mut process) = self.status().and_then(|_| self.process.lock().unwrap().take()) else {
            self.kill();
            return false;
        };
        let (began, outcome) = (Instant::now(), process.stop());
        let is_clean = outcome.is_ok() && began.elapsed() < STOP_LIMIT;
        if !is_clean {
            self.record
                .broke("F10/stays-up", format!("{} took {:?} to stop: {outcome:?}", self.name(), began.elapsed()));
        }
        is_clean
    }

    /// Returns once every thread stands still.
    pub fn freeze(&self) {
        self.process.lock().unwrap().as_ref().map(Process::freeze);
    }

    pub fn thaw(&self) {
        self.process.lock().unwrap().as_ref().map(Process::thaw);
    }

    /// Returns how many writes were lost.
    pub fn cut_power(&self) -> Result<usize> {
        self.kill();
        Ok(self.watch.lose_unsynced()?)
    }

    /// All that a stopped peer wrote has reached its disk by now.
    pub fn sync_all(&self) -> Result<()> {
        Ok(self.watch.forget()?)
    }

    /// Returns how many unsynced pages reached the disk all the same.
    pub fn cut_power_tearing(&self, rng: &mut SmallRng) -> Result<usize> {
        self.kill();
        let written = Written::read(&self.folder.join("data"))?;
        self.cut_power()?;
        Ok(written.keep_some(rng)?)
    }

    /// It changes while the store flushes.
    pub fn blobs_written(&self) -> Option<SystemTime> {
        fs::metadata(self.folder.join("data/blobs.redb")).ok()?.modified().ok()
    }

    /// One of those that `bad_disk.rs` knows.
    pub fn ail_disk(&self, ailment: &str) -> Result<()> {
        Ok(std::os::unix::fs::symlink(ailment, self.folder.join("ailment"))?)
    }

    pub fn cure_disk(&self) -> Result<()> {
        Ok(fs::remove_file(self.folder.join("ailment"))?)
    }

    /// Like a snapshot of the file system.
    pub fn back_up(&self) -> Result<Backup> {
        let (taken, data) = (self.record.now(), tempfile::tempdir_in(self.folder.join(".."))?);
        self.freeze();
        let copied = self.watch.copy_synced(data.path());
        let loose_files = loose_files(&self.folder);
        self.thaw();
        copied?;
        Ok(Backup { data, loose_files: loose_files?, taken })
    }

    /// Kills the peer, and puts its whole folder back.
    pub fn replace_folder(&self, mut backup: Backup) -> Result<()> {
        let old_files = std::mem::take(&mut backup.loose_files);
        self.replace_disk(Some(backup))?;
        loose_files(&self.folder)?.iter().try_for_each(|(path, _)| fs::remove_file(path))?;
        Ok(old_files.into_iter().try_for_each(|(path, bytes)| fs::write(path, bytes))?)
    }

    /// Kills the peer, and gives it that disk or an empty one.
    pub fn replace_disk(&self, backup: Option<Backup>) -> Result<()> {
        self.lose_disk(if backup.is_some() { "old" } else { "empty" }, backup)
    }

    fn lose_disk(&self, how: &str, backup: Option<Backup>) -> Result<()> {
        let back_to = self.record.t0(backup.as_ref().map_or(0, |backup| backup.taken));
        self.spoil_disk("disk", |data| {
            fs::remove_dir_all(data)?;
            backup.map_or(Ok(()), |backup| fs::rename(backup.data.keep(), data))?;
            Ok(json!({"how": how, "back_to": back_to}))
        })
    }

    /// Kills the peer, and harms its files.
    pub fn damage_disk(&self, harms: &[Harm], rng: &mut SmallRng) -> Result<Vec<Damage>> {
        let mut damage = Vec::new();
        self.spoil_disk("harm", |_| {
            damage = harms
                .iter()
                .map(|harm| harm.strike(&self.folder, Aim::Anywhere, COMMIT_BYTES, rng))
                .collect::<Result<_>>()?;
            let hit: String = damage.iter().map(|it| it.hit.as_str()).collect();
            Ok(json!({"hit": hit, "several": harms.len() > 1}))
        })?;
        Ok(damage)
    }

    /// It never runs again.
    pub fn destroy(&self) -> Result<()> {
        self.lose_disk("gone", None)?;
        Ok(fs::remove_file(self.folder.join("config.toml"))?)
    }

    /// Kills the peer, and does that to `data`, and records what it was.
    fn spoil_disk(&self, kind: &str, spoil: impl FnOnce(&Path) -> Result<Value>) -> Result<()> {
        self.cut_power()?;
        let mut disk = self.disk.write().unwrap();
        *disk += 1;
        self.note(kind, spoil(&self.folder.join("data"))?);
        Ok(())
    }

    pub fn reports_a_loss(&self) -> bool {
        self.api.get::<Vec<Value>>("/v1/losses").is_ok_and(|losses| !losses.is_empty())
    }

    pub fn status(&self) -> Option<Status> {
        let mut status: Status = self.api.get("/v1/status?members=false").ok()?;
        self.to_first_names(&mut status.damaged);
        Some(status)
    }

    pub fn history(&self) -> Option<Vec<Epoch>> {
        serde_json::from_value(self.api.get::<Value>("/v1/fleet").ok()?["history"].take()).ok()
    }

    pub fn is_in_good_standing(&self) -> bool {
        self.status().is_some_and(|status| status.state == "member" && status.confirmed && status.stranded == 0)
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        self.kill();
    }
}
