//! `mv`, `rm`, `trash` and `collisions`.

use super::words::{count, date, harmless, table};
use super::{Format, say};
use crate::attachments::{self, file_path};
use crate::client::{Client, document_path, segment};
use crate::files::all_documents;
use crate::http::documents::Created;
use crate::http::files::{File, FileTrash, RenameFile, TrashedFile};
use crate::http::names::{Collision, MOST_AT_ONCE, RefileMany, Refiled, Rename, TakeBack, Trashed};
use crate::http::revoked::some_of;
use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use driftline_node::problem::{Code, Problem};
use driftline_protocol::naming::{composed, pinned};
use serde::de::IgnoredAny;
use std::collections::{HashMap, HashSet};
use unicode_normalization::UnicodeNormalization;

/// Only for a list that is printed: the peer takes it for what the operator has seen.
const PRINTED: &str = "viewer=terminal";
pub(super) const UNPRINTED: &str = "viewer=nobody";

#[derive(Args)]
pub struct Move {
    /// A document, an attachment or a folder
    doc: String,
    /// Its new name. With a slash at the end, or if it is a folder already, the folder to move it into; `/` is the top
    new: String,
}

#[derive(Args)]
pub struct Remove {
    #[arg(value_name = "DOC", required = true)]
    docs: Vec<String>,
    /// Also take folders, with all that is in them
    #[arg(short, long)]
    recursive: bool,
}

#[derive(Args)]
pub struct Trash {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    format: Format,
}

#[derive(Subcommand)]
enum Action {
    /// Take documents out of the trash; a name with a slash at its end takes a folder
    Restore {
        #[arg(value_name = "DOC", required = true)]
        docs: Vec<String>,
    },
    /// Delete what is in the trash for good, on every peer, but for what has arrived since it was listed; operators only
    Empty {
        /// Only these. A document that was edited in the trash goes only if it is named, and `driftline trash` has listed it since
        #[arg(value_name = "DOC")]
        docs: Vec<String>,
        /// Go ahead, though it cannot be undone
        #[arg(long)]
        yes: bool,
    },
}

/// Creates a document if it is missing. One that `was_exported` is being restored, and keeps a name that would be refused today.
pub async fn create(peer: &Client, name: &str, was_exported: bool) -> Result<Created> {
    match peer.put(&document_path(name), &()).await {
        Err(error) if was_exported && matches!(Problem::code_of(&error), Some(Code::BadName | Code::NameTaken)) => {
            peer.put(&document_path(&pinned(name)), &()).await
        }
        answer => answer,
    }
}

async fn is_folder(peer: &Client, name: &str) -> Result<bool> {
    let prefix = format!("{}/", name.trim_end_matches('/').nfc());
    Ok(all_documents(peer).await?.iter().any(|doc| doc.name.nfc().to_string().starts_with(&prefix))
        || attachments::list(peer, None).await?.files.iter().any(|file| file.path.starts_with(&prefix)))
}

fn is_missing(answer: &Result<Refiled>) -> bool {
    answer.as_ref().is_err_and(|error| Problem::code_of(error) == Some(Code::NoSuchDocument))
}

/// Whether a request for a document has failed because that is an attachment.
async fn has_met_a_file(peer: &Client, name: &str, answer: &Result<Refiled>) -> Result<bool> {
    Ok(is_missing(answer) && attachments::list(peer, None).await?.files.iter().any(|file| file.path == composed(name)))
}

/// The attachment that last had this name, or whose identity it is.
async fn trashed_file(peer: &Client, name: &str) -> Result<Option<TrashedFile>> {
    let FileTrash { files } = peer.get(&format!("/v1/file-trash?{UNPRINTED}")).await?;
    Ok(files.into_iter().find(|file| file.path == composed(name) || file.id == name))
}

pub(super) async fn whole_trash(peer: &Client, viewer: &str) -> Result<Vec<Trashed>> {
    let mut all: Vec<Trashed> = peer.get(&format!("/v1/trash?{viewer}")).await?;
    let FileTrash { files } = peer.get(&format!("/v1/file-trash?{viewer}")).await?;
    all.extend(files.into_iter().map(|TrashedFile { id, path, hash, by, at, arrived, .. }| Trashed {
        name: path,
        identity: id,
        by,
        at,
        arrived,
        edited: false,
        contents: Some(hash),
    }));
    Ok(all)
}

/// Whether a request for a document has failed because that is a folder.
async fn has_met_a_folder(peer: &Client, name: &str, answer: &Result<Refiled>) -> Result<bool> {
    Ok(is_missing(answer) && is_folder(peer, name).await?)
}

fn in_words(refiled: &Refiled) -> String {
    if let ([only], None) = (&refiled.docs[..], refiled.files) { harmless(&only.name) } else { counted(refiled) }
}

fn counted(Refiled { docs, files, .. }: &Refiled) -> String {
    match files {
        Some(files) if docs.is_empty() => count(*files, "attachment"),
        Some(files) => format!("{} and {}", count(docs.len(), "document"), count(*files, "attachment")),
        None => count(docs.len(), "document"),
    }
}

pub async fn rename(peer: &Client, Move { doc, mut new }: Move) -> Result<()> {
    ensure!(!new.is_empty(), "the new name is empty; to move {doc} to the top, give `/`");
    let bare = doc.trim_end_matches('/');
    if new.ends_with('/') || new != doc && is_folder(peer, &new).await? {
        let last = bare.rsplit('/').next().unwrap_or(bare);
        new = format!("{}/{last}", new.trim_end_matches('/')).trim_start_matches('/').into();
    }
    let request = Rename { id: None, to: new.clone() };
    let (mut answer, mut what) = (peer.post(&format!("{}/rename", document_path(&doc)), &request).await, doc.clone());
    if has_met_a_file(peer, &doc, &answer).await? {
        let renamed = peer.post(&format!("{}/rename", file_path(&doc)), &RenameFile { to: new, hash: None }).await;
        let File { path, .. } = renamed.with_context(|| format!("cannot rename {doc}"))?;
        return say(harmless(&format!("{doc} is now {path}. Links to it have not been changed.")));
    } else if has_met_a_folder(peer, &doc, &answer).await? {
        answer = peer.post(&format!("/v1/folders/{}/rename", segment(&doc)), &request).await;
        what = format!("The folder {bare}, with {},", answer.as_ref().map(counted).unwrap_or_default());
    }
    answer.with_context(|| format!("cannot rename {doc}"))?;
    say(harmless(&format!("{what} is now {new}.")))
}

/// One that fails does not stop the rest.
async fn for_each(docs: &[String], verb: &str, act: impl AsyncFn(&str) -> Result<String>) -> Result<()> {
    let mut faults = Vec::new();
    for doc in docs {
        match act(doc).await {
            Ok(done) => say(done)?,
            Err(error) => faults.push(format!("cannot {verb} {doc}: {error:#}")),
        }
    }
    ensure!(faults.is_empty(), "{}", faults.join("; "));
    Ok(())
}

/// Each request makes the peer go through all names. So those of the `docs` that have `identities` go many at once, as far
/// as the first that has none, or that might clash with an earlier one. Returns those that are left, to go one by one.
async fn refile_at_once(
    peer: &Client,
    docs: &[String],
    identities: &HashMap<String, String>,
    restore: bool,
    in_words: impl Fn(&str) -> String,
) -> Result<Vec<String>> {
    let (mut names, mut left) = (HashSet::new(), Vec::new());
    let plain = Vec::from_iter(docs.iter().map_while(|doc| {
        let identity = identities.get(doc).or_else(|| identities.get(&*composed(doc)))?;
        names.insert(composed(doc).to_lowercase()).then_some((doc, identity))
    }));
    for batch in plain.chunks(MOST_AT_ONCE) {
        let request = RefileMany { docs: batch.iter().map(|it| it.1.clone()).collect(), restore };
        // If it is refused, each says why for itself.
        let done = peer.post("/v1/trash", &request).await.map_or(Vec::new(), |it: Refiled| it.docs);
        let done = HashMap::<_, _>::from_iter(done.into_iter().map(|it| (it.identity, it.name)));
        for &(doc, identity) in batch {
            match done.get(identity) {
                Some(name) => say(in_words(&harmless(name)))?,
                None => left.push(doc.clone()),
            }
        }
    }
    Ok([&left, &docs[plain.len()..]].concat())
}

pub async fn remove(peer: &Client, Remove { docs, recursive }: Remove) -> Result<()> {
    // Removing one document can pass its name on to another, so each name means what it did at the start.
    let listed = if docs.len() > 1 { all_documents(peer).await? } else { Vec::new() };
    let identities = HashMap::<_, _>::from_iter(listed.into_iter().map(|it| (it.name, it.identity)));
    let moved = |what: &str| format!("Moved {what} to the trash. `driftline trash restore` undoes that.");
    let docs = refile_at_once(peer, &docs, &identities, false, moved).await?;
    let remove_one = async |doc: &str| {
        let identity = identities.get(doc).or_else(|| identities.get(&doc.nfc().to_string()));
        let mut answer = peer.delete(&document_path(identity.map_or(doc, |it| it))).await;
        if has_met_a_file(peer, doc, &answer).await? {
            peer.delete::<IgnoredAny>(&file_path(doc)).await?;
            return Ok(moved(&harmless(doc)));
        } else if has_met_a_folder(peer, doc, &answer).await? {
            ensure!(recursive, "it is a folder; `--recursive` takes all that is in it");
            answer = peer.delete(&format!("/v1/folders/{}", segment(doc))).await;
        }
        Ok(moved(&in_words(&answer?)))
    };
    for_each(&docs, "remove", remove_one).await
}

pub async fn trash(peer: &Client, Trash { action, format }: Trash) -> Result<()> {
    match action {
        None => format.print(&whole_trash(peer, PRINTED).await?, |all| list_of(all)),
        Some(Action::Restore { docs }) => {
            let trash: Vec<Trashed> =
                if docs.len() > 1 { peer.get(&format!("/v1/trash?{UNPRINTED}")).await? } else { Vec::new() };
            // Of several that had one name, the last to be trashed.
            let identities = trash.into_iter().rev().map(|it| (it.name, it.identity)).collect();
            let docs = refile_at_once(peer, &docs, &identities, true, |name| format!("Restored {name}.")).await?;
            for_each(&docs, "restore", async |doc| restore(peer, doc).await).await
        }
        Some(Action::Empty { yes: false, .. }) => {
            bail!("this deletes for good, on every peer; look at `driftline trash`, and then add `--yes`")
        }
        Some(Action::Empty { docs, .. }) if docs.is_empty() => {
            let gone: Refiled = peer.delete(&format!("/v1/trash?{PRINTED}&attachments=true")).await?;
            say(deleted(&gone))?;
            let unseen = gone.unseen;
            // The next emptying is held to a list that is printed, and a script's should not be held for no reason.
            let left = whole_trash(peer, if unseen.is_empty() { UNPRINTED } else { PRINTED }).await?;
            if !left.is_empty() {
                say(format!(
                    "These stay. One that was edited goes only if you list the trash and then name it.\n{}",
                    list_of(&left)
                ))?;
            }
            ensure!(
                unseen.is_empty(),
                "{} came after the trash was listed; to delete that too, run this again",
                some_of(unseen)
            );
            Ok(())
        }
        Some(Action::Empty { docs, .. }) => {
            let delete = async |doc: &str| {
                let gone: Refiled =
                    peer.delete(&format!("/v1/trash/{}?{PRINTED}&attachments=true", segment(doc))).await?;
                if gone.unseen.is_empty() {
                    return Ok(deleted(&gone));
                }
                say(deleted(&gone))?;
                bail!("{} came after the trash was listed, and stays; look at `driftline trash`", some_of(gone.unseen))
            };
            for_each(&docs, "delete", delete).await
        }
    }
}

fn deleted(gone: &Refiled) -> String {
    format!("Deleted {} for good. The space comes back once every member has heard.", in_words(gone))
}

fn list_of(trash: &[Trashed]) -> String {
    let rows = trash.iter().map(|Trashed { name, by, at, arrived, edited, .. }| {
        let when = arrived.clone().unwrap_or_else(|| date(*at));
        [name.clone(), by.clone(), when, if *edited { "edited after it was deleted" } else { "" }.into()]
    });
    if trash.is_empty() { "The trash is empty.".into() } else { table(["name", "deleted by", "when", ""], rows) }
}

async fn restore(peer: &Client, doc: &str) -> Result<String> {
    let ask =
        async |name: &str| peer.post(&format!("/v1/trash/{}/restore", segment(name)), &TakeBack { id: None }).await;
    let mut answer = ask(doc).await;
    if is_missing(&answer) {
        if let Some(last) = trashed_file(peer, doc).await? {
            let File { path, .. } =
                peer.post(&format!("/v1/file-trash/{}/restore", last.id), &serde_json::json!({})).await?;
            return Ok(format!("Restored {}.", harmless(&path)));
        }
        answer = ask(&format!("{doc}/")).await;
    }
    Ok(format!("Restored {}.", in_words(&answer?)))
}

pub async fn collisions(peer: &Client, format: Format) -> Result<()> {
    format.print(&peer.get::<Vec<Collision>>("/v1/collisions").await?, |all| {
        if all.is_empty() {
            return "No renames or deletions have crossed.".into();
        }
        let lines = all.iter().map(|it| harmless(&format!("{}: {}", it.name, it.detail)) + "\n");
        String::from_iter(lines)
            + "To settle one, use `driftline mv`, even with the same name twice, or `rm`, `trash restore` or `trash empty`."
    })
}
