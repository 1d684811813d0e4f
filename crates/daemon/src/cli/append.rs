//! `append`. An instrument may be piped in for weeks, so nothing that can pass ends it: not a full disk, a restart of
//! the peer or a bad byte. If it must end with input that is not saved, it prints that. So it does with lines that the peer
//! may have saved on a disk that is gone, and goes on with the next.

use super::words::harmless_lines;
use crate::client::{Client, NoPeer, document_path};
use crate::files::decoding::Decoding;
use crate::http::documents::{Append, Created, Document, Progress, Saved};
use crate::http::status::Status;
use crate::platform::stop_signal_or_hang_up;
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
const LINE_ENDS: [char; 2] = ['\r', '\n'];
/// Between two notes of bad bytes, since an instrument may have one in every line.
const TIME_TO_REMIND: Duration = Duration::from_secs(3600);
const BETWEEN_READS: Duration = Duration::from_millis(20);
const PAUSE: Duration = Duration::from_millis(250);
/// For an old disk to find a member that has the earlier lines.
const TIME_TO_MEET: Duration = Duration::from_secs(30);
/// After a signal, for the peer to take the rest.
const TIME_TO_STOP: Duration = Duration::from_secs(5);

/// Sends whole lines as they come. It fails at once if no peer is running when it begins.
pub async fn append(folder: &Folder, mut peer: Client, doc: &str, decoding: Decoding) -> Result<()> {
    match peer.put::<Created>(&document_path(doc), &()).await {
        Err(error) if error.is::<NoPeer>() => return Err(error),
        Err(error) if !Problem::may_pass(&error) => return Err(error.context(format!("cannot append to {doc}"))),
        _ => {}
    }
    let (signal, mut input) =
        (stop_signal_or_hang_up()?.shared(), Input { reads: read_ahead(decoding), unsaved: String::new() });
    let too_late = signal.clone().then(|()| sleep(TIME_TO_STOP));
    let ending = tokio::select! {
        ending = input.save_all(folder, &mut peer, doc, signal) => ending,
        () = too_late => Err(anyhow!("it was stopped before the peer had taken all of the input")),
    };
    input.reads.close();
    while let Some(text) = input.reads.recv().await {
        input.unsaved += &text.unwrap_or_default();
    }
    hand_back(&input.unsaved);
    ending
}

struct Input {
    reads: Receiver<io::Result<String>>,
    /// What has been taken from there, until the peer says that it is saved.
    unsaved: String,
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
        let open = async |peer: &Client| peer.put::<Created>(&document_path(doc), &()).await;
        let opened = patiently(folder, peer, open).await.with_context(|| format!("cannot append to {doc}"))?;
        // Like an open file, it stays the same document if it is renamed.
        let path = document_path(&opened.identity);
        let (mut stop, mut last) = (pin!(signal.clone().then(|()| sleep(PAUSE)).fuse()), None);
        let (mut own_line, mut is_all_saved, mut was_trashed) = (true, true, false);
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
            for read in first.into_iter().chain(std::iter::from_fn(|| self.reads.try_recv().ok())) {
                match read {
                    Ok(text) => self.unsaved += &text,
                    Err(error) => ending = Some(Err(error)),
                }
                if self.unsaved.len() >= EDIT_BYTES {
                    break;
                }
            }
            if ending.is_some() && !self.unsaved.is_empty() && !self.unsaved.ends_with(LINE_ENDS) {
                // A shutdown may reach the instrument a moment before it reaches this.
                let patience = if last.is_some() { PAUSE } else { Duration::ZERO };
                is_cut_short = timeout(patience, signal.clone()).await.is_ok();
            }
            let ready = if ending.is_some() && !is_cut_short { self.unsaved.len() } else { ready_bytes(&self.unsaved) };
            if ready > 0 {
                let text = without_marks(&self.unsaved[..ready]);
                let mut append = Append { id: hex(&random::<12>()), run: None, text, own_line };
                own_line = append.text.ends_with(LINE_ENDS);
                let missed = OnceCell::new();
                let save = async |peer: &Client| save_once(peer, &path, &mut append, last, &missed).await;
                match patiently(folder, peer, save).await {
                    Ok((saved, is_trashed)) => {
                        if is_trashed && !was_trashed {
                            let _ = writeln!(io::stderr(), "warning: {}", in_the_trash(doc));
                        }
                        (last, was_trashed) = (Some(saved.ids), is_trashed);
                    }
                    Err(error) if error.downcast_ref::<Problem>().is_some_and(|it| it.maybe_saved_before) => {
                        let _ = writeln!(io::stderr(), "note: {error}");
                        hand_back(&append.text);
                        is_all_saved = false;
                    }
                    Err(error) => return Err(error.context(format!("cannot append to {doc}"))),
                }
                self.unsaved.drain(..ready);
            }
            if let Some(ending) = ending {
                ensure!(!is_cut_short, "it was stopped in the middle of a line");
                ensure!(is_all_saved, "the input that is printed above may not be in {doc}");
                ensure!(!was_trashed, in_the_trash(doc));
                return ending.context("cannot read the input");
            }
        }
    }
}

fn in_the_trash(doc: &str) -> String {
    format!("{doc} is in the trash, so the lines go there, and are lost if it is emptied; see `driftline trash`")
}

/// Sends `append` to the peer's present run. If that gives no answer, `append` goes on naming it, so that a later run can
/// only say what became of it. Also returns whether the document is in the trash.
async fn save_once(
    peer: &Client,
    path: &str,
    append: &mut Append,
    last: Option<Ids>,
    missed: &OnceCell<Instant>,
) -> Result<(Saved, bool)> {
    loop {
        // The peer may have come back with an older disk, which lacks the document.
        let Created { run, trashed, .. } = peer.put(path, &()).await?;
        require_the_end(peer, path, last, missed).await?;
        let is_retry = append.run.is_some();
        append.run.get_or_insert(run);
        let is_unsaved =
            |problem: &Problem| problem.code == Code::RunEnded && !(is_retry && problem.maybe_saved_before);
        match peer.post(&format!("{path}/append"), append).await {
            Err(error) if error.downcast_ref().is_some_and(is_unsaved) => append.run = None,
            answer => return answer.map(|saved| (saved, trashed)),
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
fn hand_back(unsaved: &str) {
    if !unsaved.is_empty() {
        let text = harmless_lines(unsaved);
        let _ = writeln!(io::stderr(), "this input is not known to be saved:\n{}", text.trim_end_matches('\n'));
    }
}

/// An error is the last thing that it sends.
fn read_ahead(decoding: Decoding) -> Receiver<io::Result<String>> {
    let (sender, receiver) = mpsc::channel(READS_AHEAD);
    std::thread::spawn(move || {
        let (mut buffer, mut decoder, mut next_note) = ([0; READ_BYTES], decoding.of_stream(), Instant::now());
        loop {
            let (len, failure) = match io::stdin().read(&mut buffer) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                // Whoever shares the input has set it not to block.
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    std::thread::sleep(BETWEEN_READS);
                    continue;
                }
                Err(error) => (0, Some(error)),
                Ok(len) => (len, None),
            };
            let (text, complaint) = decoder.decode(&buffer[..len]);
            if let Some(complaint) = complaint.filter(|_| next_note <= Instant::now()) {
                let _ = writeln!(io::stderr(), "note: {complaint}");
                next_note = Instant::now() + TIME_TO_REMIND;
            }
            if let Err(unsent) = sender.blocking_send(Ok(text)) {
                return hand_back(&unsent.0.unwrap_or_default());
            } else if len == 0 {
                return drop(failure.map(|error| sender.blocking_send(Err(error))));
            }
        }
    });
    receiver
}

/// Up to the last line break, unless a line never ends.
fn ready_bytes(unsent: &str) -> usize {
    // Some instruments end a line with a carriage return alone. Only the next byte shows that.
    match unsent.strip_suffix('\r').unwrap_or(unsent).rfind(LINE_ENDS) {
        Some(last) => last + 1,
        None if unsent.len() < EDIT_BYTES => 0,
        None => unsent.len(),
    }
}

/// `cat *.csv` puts each file's byte order mark at the start of a line.
fn without_marks(lines: &str) -> String {
    lines.split_inclusive(LINE_ENDS).map(|line| line.trim_start_matches('\u{feff}')).collect()
}

/// Asks again for as long as the fault may pass.
async fn patiently<T>(folder: &Folder, peer: &mut Client, mut ask: impl AsyncFnMut(&Client) -> Result<T>) -> Result<T> {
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
