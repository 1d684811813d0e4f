//! `folders`: listing the fleet's top-level folders, and choosing those that this peer holds.

use super::Format;
use super::names::{UNPRINTED, whole_trash};
use super::words::{bytes, count, harmless, table};
use crate::attachments;
use crate::client::{Client, segment};
use crate::http::documents::Listed;
use crate::http::folders::{Choice, Hold, TopFolder, TopFolders};
use crate::http::protections::{Protect, ProtectedFolder};
use crate::http::status::Status;
use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use driftline_protocol::naming::composed;
use driftline_protocol::selection::{TOP, folder_of};
use std::collections::BTreeSet;

#[derive(Args)]
pub struct Folders {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    format: Format,
}

#[derive(Subcommand)]
enum Action {
    /// Fetch these folders, and keep them in step from now on
    Add {
        /// `/` stands for the documents that are in no folder
        #[arg(value_name = "FOLDER", value_parser = check, required_unless_present = "all")]
        folders: Vec<String>,
        /// Every folder, also those that are made later
        #[arg(long, conflicts_with = "folders")]
        all: bool,
    },
    /// Take these folders off this peer, once the fleet has all that was written in them here
    Drop {
        #[arg(value_name = "FOLDER", value_parser = check, required = true)]
        folders: Vec<String>,
    },
    /// Let only these sites or members change what is in a folder, or in a subfolder. For operators
    Protect {
        folder: String,
        /// They replace any that it had
        #[arg(long, value_name = "A,B", value_delimiter = ',', required = true)]
        editors: Vec<String>,
    },
    /// Let everyone change a folder again. For operators
    Unprotect { folder: String },
}

/// As people write a folder: perhaps with a slash at its end, or a space after the comma.
fn parse(text: &str) -> Result<String> {
    let text = text.trim();
    let folder = if text == TOP { text } else { text.trim_matches('/') };
    driftline_node::Settings::check_folder(folder).map(|()| composed(folder).into())
}

/// Refuses a word that can be neither one folder nor a list of them.
pub fn check(word: &str) -> Result<String> {
    parse(word).map(drop).or_else(|_| parse_list(&[word.into()], |_| false).map(drop)).map(|()| word.into())
}

/// The folders that these words name. A comma parts two, unless it is written `\,` or the whole word `is_known` as a folder.
pub fn parse_list(words: &[String], is_known: impl Fn(&str) -> bool) -> Result<Vec<String>> {
    let parts = words.iter().flat_map(|word| match parse(word) {
        Ok(whole) if is_known(&whole) => vec![whole],
        // No argument of a command can have a NUL in it.
        _ => word.replace("\\,", "\0").split(',').map(|part| part.replace('\0', ",")).collect(),
    });
    parts.map(|part| parse(&part)).collect()
}

impl Folders {
    pub async fn run(self, peer: &Client) -> Result<()> {
        let before: TopFolders = peer.get("/v1/folders").await?;
        let Some(action) = self.action else {
            let protected: Vec<ProtectedFolder> = peer.get("/v1/protections").await?;
            return self
                .format
                .print(&before, |all| format!("{}\n{}", in_words(all).trim_end(), editors_of(&protected)));
        };
        let path = |folder: &str| format!("/v1/protections/{}", segment(folder));
        let exists = |name: &String| {
            before.folders.iter().any(|it| it.name == *name && (it.documents != Some(0) || it.attachments > 0))
        };
        let named = |words: &[String]| parse_list(words, |name| before.folders.iter().any(|it| it.name == name));
        let (chosen, note) = match action {
            Action::Protect { folder, editors } => {
                let editors = editors.iter().map(|it| it.trim().into()).collect();
                let all: Vec<ProtectedFolder> = peer.put(&path(&folder), &Protect { editors }).await?;
                let prefix = format!("{}/", composed(folder.trim_end_matches('/')));
                let is_known = peer
                    .get::<Vec<Listed>>("/v1/docs")
                    .await
                    .map(|all| all.iter().any(|it| it.name.starts_with(&prefix)));
                if is_known.is_ok_and(|is_known| !is_known) {
                    eprintln!("This peer has no document in {}, so check its spelling.", harmless(&prefix));
                }
                return self
                    .format
                    .print(&all, |all| editors_of(all) + "Each laptop obeys this from when it hears of it.");
            }
            Action::Unprotect { folder } => {
                let all: Vec<ProtectedFolder> = peer.delete(&path(&folder)).await?;
                return self.format.print(&all, |all| format!("{folder} is no longer protected.\n{}", editors_of(all)));
            }
            Action::Add { all: true, .. } => (None, String::new()),
            Action::Add { folders, .. } => {
                let folders = named(&folders)?;
                let new = Vec::from_iter(folders.iter().filter(|it| before.current && !exists(it)).cloned());
                let note = if new.is_empty() {
                    String::new()
                } else {
                    format!("The fleet has no document in {} so far.\n", new.join(", "))
                };
                (before.chosen.clone().map(|chosen| [chosen, folders].concat()), note)
            }
            Action::Drop { folders } => {
                ensure!(
                    before.current || before.chosen.is_some(),
                    "this peer does not know all folders yet; try again when it has caught up"
                );
                let mut chosen = match &before.chosen {
                    Some(chosen) => chosen.iter().cloned().collect(),
                    None => all_folders(peer, &before).await?,
                };
                for folder in BTreeSet::from_iter(&named(&folders)?) {
                    ensure!(chosen.remove(folder), "this peer holds no folder called {folder}; nothing was changed");
                }
                let note = if before.chosen.is_none() {
                    "Folders that are made later will not come by themselves.\n"
                } else {
                    ""
                };
                (Some(Vec::from_iter(chosen)), note.into())
            }
        };
        let after: TopFolders = peer.put("/v1/folders", &Choice { chosen: chosen.clone() }).await?;
        let was_dropped = |name: &&String| {
            [&before.chosen, &chosen].map(|it| it.as_ref().is_none_or(|it| it.contains(name))) == [true, false]
        };
        let note = after.chosen.iter().flatten().filter(was_dropped).fold(note, |note, name| {
            note + &harmless(name) + " stays, since it is a chosen folder under a new name. Drop its old name too.\n"
        });
        self.format.print(&after, |after| note + &in_words(after))
    }
}

/// On a peer that holds them all. A folder may have only attachments, or only what is in the trash.
async fn all_folders(peer: &Client, listed: &TopFolders) -> Result<BTreeSet<String>> {
    let (files, trash) = (attachments::list(peer, None).await?, whole_trash(peer, UNPRINTED).await?);
    ensure!(files.complete, "this peer does not know all attachments yet; try again when it has caught up");
    let names = files.files.iter().map(|it| &it.path).chain(trash.iter().map(|it| &it.name));
    Ok(names.map(|it| folder_of(it).into()).chain(listed.folders.iter().map(|it| it.name.clone())).collect())
}

fn editors_of(all: &[ProtectedFolder]) -> String {
    let line = |it: &ProtectedFolder| {
        format!("Only {} may change {}/\n", [&it.sites[..], &it.members].concat().join(", "), it.folder)
    };
    all.iter().map(line).collect()
}

fn in_words(all: &TopFolders) -> String {
    let state = |folder: &TopFolder| match folder.state {
        Hold::Held if folder.documents == Some(0) && folder.attachments > 0 => {
            format!("held, with {}", count(folder.attachments, "attachment"))
        }
        Hold::Held if folder.documents == Some(0) && all.chosen.is_some() => {
            "held, but empty: perhaps misspelt or renamed".into()
        }
        Hold::Held => "held".into(),
        Hold::Arriving => "arriving".into(),
        Hold::Leaving => "leaving, once the fleet has this site's edits".into(),
        Hold::Kept if all.voter => "kept, while this peer is a voter".into(),
        Hold::Kept => format!("kept for {}", folder.kept_for.join(", ")),
        Hold::NotHeld => "not held".into(),
    };
    let row = |it: &TopFolder| {
        let documents = it.documents.map_or("?".into(), |count| count.to_string());
        [it.name.clone(), documents, it.bytes.map_or("?".into(), bytes), state(it)]
    };
    let mut text = match all.folders.is_empty() {
        true => "There are no folders.\n".into(),
        false => table(["FOLDER", "DOCUMENTS", "SIZE", "HERE"], all.folders.iter().map(row)),
    };
    if !all.current {
        text = format!(
            "{}\nNo peer that holds every folder has answered, so this list may be incomplete.",
            text.trim_end()
        );
    }
    text
}

/// Whether some of the chosen documents are yet to come.
pub async fn are_arriving(peer: &Client) -> Result<bool> {
    let status: Status = peer.get("/v1/status").await?;
    Ok(status.folders_arriving)
}

/// What a list, a search or an export leaves out, if anything.
pub fn coverage(chosen: Option<&[String]>) -> Option<String> {
    chosen.map(|chosen| match chosen {
        [] => "This peer holds no folder. `driftline folders` lists the fleet's.".into(),
        _ => harmless(&format!("This peer holds only {}. `driftline folders` lists the rest.", chosen.join(", "))),
    })
}
