//! `mv`, `rm`, `trash` and `collisions`.

use super::words::{count, date, harmless, table};
use super::{Format, say};
use crate::client::{Client, document_path, segment};
use crate::http::documents::{Created, Listed};
use crate::http::names::{Collision, Filed, Refiled, Rename, TakeBack, Trashed};
use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use driftline_node::problem::{Code, Problem};
use driftline_protocol::naming::pinned;
use std::collections::HashMap;
use unicode_normalization::UnicodeNormalization;

/// Only for a list that is printed: the peer takes it for what the operator has seen.
const LIST: &str = "/v1/trash?viewer=terminal";

#[derive(Args)]
pub struct Move {
    /// A document, or a folder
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
    /// Delete what is in the trash for good, on every peer; operators only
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
    Ok(peer.get::<Vec<Listed>>("/v1/docs").await?.iter().any(|doc| doc.name.nfc().to_string().starts_with(&prefix)))
}

/// Whether a request for a document has failed because that is a folder.
async fn has_met_a_folder(peer: &Client, name: &str, answer: &Result<Refiled>) -> Result<bool> {
    let is_missing = answer.as_ref().is_err_and(|error| Problem::code_of(error) == Some(Code::NoSuchDocument));
    Ok(is_missing && is_folder(peer, name).await?)
}

fn in_words(docs: &[Filed]) -> String {
    if let [only] = docs { harmless(&only.name) } else { count(docs.len(), "document") }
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
    if has_met_a_folder(peer, &doc, &answer).await? {
        answer = peer.post(&format!("/v1/folders/{}/rename", segment(&doc)), &request).await;
        what = format!("The folder {bare}, with {},", count(answer.as_ref().map_or(0, |it| it.docs.len()), "document"));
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

pub async fn remove(peer: &Client, Remove { docs, recursive }: Remove) -> Result<()> {
    // Removing one document can pass its name on to another, so each name means what it did at the start.
    let listed: Vec<Listed> = if docs.len() > 1 { peer.get("/v1/docs").await? } else { Vec::new() };
    let identities = HashMap::<_, _>::from_iter(listed.into_iter().map(|it| (it.name, it.identity)));
    let remove_one = async |doc: &str| {
        let identity = identities.get(doc).or_else(|| identities.get(&doc.nfc().to_string()));
        let mut answer = peer.delete(&document_path(identity.map_or(doc, |it| it))).await;
        if has_met_a_folder(peer, doc, &answer).await? {
            ensure!(recursive, "it is a folder; `--recursive` takes all that is in it");
            answer = peer.delete(&format!("/v1/folders/{}", segment(doc))).await;
        }
        Ok(format!("Moved {} to the trash. `driftline trash restore` undoes that.", in_words(&answer?.docs)))
    };
    for_each(&docs, "remove", remove_one).await
}

pub async fn trash(peer: &Client, Trash { action, format }: Trash) -> Result<()> {
    match action {
        None => format.print(&peer.get::<Vec<Trashed>>(LIST).await?, |all| list_of(all)),
        Some(Action::Restore { docs }) => for_each(&docs, "restore", async |doc| restore(peer, doc).await).await,
        Some(Action::Empty { yes: false, .. }) => {
            bail!("this deletes for good, on every peer; look at `driftline trash`, and then add `--yes`")
        }
        Some(Action::Empty { docs, .. }) if docs.is_empty() => {
            say(empty(peer, "/v1/trash").await?)?;
            let left: Vec<Trashed> = peer.get(LIST).await?;
            if left.is_empty() { Ok(()) } else { say(format!("These stay, unless you name them:\n{}", list_of(&left))) }
        }
        Some(Action::Empty { docs, .. }) => {
            for_each(&docs, "delete", async |doc| {
                empty(peer, &format!("/v1/trash/{}?viewer=terminal", segment(doc))).await
            })
            .await
        }
    }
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
    let Refiled { docs } = match ask(doc).await {
        Err(error) if Problem::code_of(&error) == Some(Code::NoSuchDocument) => ask(&format!("{doc}/")).await,
        answer => answer,
    }?;
    Ok(format!("Restored {}.", in_words(&docs)))
}

async fn empty(peer: &Client, path: &str) -> Result<String> {
    let Refiled { docs } = peer.delete(path).await?;
    Ok(format!("Deleted {} for good. The space comes back once every member has heard.", in_words(&docs)))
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
