//! `append`. An instrument may be piped in for weeks, so nothing that can pass ends it: not a full disk, a restart of
//! the peer or a bad byte. If it must end with input that is not saved, it prints that.

use super::run::stop_signal;
use super::words::harmless_lines;
use crate::client::{Client, NoPeer, document_path};
use crate::http::documents::{Append, Created, Document, Progress, Saved};
use crate::http::status::Status;
use anyhow::{Context, Result, anyhow, bail, ensure};
use driftline_node::folder::Folder;
use driftline_node::problem::{Code, Problem};
use driftline_node::{Ids, hex, random};
use futures_util::FutureExt;
use std::cell::OnceCell;
use std::io::{self, ErrorKind, Read, Write};
use std::pin::pin;
use std::time::{Duration, Instant};
use tokio::sync::mpsc::{self, Receiver};
use tokio::time::{sleep, timeout};

/// About the most that goes into one edit.
const EDIT_BYTES: usize = 1 << 20;
const READ_BYTES: usize = 4 << 10;
/// While the peer cannot save, this many reads wait in memory: 18 hours of a line a second, and 256 MiB at most. After that the
/// pipe fills, and its writer has to wait.
const READS_AHEAD: usize = 1 << 16;
const PAUSE: Duration = Duration::from_millis(250);
/// For an old disk to find a member that has the earlier lines.
const TIME_TO_MEET: Duration = Duration::from_secs(30);
/// After a signal, for the peer to take the rest.
const TIME_TO_STOP: Duration = Duration::from_secs(5);

/// Sends whole lines as they come. It fails at once if no peer is running when it begins.
pub async fn append(folder: &Folder, mut peer: Client, doc: &str) -> Result<()> {
    match peer.put::<Created>(&document_path(doc), &()).await {
        Err(error) if error.is::<NoPeer>() => return Err(error),
        Err(error) if !Problem::may_pass(&error) => return Err(error.context(format!("cannot create {doc}"))),
        _ => {}
    }
    let (signal, mut input) = (stop_signal()?.shared(), Input { reads: read_ahead(), unsaved: Vec::new() });
    let too_late = signal.clone().then(|()| sleep(TIME_TO_STOP));
    let ending = tokio::select! {
        ending = input.save_all(folder, &mut peer, doc, signal) => ending,
        () = too_late => Err(anyhow!("it was stopped before the peer had taken all of the input")),
    };
    input.reads.close();
    while let Some(bytes) = input.reads.recv().await {
        input.unsaved.extend(bytes.unwrap_or_default());
    }
    hand_back(&input.unsaved);
    ending
}

struct Input {
    reads: Receiver<io::Result<Vec<u8>>>,
    /// What has been taken from there, until the peer says that it is saved.
    unsaved: Vec<u8>,
}

impl Input {
    /// The input ends early, just after the `signal`.
    async fn save_all(
        &mut self,
        folder: &Folder,
        peer: &mut Client,
        doc: &str,
        signal: impl Future<Output = ()> + Clone,
    ) -> Result<()> {
        let path = document_path(doc);
        let create = async |peer: &Client| peer.put::<Created>(&path, &()).await;
        patiently(folder, peer, create).await.with_context(|| format!("cannot create {doc}"))?;
        let (mut stop, mut last) = (pin!(signal.clone().then(|()| sleep(PAUSE)).fuse()), None);
        loop {
            let first = tokio::select! {
                biased;
                () = &mut stop => {
                    self.reads.close();
                    continue;
                }
                first = self.reads.recv() => first,
            };
            let (mut ending, mut is_cut_short) = (first.is_none().then_some(Ok(())), false);
            for bytes in first.into_iter().chain(std::iter::from_fn(|| self.reads.try_recv().ok())) {
                match bytes {
                    Ok(bytes) => self.unsaved.extend(bytes),
                    Err(error) => ending = Some(Err(error)),
                }
                if self.unsaved.len() >= EDIT_BYTES {
                    break;
                }
            }
            if ending.is_some() && self.unsaved.last().is_some_and(|byte| !b"\r\n".contains(byte)) {
                // A shutdown may reach the instrument a moment before it reaches this.
                let patience = if last.is_some() { PAUSE } else { Duration::ZERO };
                is_cut_short = timeout(patience, signal.clone()).await.is_ok();
            }
            let ready = if ending.is_some() && !is_cut_short { self.unsaved.len() } else { ready_bytes(&self.unsaved) };
            if ready > 0 {
                let text = String::from_utf8_lossy(&self.unsaved[..ready]).into_owned();
                let append = Append { id: hex(&random::<12>()), text };
                let missed = OnceCell::new();
                let save = async |peer: &Client| {
                    // The peer may have come back with an older disk, which lacks the document.
                    create(peer).await?;
                    require_the_end(peer, &path, last, &missed).await?;
                    peer.post::<Saved>(&format!("{path}/append"), &append).await
                };
                last =
                    Some(patiently(folder, peer, save).await.with_context(|| format!("cannot append to {doc}"))?.ids);
                self.unsaved.drain(..ready);
            }
            if let Some(ending) = ending {
                ensure!(!is_cut_short, "it was stopped in the middle of a line");
                return ending.context("cannot read the input");
            }
        }
    }
}

/// Fails while an old disk is catching up. Its end is not the document's, so new lines could go before the `last`.
/// Those were first `missed` then.
async fn require_the_end(peer: &Client, path: &str, last: Option<Ids>, missed: &OnceCell<Instant>) -> Result<()> {
    let has_the_end = async || match last {
        Some(ids) => anyhow::Ok(peer.get::<Progress>(&format!("{path}/reach?ids={}", String::from(ids))).await?.shown),
        None => Ok(peer.get::<Status>("/v1/status?members=false").await?.confirmed),
    };
    if has_the_end().await? {
        return Ok(());
    }
    match peer.get::<Document>(path).await {
        Err(error) if Problem::code_of(&error).is_none_or(|code| code == Code::Joining) => return Err(error),
        _ if last.is_none() || has_the_end().await? => {}
        Ok(Document { confirmed: false, .. }) if missed.get_or_init(Instant::now).elapsed() < TIME_TO_MEET => {
            bail!("the peer lacks earlier lines, and may yet get them back")
        }
        _ => drop(writeln!(io::stderr(), "note: the peer lacks earlier lines, which may come back after the next")),
    }
    Ok(())
}

/// A service's standard error is its log, from which a person can take the lines.
fn hand_back(unsaved: &[u8]) {
    if !unsaved.is_empty() {
        let text = harmless_lines(&String::from_utf8_lossy(unsaved));
        let _ = writeln!(io::stderr(), "this input is not known to be saved:\n{}", text.trim_end_matches('\n'));
    }
}

/// An error is the last thing that it sends.
fn read_ahead() -> Receiver<io::Result<Vec<u8>>> {
    let (sender, receiver) = mpsc::channel(READS_AHEAD);
    std::thread::spawn(move || {
        let mut buffer = [0; READ_BYTES];
        loop {
            match io::stdin().read(&mut buffer) {
                Ok(0) => return,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return drop(sender.blocking_send(Err(error))),
                Ok(len) if sender.blocking_send(Ok(buffer[..len].to_vec())).is_ok() => {}
                Ok(len) => return hand_back(&buffer[..len]),
            }
        }
    });
    receiver
}

/// Up to the last line break. A line that never ends is cut before its last character, which may be incomplete.
fn ready_bytes(unsent: &[u8]) -> usize {
    // Some instruments end a line with a carriage return alone. Only the next byte shows that.
    let certain = unsent.strip_suffix(b"\r").unwrap_or(unsent);
    match certain.iter().rposition(|byte| b"\r\n".contains(byte)) {
        Some(last) => last + 1,
        None if unsent.len() < EDIT_BYTES => 0,
        None => unsent.len() - unsent.utf8_chunks().last().map_or(0, |chunk| chunk.invalid().len()),
    }
}

/// Asks again for as long as the fault may pass.
async fn patiently<T>(folder: &Folder, peer: &mut Client, ask: impl AsyncFn(&Client) -> Result<T>) -> Result<T> {
    let mut last_fault = String::new();
    loop {
        let fault = match ask(peer).await {
            Err(error) if Problem::may_pass(&error) => format!("{error:#}"),
            answer => return answer,
        };
        if fault != last_fault {
            // Unlike `eprintln!`, this outlasts a full disk under the log.
            let _ = writeln!(io::stderr(), "note: {fault}; the input is kept, and tried again");
        }
        last_fault = fault;
        sleep(PAUSE).await;
        // A peer may come back with another port or token.
        if let Ok(restarted) = Client::of(folder) {
            *peer = restarted;
        }
    }
}
