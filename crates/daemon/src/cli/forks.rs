//! `bring-home` ends a fork: it gives this peer the edits that only a folder of the other side has.

use super::doctor::examine;
use super::say;
use super::words::{count, harmless};
use crate::client::Client;
use crate::http::forks::{Abandoned, BroughtEdit, BroughtHome};
use anyhow::{Result, ensure};
use clap::Args;
use driftline_node::Folder;
use driftline_node::disk::{self, BadPages};
use driftline_node::problem::{Code, Problem};
use driftline_protocol::api::AbandonedCopy;
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// How long a document may stay behind its neighbour's, before the user is asked to try again.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Args)]
pub struct BringHome {
    /// The folder of a stopped peer of the abandoned side. It is not changed
    folder: PathBuf,
    /// Bring only what that side wrote, and keep what it deleted, as after a theft
    #[arg(long)]
    no_deletes: bool,
}

pub async fn bring_home(peer: &Client, BringHome { folder, no_deletes }: BringHome) -> Result<()> {
    let folder = Folder::new(&folder);
    let (_lock, data, shown) = (folder.lock_for_reading()?, folder.data(), folder.path().display());
    ensure!(disk::is_data_folder(&data), "there is no peer's data in {shown}");
    let mut examination = examine(&data, &BadPages::find(&data))?;
    let advice = format!("`driftline --dir {shown} doctor --salvage FOLDER` writes out all its text");
    ensure!(examination.has_a_ledger(), "nothing in {shown} says which history it has; {advice}");
    let owner = folder.secret().ok().map(|secret| secret.key());
    let (mut edits, mut faults) = (0, 0);
    let copies: Box<dyn Iterator<Item = _>> = match no_deletes {
        true => Box::new(examination.copies_without_deletes(owner)),
        false => Box::new(examination.abandoned_copies()),
    };
    for copy in copies {
        let fault = match copy {
            Err(name) => format!("{name} has not come home: it is damaged there."),
            Ok(mut copy) => {
                copy.owner = owner;
                match send(peer, &copy).await {
                    Ok(home) => {
                        edits += home.edits.iter().filter(|it| !it.held_back).count();
                        faults += usize::from(home.edits.iter().any(|it| it.held_back));
                        in_words(&copy, &home).try_for_each(|line| say(harmless(&line)))?;
                        continue;
                    }
                    Err(error) if is_of_one_document(&error) => format!("{} has not come home: {error}.", copy.name),
                    Err(error) => return Err(error.context("not all has come home, and it is safe to run this again")),
                }
            }
        };
        faults += 1;
        say(harmless(&fault))?;
    }
    say(format!("Brought home {}.", count(edits, "edit")))?;
    if no_deletes {
        say(format!(
            "Keep {shown}: what other laptops wrote on that side, and a thief deleted, is only in its history, or comes home from their folders."
        ))?;
    }
    ensure!(faults == 0, "keep that folder, for {}; {advice}", count(faults, "document"));
    Ok(())
}

fn is_of_one_document(error: &anyhow::Error) -> bool {
    Problem::code_of(error).is_some_and(|code| !matches!(code, Code::Denied | Code::Joining | Code::DiskFull))
}

async fn send(peer: &Client, copy: &AbandonedCopy) -> Result<BroughtHome> {
    let (body, began) = (Abandoned::from(copy), Instant::now());
    loop {
        match peer.post("/v1/bring-home", &body).await {
            Err(error) if Problem::code_of(&error) == Some(Code::Joining) && began.elapsed() < PATIENCE => {
                tokio::time::sleep(Duration::from_millis(200)).await
            }
            Err(error) if Problem::code_of(&error) == Some(Code::Joining) => {
                return Err(error.context(
                    "this peer must first catch up with another member, which may have brought the same text",
                ));
            }
            answer => return answer,
        }
    }
}

fn in_words(
    copy: &AbandonedCopy,
    BroughtHome { name, trashed, refiled, edits }: &BroughtHome,
) -> impl Iterator<Item = String> {
    let filing = match (*trashed, copy.is_trashed) {
        (true, _) if *refiled => Some(format!("{name}: moved to the trash, as on that side.")),
        (false, false) if *refiled && *name == copy.name => {
            Some(format!("{name}: it now has this name, as on that side."))
        }
        (true, false) if !edits.is_empty() => Some(format!("{name}: it is in the trash here, with these edits.")),
        (false, true) => Some(format!("{name}: that side had deleted it, and here it stays.")),
        (false, false) if *name != copy.name => Some(format!("{name}: that side called it {}.", copy.name)),
        _ => None,
    };
    filing.into_iter().chain(edits.iter().map(move |BroughtEdit { inserted, deleted, moved, held_back }| match moved {
        _ if *held_back && inserted.is_empty() => {
            format!("{name}: kept {deleted:?}, which that side has emptied or typed anew")
        }
        _ if *held_back => {
            format!("{name}: both sides have changed a passage, so compare it by hand. There it reads {inserted:?}")
        }
        _ if inserted.is_empty() => format!("{name}: deleted {deleted:?}"),
        true => format!("{name}: added {inserted:?}, moved since the text before it is deleted"),
        false => format!("{name}: added {inserted:?}"),
    }))
}
