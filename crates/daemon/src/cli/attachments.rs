//! `attach` and `files`, and the attachments' part in `status`.

use super::words::{self, bytes, count, harmless, table};
use super::{Format, create, say};
use crate::Client;
use crate::attachments::{self, file_path};
use crate::http::files::{BrokenLink, File, FileHold, FileReach, FileState, FileSummary, Part};
use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use driftline_protocol::naming::composed;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// `fetch` stops waiting once nothing has come for so long. The peer goes on trying.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Args)]
pub struct Attach {
    doc: String,
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
}

#[derive(Args)]
pub struct Files {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    format: Format,
}

#[derive(Subcommand)]
enum Action {
    /// Fetch attachments or folders of them, ahead of the others and also over a metered link, and wait until they are here
    Fetch {
        #[arg(value_name = "PATH", required = true)]
        paths: Vec<String>,
        /// Fetch what the photographs were before they were shrunk
        #[arg(long)]
        original: bool,
        /// Only ask; the peer fetches them whenever it can
        #[arg(long)]
        no_wait: bool,
        /// Withdraw the request; what has come is kept
        #[arg(long)]
        cancel: bool,
    },
    /// Print an attachment's bytes
    Cat { path: String },
}

impl Attach {
    pub async fn run(self, peer: &Client) -> Result<()> {
        // A slip in one name must not leave half of them attached.
        for path in &self.files {
            ensure!(
                !path.metadata().with_context(|| format!("cannot read {}", path.display()))?.is_dir(),
                "{} is a folder; `driftline import` takes those",
                path.display()
            );
            ensure!(!is_being_written(path), "cannot attach {}: a program is still writing to it", path.display());
        }
        create(peer, &self.doc, false).await?;
        for path in &self.files {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let attached =
                async { attachments::attach(peer, &self.doc, name.trim(), std::fs::File::open(path)?).await };
            let file = attached.await.with_context(|| format!("cannot attach {}", path.display()))?;
            say(harmless(&format!("Attached {} ({}).", file.path, bytes(file.size))))?;
        }
        Ok(())
    }
}

/// A pipe is read to its end, whoever writes to it.
fn is_being_written(path: &Path) -> bool {
    let ask = || {
        let path = path.canonicalize().ok().filter(|it| it.is_file())?;
        let folder = cap_std::fs::Dir::open_ambient_dir(path.parent()?, cap_std::ambient_authority()).ok()?;
        crate::platform::has_writer(&folder, path.file_name()?.as_ref())
    };
    ask() == Some(true)
}

/// The attachment at this path, or else those in the folder of that name.
fn named<'a>(all: &'a [File], path: &str) -> Vec<&'a File> {
    let (path, folder) = (composed(path), format!("{}/", composed(path.trim_end_matches('/'))));
    match all.iter().find(|file| file.path == path) {
        Some(file) => vec![file],
        None => all.iter().filter(|file| file.path.starts_with(&folder)).collect(),
    }
}

impl Files {
    pub async fn run(self, peer: &Client) -> Result<()> {
        let all = attachments::list(peer, None).await?;
        match self.action {
            None => {
                if !all.complete {
                    eprintln!(
                        "Some folders' attachments are still arriving, or their list is damaged, and are left out."
                    );
                }
                let broken: Vec<BrokenLink> = peer.get("/v1/broken-links").await?;
                let broken = broken.iter().map(|BrokenLink { doc, path, emptied_by }| {
                    harmless(&format!("{doc} links to {path}, but {emptied_by} has emptied the trash of it."))
                });
                let lines = |files| Vec::from_iter([list_of(files).trim_end().into()].into_iter().chain(broken));
                self.format.print(&all.files, |_| lines(&all.files).join("\n"))
            }
            Some(Action::Cat { path }) => match all.files.iter().find(|file| file.path == composed(&path)) {
                Some(file) if file.here => attachments::download(peer, file, &mut std::io::stdout().lock()).await,
                Some(file) => bail!("{path} is not here; `driftline files fetch` brings its {}", bytes(file.size)),
                // The peer knows where it has gone.
                None => peer.get(&file_path(&path)).await,
            },
            Some(Action::Fetch { paths, original, no_wait, cancel }) => {
                let mut wanted = Vec::new();
                for path in &paths {
                    let mut files = named(&all.files, path);
                    ensure!(!files.is_empty(), "there is no attachment called {path}");
                    files.retain(|file| !original || file.original.is_some());
                    ensure!(!files.is_empty(), "{path} has no original");
                    wanted.extend(files);
                }
                for file in &wanted {
                    let route =
                        format!("{}/fetch{}", file_path(&file.path), if original { "?part=original" } else { "" });
                    let _: File = if cancel { peer.delete(&route).await } else { peer.post(&route, &()).await }?;
                }
                let left =
                    wanted.iter().filter_map(|file| part_of(file, original)).map(|it| it.size - it.received).sum();
                match (cancel, no_wait) {
                    (true, _) => say("The request is withdrawn."),
                    (_, true) => {
                        say(format!("Asked for {}, with {} to come.", count(wanted.len(), "file"), bytes(left)))
                    }
                    _ => await_all(peer, &wanted, original, left).await,
                }
            }
        }
    }
}

fn part_of(file: &File, original: bool) -> Option<Part> {
    let File { size, here, received, state, held_by, reach, .. } = *file;
    if original {
        file.original.clone()
    } else {
        Some(Part { size, hash: file.hash.clone(), here, received, state, held_by, reach })
    }
}

async fn await_all(peer: &Client, wanted: &[&File], original: bool, total: u64) -> Result<()> {
    if total > 0 {
        eprintln!("Fetching {}.", bytes(total));
    }
    let (bar, mut version, mut stirred_at) = (words::transfer("Fetching", total), None, Instant::now());
    loop {
        let now = attachments::list(peer, version.as_deref()).await?;
        let mut lacking = Vec::new();
        for File { path, hash, .. } in wanted {
            let file = now.files.iter().find(|it| it.path == *path && it.hash == *hash);
            let part = file
                .and_then(|it| part_of(it, original))
                .with_context(|| format!("{path} has just been replaced or moved"))?;
            lacking.extend((!part.here).then_some((path, part)));
        }
        bar.set_position(total.saturating_sub(lacking.iter().map(|(_, it)| it.size - it.received).sum()));
        match lacking.iter().min_by_key(|(_, it)| it.state != FileState::Fetching) {
            None => break,
            Some((_, part)) if part.state == FileState::Fetching => {
                stirred_at = Instant::now();
                bar.set_message("Fetching");
            }
            Some((path, part)) if part.state == FileState::NoRoom => bail!("the disk has no room for {path}"),
            Some((path, part)) => {
                ensure!(
                    stirred_at.elapsed() < PATIENCE,
                    "no peer in reach has {path}, or the link is paused or near its budget; it will come by itself when it can"
                );
                words::say_why(&bar, format!("Waiting for {}", awaited(part.held_by)));
            }
        }
        version = Some(now.version);
    }
    bar.finish_and_clear();
    say(format!(
        "{} here.",
        if let [only] = wanted { harmless(&only.path) + " is" } else { count(wanted.len(), "file") + " are" }
    ))
}

fn awaited(hold: Option<FileHold>) -> &'static str {
    match hold {
        Some(FileHold::Budget) => "more budget",
        Some(FileHold::Silence) => "the link, which is paused or off its schedule",
        None => "a peer that has it and may send it",
    }
}

fn percent(part: u64, whole: u64) -> u64 {
    part * 100 / whole.max(1)
}

fn list_of(files: &[File]) -> String {
    let rows = files.iter().map(|file| {
        let state = match (file.state, file.reach) {
            (FileState::Here, None | Some(FileReach::AnotherSite)) => "here".into(),
            (FileState::Here, Some(reach)) => {
                let place = if reach == FileReach::ThisPeer { "on this peer" } else { "at this site" };
                format!("only {place}, {}% sent", percent(file.sent.unwrap_or(0), file.size))
            }
            (FileState::Fetching, _) => format!("fetching, {}%", percent(file.received, file.size)),
            (FileState::OnRequest, _) => "on request".into(),
            (FileState::Waiting, _) => {
                format!("waiting for {}, {}%", awaited(file.held_by), percent(file.received, file.size))
            }
            (FileState::NoRoom, _) => "no room on the disk".into(),
        };
        let rival = file.rival_of.as_ref().map(|path| format!("was also put at {path}"));
        let note = file.emptied_by.as_ref().map(|by| format!("{by} has emptied the trash of it")).or(rival);
        [file.path.clone(), bytes(file.size), file.by.clone(), state, note.unwrap_or_default()]
    });
    if files.is_empty() { "There are no attachments.".into() } else { table(["path", "size", "by", "state", ""], rows) }
}

/// For `status`. None if there are no attachments.
pub(super) fn in_words(sum: &FileSummary) -> Option<String> {
    let mut text = format!("{} of {} here, with {}.", sum.here, count(sum.count, "attachment"), bytes(sum.bytes_here));
    if sum.fetching > 0 {
        text += &format!(" Fetching {}.", sum.fetching);
    }
    if sum.only_here > 0 {
        let (files, sent) = (count(sum.only_here, "file"), percent(sum.sent_bytes, sum.only_here_bytes));
        let whose = if sum.only_here_own == sum.only_here { " of yours" } else { "" };
        text += &format!(" No other site has {files}{whose} yet: {sent}% of {} sent.", bytes(sum.only_here_bytes));
    }
    (sum.count + sum.only_here > 0).then_some(text)
}
