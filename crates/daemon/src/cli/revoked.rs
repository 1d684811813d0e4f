//! `revoked-edits`: what revocations have taken out, and bringing it back.

use super::words::{count, harmless, list, table};
use super::{Format, say};
use crate::client::Client;
use crate::http::revoked::{RevokedDecision, RevokedEdits};
use anyhow::{Result, bail, ensure};
use clap::{Args, Subcommand};
use std::collections::BTreeSet;

const PATH: &str = "/v1/fleet/revoked-edits";

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Revoked {
    #[command(subcommand)]
    decision: Option<Decision>,
    #[command(flatten)]
    format: Format,
}

#[derive(Subcommand)]
enum Decision {
    /// Make a revoked laptop's listed edits again, its deletes too
    BringBack(Which),
    /// Take them off the list. Their text stays in each holder's reports
    LeaveOut(Which),
}

#[derive(Args)]
struct Which {
    /// The revoked laptop
    name: String,
    /// Only in these documents
    #[arg(value_name = "DOC")]
    docs: Vec<String>,
}

pub async fn revoked(peer: &Client, Revoked { decision, format }: Revoked) -> Result<()> {
    let mut all: Vec<RevokedEdits> = peer.get(PATH).await?;
    let (Which { name, docs }, bring_back) = match decision {
        None => return format.print(&all, |all| in_words(all)),
        Some(Decision::BringBack(which)) => (which, true),
        Some(Decision::LeaveOut(which)) => (which, false),
    };
    all.retain(|it| it.author == name && (docs.is_empty() || docs.contains(&it.doc)) && (bring_back || !it.asked_for));
    if let Some(doc) = docs.iter().find(|&doc| all.iter().all(|it| it.doc != *doc)) {
        bail!("`driftline revoked-edits` lists no undecided edit by {name} in {doc}");
    }
    ensure!(!all.is_empty(), "`driftline revoked-edits` lists no undecided edit by {name}");
    let ids = all.iter().map(|it| it.id.clone()).collect();
    peer.post::<Vec<RevokedEdits>>(PATH, &RevokedDecision { ids, bring_back }).await?;
    let holders = list(&Vec::from_iter(BTreeSet::from_iter(all.iter().map(|it| it.holder.clone()))));
    let docs = count(BTreeSet::from_iter(all.iter().map(|it| &it.doc)).len(), "document");
    say(harmless(&match bring_back {
        true => {
            format!("Asked {holders} to make the edits by {name} in {docs} again. They are listed until that is done.")
        }
        false => format!("The edits by {name} in {docs} stay out. `driftline reports` on {holders} has their text."),
    }))
}

fn in_words(all: &[RevokedEdits]) -> String {
    if all.is_empty() {
        return "No edits of a revoked laptop are listed. A ship lists those that it had at its next contact.".into();
    }
    let rows = all.iter().map(|it| {
        let [adds, deletes] = [it.inserted, it.deleted].map(|it| count(it, "character"));
        let state = if it.asked_for { "asked for" } else { "taken out" };
        [it.author.clone(), it.doc.clone(), adds, deletes, it.holder.clone(), state.into()]
    });
    table(["by", "document", "adds", "deletes", "kept by", "state"], rows)
        + "`driftline reports` shows the text on the laptop that kept it. `driftline revoked-edits bring-back NAME` makes the edits again."
}
