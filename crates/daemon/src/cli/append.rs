//! `append`. An instrument may be piped in for weeks, so nothing that can pass ends it: not a full disk, a restart of
//! the peer or a bad byte.

use crate::client::{Client, NoPeer, document_path};
use crate::http::documents::{Append, Created, Saved};
use anyhow::{Context, Result};
use driftline_node::folder::Folder;
use driftline_node::problem::Problem;
use driftline_node::{hex, random};
use std::io::{self, ErrorKind, Read, Write};
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

/// About the most that goes into one edit.
const EDIT_BYTES: usize = 1 << 20;
const READ_BYTES: usize = 4 << 10;
/// While the peer cannot save, this many reads wait in memory: 18 hours of a line a second, and 256 MiB at most. After that the
/// pipe fills, and its writer has to wait.
const READS_AHEAD: usize = 1 << 16;
const PAUSE: Duration = Duration::from_millis(250);

/// Sends whole lines as they come. It fails at once if no peer is running when it begins.
pub async fn append(folder: &Folder, mut peer: Client, doc: &str) -> Result<()> {
    let (path, input) = (document_path(doc), read_ahead());
    let create = async |peer: &Client| peer.put::<Created>(&path, &()).await;
    match create(&peer).await {
        Err(error) if error.is::<NoPeer>() => return Err(error),
        _ => patiently(folder, &mut peer, create).await.with_context(|| format!("cannot create {doc}"))?,
    };
    let mut unsent = Vec::new();
    loop {
        let first = input.recv().ok();
        let mut ending = first.is_none().then_some(Ok(()));
        for bytes in first.into_iter().chain(input.try_iter()) {
            match bytes {
                Ok(bytes) => unsent.extend(bytes),
                Err(error) => ending = Some(Err(error)),
            }
            if unsent.len() >= EDIT_BYTES {
                break;
            }
        }
        let ready = if ending.is_some() { unsent.len() } else { ready_bytes(&unsent) };
        let text = String::from_utf8_lossy(unsent.drain(..ready).as_slice()).into_owned();
        if !text.is_empty() {
            let append = Append { id: hex(&random::<12>()), text };
            let save = async |peer: &Client| {
                // The peer may have come back with an older disk, which lacks the document.
                create(peer).await?;
                peer.post::<Saved>(&format!("{path}/append"), &append).await
            };
            patiently(folder, &mut peer, save).await.with_context(|| format!("cannot append to {doc}"))?;
        }
        if let Some(ending) = ending {
            return ending.context("cannot read the input");
        }
    }
}

/// An error is the last thing that it sends.
fn read_ahead() -> Receiver<io::Result<Vec<u8>>> {
    let (sender, receiver) = mpsc::sync_channel(READS_AHEAD);
    std::thread::spawn(move || {
        let mut buffer = [0; READ_BYTES];
        loop {
            match io::stdin().read(&mut buffer) {
                Ok(0) => return,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return drop(sender.send(Err(error))),
                Ok(len) => drop(sender.send(Ok(buffer[..len].to_vec()))),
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
        tokio::time::sleep(PAUSE).await;
        // A peer may come back with another port or token.
        if let Ok(restarted) = Client::of(folder) {
            *peer = restarted;
        }
    }
}
