//! A peer's folder. Its key, settings and contacts lie apart from its `data`, so that a peer that has lost its data is
//! still itself, and knows whom to ask.

mod address;
mod contacts;
mod founding;
mod proxy_url;
mod reserve;
mod settings;
mod spares;
mod unfinished;

pub(crate) use address::is_local;
pub use address::{addresses_at_the_site, guess_address};
pub use contacts::{Contact, Contacts, Disowned, HexKey, Mates};
pub use founding::{found_fleet, found_in};
pub(crate) use proxy_url::ProxyUrl;
pub use settings::Settings;
pub use spares::DamagedFile;

use crate::disk::FileLock;
use crate::transport::Secret;
use crate::{disk, hex, platform, random};
use anyhow::{Context, Result, anyhow, bail, ensure};
use driftline_protocol::selection::Selection;
use driftline_protocol::store::DiskError;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

const SETTINGS: &str = "config.toml";
const KEY: &str = "key";
const TOKEN: &str = "api-token";
const CONTACTS: &str = "contacts.json";
pub(crate) const LINK_RULES: &str = "link-rules.json";
pub(crate) const USAGE: &str = "usage.json";
pub(crate) const RECENT_USAGE: &str = "usage-recent.json";
const ORDERS: &str = "orders.json";
const PREVIEWS: &str = "previews.json";
/// With a number after it.
pub(crate) const CAPTURED: &str = "captured-";
const TRASH_SHOWN: &str = "trash-shown.json";
const ATTACHMENT_LOG: &str = "attachment-log";
const PEOPLE: &str = "people.json";
const LAN: &str = "lan.json";
const RUNNING: &str = "running.json";
const METRICS_TOKEN: &str = "metrics-token";
const LEAST_TOKEN_BYTES: usize = 16;
const STOP_TOKEN: &str = "stop-token";
const LINK: &str = "open.html";

/// Where one peer keeps all that it has. Making one of these touches nothing.
#[derive(Clone, Debug)]
pub struct Folder {
    path: PathBuf,
    /// What is read in place of the damaged files that the disk would not let a start put right.
    stand_ins: Arc<Mutex<BTreeMap<&'static str, String>>>,
}

/// Where the running peer can be found.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Running {
    /// Its process.
    pub pid: u32,
    /// Where it serves the API and the page.
    pub http: SocketAddr,
    /// Where it talks to other peers.
    pub listen: SocketAddr,
}

/// Keeps other processes out of a folder and its data until it is dropped, or its process dies.
///
/// It is on the two folders themselves, since a restore from a backup replaces any file in them.
pub struct Lock {
    _folder: FileLock,
    _data: Option<FileLock>,
}

impl Folder {
    /// A relative path counts from the present working directory.
    pub fn new(path: &Path) -> Folder {
        Folder { path: std::path::absolute(path).unwrap_or_else(|_| path.into()), stand_ins: Arc::default() }
    }

    /// Absolute.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Where the documents and the ledger are.
    pub fn data(&self) -> PathBuf {
        self.path.join("data")
    }

    /// Where the documents' earlier versions are. Nothing else depends on it.
    pub fn history(&self) -> PathBuf {
        self.path.join("history")
    }

    /// Whether it has settings or a key, and whatever made those has finished.
    pub fn holds_a_peer(&self) -> bool {
        self.has_settings_or_key() && !self.is_unfinished()
    }

    fn has_settings_or_key(&self) -> bool {
        [SETTINGS, KEY].iter().any(|file| self.path.join(file).exists())
    }

    /// Makes a new peer here, with a key and a token of its own, and no data yet.
    pub fn create(&self, settings: &Settings) -> Result<Secret> {
        self.create_with(settings, Secret(random()))
    }

    /// The same, with a key that was made elsewhere.
    pub fn create_with(&self, settings: &Settings, secret: Secret) -> Result<Secret> {
        self.begin(settings, &secret)?.finish().map(|()| secret)
    }

    /// Takes the lock, and mends the small files and their permissions.
    pub fn prepare_to_run(&self) -> Result<Lock> {
        let lock = self.lock()?;
        if let Err(error @ DiskError::Format { .. }) = disk::format_of(&self.data(), &disk::BadPages::default()) {
            return Err(self.refusal(&error));
        }
        self.withdraw_announcement();
        self.withdraw_stop_token();
        self.ensure_token()?;
        self.keep_secrets_private()?;
        self.restore_from_spares()?;
        let _no_reason_to_stop = self.refill_reserve();
        Ok(lock)
    }

    /// What to tell a user whose data has a format that this build cannot read.
    pub(crate) fn refusal(&self, error: &DiskError) -> anyhow::Error {
        anyhow!("{error}; nothing was changed, so run the version of Driftline that wrote {}", self.data().display())
    }

    /// Fails if a peer is running here.
    pub fn lock(&self) -> Result<Lock> {
        self.require_finished()?;
        self.require_peer()?;
        self.take_lock(
            platform::open_to_lock(&self.path).with_context(|| format!("cannot open {}", self.path.display()))?,
        )
    }

    /// The same, for a folder that may be missing, or no peer's at all.
    pub fn lock_for_reading(&self) -> Result<Option<Lock>> {
        platform::open_to_lock(&self.path).ok().map(|file| self.take_lock(file)).transpose()
    }

    fn take_lock(&self, file: File) -> Result<Lock> {
        let Some(_folder) = FileLock::take(file).context("cannot lock the folder")? else {
            let process = self.running().map(|running| format!(" (process {})", running.pid)).unwrap_or_default();
            bail!("a peer is already running in {}{process}; stop it first", self.path.display())
        };
        // `data` may be a link or a mount, which a copy of this folder shares.
        let data = self.data().canonicalize().unwrap_or_else(|_| self.data());
        let Ok(file) = platform::open_to_lock(&data) else { return Ok(Lock { _folder, _data: None }) };
        let _data = FileLock::take(file).context("cannot lock the data")?;
        ensure!(_data.is_some() && !disk::is_in_use(&data), "another peer is using {}; stop it first", data.display());
        Ok(Lock { _folder, _data })
    }

    /// Reads and checks `config.toml`.
    pub fn settings(&self) -> Result<Settings> {
        let text = self.read(SETTINGS)?;
        Settings::parse(&text).with_context(|| format!("there is a mistake in {}", self.path.join(SETTINGS).display()))
    }

    /// They take effect at the next start.
    pub fn save_settings(&self, settings: &Settings) -> Result<()> {
        settings.check()?;
        self.write_with_spare(SETTINGS, &settings.commented())
    }

    /// Changes `folders` in `config.toml`, and leaves the rest as its user wrote it.
    pub fn save_folders(&self, chosen: &Selection) -> Result<()> {
        let mut file: toml_edit::DocumentMut = self.read(SETTINGS)?.parse()?;
        match chosen.folders() {
            Some(folders) => file["folders"] = toml_edit::value(toml_edit::Array::from_iter(folders)),
            None => _ = file.remove("folders"),
        }
        let text = file.to_string();
        Settings::parse(&text)
            .with_context(|| format!("there is a mistake in {}", self.path.join(SETTINGS).display()))?;
        self.write_with_spare(SETTINGS, &text)
    }

    /// The peer's private key.
    pub fn secret(&self) -> Result<Secret> {
        let advice = "restore it from a backup, or take the text out with `driftline doctor --salvage` and join anew";
        ensure!(self.path.join(KEY).try_exists()?, "{} is missing; {advice}", self.path.join(KEY).display());
        let bytes = data_encoding::HEXLOWER.decode(self.read(KEY)?.trim().as_bytes()).unwrap_or_default();
        let damaged = || format!("{} is damaged; {advice}", self.path.join(KEY).display());
        Ok(Secret(bytes.try_into().ok().with_context(damaged)?))
    }

    /// What clients of the HTTP API must show.
    pub fn token(&self) -> Result<String> {
        let token = self.read(TOKEN)?.trim().to_owned();
        ensure!(
            token.len() >= LEAST_TOKEN_BYTES,
            "{} is too short; delete it, and restart the peer",
            self.path.join(TOKEN).display()
        );
        Ok(token)
    }

    /// Leaves the file alone if it has this token, so that it keeps an owner that it was given.
    pub fn save_metrics_token(&self, token: &str) -> Result<()> {
        if self.read(METRICS_TOKEN).is_ok_and(|saved| saved == token) {
            Ok(())
        } else {
            self.write(METRICS_TOKEN, token)
        }
    }

    /// A token that only stops the peer. By it the folder's owner stops one whose own token has been deleted or replaced.
    pub fn issue_stop_token(&self) -> Result<String> {
        let token = hex(&random::<24>());
        self.write(STOP_TOKEN, &token).map(|()| token)
    }

    /// The one that is issued and not withdrawn, if any.
    pub fn stop_token(&self) -> Option<String> {
        self.read(STOP_TOKEN).ok().filter(|token| token.len() >= LEAST_TOKEN_BYTES)
    }

    /// Undoes [`Folder::issue_stop_token`].
    pub fn withdraw_stop_token(&self) {
        let _ = fs::remove_file(self.path.join(STOP_TOKEN));
    }

    /// Deleting the token is the way to get a new one.
    fn ensure_token(&self) -> Result<()> {
        if self.path.join(TOKEN).exists() { Ok(()) } else { self.write(TOKEN, &hex(&random::<24>())) }
    }

    /// Copying a folder tends to open its secrets to other users.
    fn keep_secrets_private(&self) -> Result<()> {
        let files = [KEY, TOKEN, METRICS_TOKEN, STOP_TOKEN, ORDERS, PREVIEWS, PEOPLE, LAN, CONTACTS, SETTINGS, LINK]
            .map(String::from)
            .into_iter()
            .chain([TRASH_SHOWN, ATTACHMENT_LOG].map(String::from))
            .chain(spares::spares());
        let folders = [self.data(), self.history(), self.attachments()]
            .into_iter()
            .chain(crate::disk::set_aside_beside(&self.data()))
            .chain(self.captured());
        for path in files.map(|file| self.path.join(file)).chain(folders) {
            if platform::is_open_to_others(&path) {
                let outcome = match platform::make_private(&path) {
                    Ok(()) => "it is private from now on",
                    Err(error) if error.kind() == std::io::ErrorKind::ReadOnlyFilesystem => {
                        "its volume is read-only, so they still can"
                    }
                    Err(error) => return Err(error).with_context(|| format!("make {} private", path.display())),
                };
                tracing::warn!(file = %path.display(), "other users could read this; {outcome}");
            }
        }
        // These have no secret, and a service manager may own the log.
        let others = [LINK_RULES, USAGE, RECENT_USAGE, "log", "log.old"].map(|file| self.path.join(file));
        for path in others.iter().filter(|it| !it.is_symlink() && platform::is_open_to_others(it)) {
            let _no_reason_to_stop = platform::make_private(path);
        }
        Ok(())
    }

    /// Reads `contacts.json`.
    pub fn contacts(&self) -> Result<Contacts> {
        serde_json::from_str(&self.read(CONTACTS)?).with_context(|| format!("{CONTACTS} is damaged"))
    }

    /// Durably, and all or nothing.
    pub fn save_contacts(&self, contacts: &Contacts) -> Result<()> {
        self.write_with_spare(CONTACTS, &serde_json::to_string_pretty(contacts)?)
    }

    /// A peer that was killed leaves this behind.
    pub fn running(&self) -> Option<Running> {
        serde_json::from_str(&self.read(RUNNING).ok()?).ok()
    }

    /// Tells the command line where to find the running peer.
    pub fn announce(&self, running: &Running) -> Result<()> {
        self.write(RUNNING, &serde_json::to_string(running)?)
    }

    /// Undoes [`Folder::announce`].
    pub fn withdraw_announcement(&self) {
        let _ = fs::remove_file(self.path.join(RUNNING));
    }

    /// Writes a page that sends a browser on to `link`, and returns its path.
    pub fn save_link(&self, link: &str) -> Result<PathBuf> {
        let page = format!(
            "<!doctype html><meta http-equiv=refresh content=\"0;url={link}\"><a href=\"{link}\">Driftline</a>"
        );
        self.write(LINK, &page).map(|()| self.path.join(LINK))
    }

    /// Makes or empties a private file here. It is the peer's owner's, also if root makes it.
    pub fn create_file(&self, path: &Path) -> std::io::Result<File> {
        platform::create_for_the_owner_of(&self.owners_file(), path)
    }

    /// The peer is theirs who own its key, or else the spare from which a start puts that back.
    fn owners_file(&self) -> PathBuf {
        Some(self.path.join(KEY)).filter(|key| key.exists()).unwrap_or_else(|| self.path.join(spares::spare_of(KEY)))
    }

    /// Under root, this process becomes the peer's owner for good, so that all it stores stays theirs.
    pub fn become_its_owner(&self) -> Result<()> {
        platform::become_the_owner_of(&self.owners_file()).with_context(|| {
            format!("cannot run as the user who owns {}; let them reach it, or `chown -R` it", self.path.display())
        })
    }

    /// Fails if this is no peer's folder.
    pub fn require_peer(&self) -> Result<()> {
        let shown = self.path.display();
        ensure!(
            self.has_settings_or_key(),
            "there is no peer in {shown}; use `driftline init` or `driftline join`, or --dir"
        );
        Ok(())
    }

    fn stand_ins(&self) -> MutexGuard<'_, BTreeMap<&'static str, String>> {
        self.stand_ins.lock().expect("nothing panics under it")
    }

    /// What [`Folder::save_orders`] last wrote, if anything.
    pub fn orders(&self) -> Result<Option<String>> {
        self.read_if_there(ORDERS)
    }

    /// Keeps the operator's undecided orders, durably.
    pub fn save_orders(&self, json: &str) -> Result<()> {
        self.write_with_spare(ORDERS, json)
    }

    /// What [`Folder::save_previews`] last wrote, if anything.
    pub fn previews(&self) -> Result<Option<String>> {
        self.read_if_there(PREVIEWS)
    }

    /// Keeps what the latest previews of a restore showed, durably.
    pub fn save_previews(&self, json: &str) -> Result<()> {
        self.write(PREVIEWS, json)
    }

    /// What [`Folder::save_trash_shown`] last wrote, if anything.
    pub fn trash_shown(&self) -> Result<Option<String>> {
        self.read_if_there(TRASH_SHOWN)
    }

    /// Keeps what the command line last listed of the trash, durably.
    pub fn save_trash_shown(&self, json: &str) -> Result<()> {
        self.write(TRASH_SHOWN, json)
    }

    /// The folder with the attachments' bytes.
    pub fn attachments(&self) -> PathBuf {
        self.path.join("attachments")
    }

    /// The file that says when each attachment was listed or deleted here.
    pub fn attachment_log(&self) -> PathBuf {
        self.path.join(ATTACHMENT_LOG)
    }

    /// Replaces all of that, durably.
    pub fn save_attachment_log(&self, text: &str) -> Result<()> {
        self.write(ATTACHMENT_LOG, text)
    }

    /// The folders in which this peer has set its data aside, on leaving a revoked operator's council.
    pub fn captured(&self) -> impl Iterator<Item = PathBuf> + use<> {
        let entries = fs::read_dir(&self.path).into_iter().flatten().flatten();
        let ours = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(CAPTURED));
        ours.map(|entry| entry.path()).filter(|place| place.join("data").exists())
    }

    /// What [`Folder::save_people`] last wrote, if anything.
    pub fn people(&self) -> Result<Option<String>> {
        self.read_if_there(PEOPLE)
    }

    /// Keeps who may sign in, durably.
    pub fn save_people(&self, json: &str) -> Result<()> {
        self.write_with_spare(PEOPLE, json)
    }

    /// What [`Folder::save_lan`] last wrote, if anything.
    pub fn lan(&self) -> Result<Option<String>> {
        self.read_if_there(LAN)
    }

    /// Keeps how the page is served to the site, durably.
    pub fn save_lan(&self, json: &str) -> Result<()> {
        self.write_with_spare(LAN, json)
    }

    fn read_if_there(&self, file: &str) -> Result<Option<String>> {
        self.path.join(file).try_exists()?.then(|| self.read(file)).transpose()
    }

    pub(crate) fn read(&self, file: &str) -> Result<String> {
        self.require_peer()?;
        if let Some(text) = self.stand_ins().get(file) {
            return Ok(text.clone());
        }
        let path = self.path.join(file);
        fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
    }

    /// Private, durable, and all or nothing.
    pub(crate) fn write(&self, file: &str, text: &str) -> Result<()> {
        let written = self.replace_with_reserve(file, text.as_bytes());
        written.with_context(|| format!("cannot write {}", self.path.join(file).display()))?;
        self.stand_ins().remove(file);
        Ok(())
    }
}
