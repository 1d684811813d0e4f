//! `bring-home` ends a fork: it gives this peer the edits that only a folder of the other side has.

use super::doctor::examine;
use super::say;
use super::words::{count, harmless};
use crate::attachments;
use crate::client::Client;
use crate::http::forks::{Abandoned, BroughtEdit, BroughtHome, RestBroughtHome, TheRest};
use anyhow::{Context, Result, ensure};
use clap::Args;
use driftline_attachments::Blob;
use driftline_attachments::driver::OldFiles;
use driftline_node::Folder;
use driftline_node::disk::{self, BadPages};
use driftline_node::problem::{Code, Problem};
use driftline_protocol::Examination;
use driftline_protocol::api::{AbandonedCopy, Protection};
use serde::de::DeserializeOwned;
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
                match send::<BroughtHome>(peer, "/v1/bring-home", Abandoned::of(&copy)).await {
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
    let rest = bring_the_rest(peer, &mut examination, &folder, no_deletes).await;
    let rest = rest.context("not all has come home, and it is safe to run this again")?;
    rest.brought.iter().chain(&rest.differing).chain(&rest.faults).try_for_each(|line| say(harmless(line)))?;
    say(match rest.brought.len() {
        0 => format!("Brought home {}.", count(edits, "edit")),
        files => format!("Brought home {} and {}.", count(edits, "edit"), count(files, "attachment")),
    })?;
    if no_deletes {
        say(format!(
            "Keep {shown}: what other laptops wrote on that side, and a thief deleted, is only in its history, or comes home from their folders."
        ))?;
    }
    ensure!(faults == 0, "keep that folder, for {}; {advice}", count(faults, "document"));
    ensure!(
        rest.faults.is_empty(),
        "keep that folder until you have seen to the {} above",
        count(rest.faults.len(), "point")
    );
    Ok(())
}

/// The attachments, and the operators' orders.
async fn bring_the_rest(
    peer: &Client,
    examination: &mut Examination,
    folder: &Folder,
    keeps_files: bool,
) -> Result<RestBroughtHome> {
    const PATH: &str = "/v1/bring-home/rest";
    let old = OldFiles::read(Some(examination), folder).context("cannot list its attachments")?;
    let mut faults =
        Vec::from_iter(old.damaged.iter().map(|it| format!("The list of attachments in {it} is damaged there.")));
    let protections = examination.tables(Protection::TABLE.name).pop().map_or(Some(Vec::new()), |it| it.1);
    let [erasures, protections] =
        [("erasures", examination.erasures()), ("protections", protections)].map(|(what, lines)| {
            faults.extend(lines.is_none().then(|| format!("The list of {what} is damaged there.")));
            lines.unwrap_or_default()
        });
    let mut side = examination.side().context("it has no ledger")?;
    side.owner = folder.secret().ok().map(|secret| secret.key());
    let mut rest = TheRest { side, files: old.list.clone(), erasures, protections, keeps_files, apply: false };
    let bytes_of = |blob: &str| old.bytes_of(Blob::parse(blob)?);
    let RestBroughtHome { lacking, .. } = send(peer, PATH, Abandoned::of(&rest)).await?;
    for file in lacking.iter().filter_map(|it| bytes_of(&it.0)) {
        match std::fs::File::open(&file) {
            Ok(bytes) => attachments::hold(peer, bytes).await.map(drop)?,
            Err(error) => faults.push(format!("Cannot read {}: {error}.", file.display())),
        }
    }
    rest.apply = true;
    let mut home: RestBroughtHome = send(peer, PATH, Abandoned::of(&rest)).await?;
    for (blob, path) in &home.lacking {
        if bytes_of(blob).is_some() {
            home.faults.push(format!("{path}: its bytes have not come home, and may be damaged there."));
        } else if home.brought.iter().any(|it| it.strip_prefix(path.as_str()).is_some_and(|it| it.starts_with(": "))) {
            home.differing
                .push(format!("{path}: that folder lacks some of its bytes, so bring that side's other folders too."));
        }
    }
    home.faults.extend(faults);
    Ok(home)
}

fn is_of_one_document(error: &anyhow::Error) -> bool {
    Problem::code_of(error).is_some_and(|code| !matches!(code, Code::Denied | Code::Joining | Code::DiskFull))
}

async fn send<T: DeserializeOwned>(peer: &Client, path: &str, body: Abandoned) -> Result<T> {
    let began = Instant::now();
    loop {
        match peer.post(path, &body).await {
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
