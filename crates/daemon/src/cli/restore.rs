//! `restore`.

use super::words::{count, harmless, table};
use super::{Format, say};
use crate::client::{Client, document_path};
use crate::http::restore::{Restoral, RestoreAll, RestoreOne, Restored, RestoredAll, RestoredDocument};
use anyhow::{Error, Result, anyhow, ensure};
use clap::Args;
use driftline_node::problem::Problem;
use driftline_node::{hex, random};

#[derive(Args)]
#[command(group = clap::ArgGroup::new("what").required(true))]
pub struct Restore {
    #[arg(required_unless_present = "all")]
    doc: Option<String>,
    /// Give the document the text of this version, as `history` lists it
    #[arg(long, value_name = "ID", group = "what")]
    version: Option<String>,
    /// Put back one deletion, as `diff` names it, and keep all later work
    #[arg(long, value_name = "ID", group = "what")]
    deletion: Option<String>,
    /// If other text stands in the deletion's place: take out exactly this text
    #[arg(long, value_name = "TEXT", conflicts_with_all = ["version", "before"], allow_hyphen_values = true)]
    replacing: Option<String>,
    /// If other text stands in the deletion's place: put it back beside that
    #[arg(long, conflicts_with_all = ["version", "before", "replacing"])]
    keep_both: bool,
    /// Change nothing if the document has a newer version than this one
    #[arg(long, value_name = "ID", conflicts_with = "all")]
    newest: Option<String>,
    /// Go back to the text that this peer had at a time, such as 2027-01-04T10:30:00Z
    #[arg(long, value_name = "TIME", group = "what")]
    before: Option<String>,
    /// Every document, with those that have been put in the trash since; shows what it would do, unless given --yes
    #[arg(long, requires = "before", conflicts_with_all = ["doc", "version", "deletion"])]
    all: bool,
    /// Go ahead with --all. After a preview, it leaves alone whatever has changed since
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    format: Format,
}

impl Restore {
    pub async fn run(self, peer: &Client) -> Result<()> {
        let Restore { doc, version, deletion, replacing, keep_both, newest, before, yes, format, .. } = self;
        let Some(doc) = doc else {
            let request = RestoreAll { before: before.unwrap_or_default(), apply: yes, plans: None };
            let all: RestoredAll = peer.post("/v1/restore", &request).await?;
            format.print(&all, |all| in_words(all, yes))?;
            let failed = all.docs.iter().filter(|it| yes && it.outcome == Restoral::Failed).count();
            ensure!(failed == 0, "{} could not be restored; it is safe to run this again", count(failed, "document"));
            let unknown = all.docs.iter().filter(|it| yes && it.outcome == Restoral::Unknown).count();
            ensure!(
                unknown == 0,
                "this peer cannot tell what {} said at that time; choose a version, or use another peer",
                count(unknown, "document")
            );
            let changed = all.docs.iter().filter(|it| it.outcome == Restoral::Changed).count();
            ensure!(
                changed == 0,
                "{} changed after the preview; run this without `--yes` to look again",
                count(changed, "document")
            );
            return Ok(());
        };
        let done = if deletion.is_some() { "has that text again" } else { "is restored" };
        let (id, replacing) = (format!("restore-{}", hex(&random::<12>())), replacing.or(keep_both.then(String::new)));
        let request = RestoreOne { id, version, before, deletion, replacing, newest };
        let saved = peer.post(&format!("{}/restore", document_path(&doc)), &request).await;
        let saved: Restored = saved.map_err(with_the_choice)?;
        match format.json {
            true => format.print(&saved, |_| String::new()),
            false if saved.unchanged => say(harmless(&format!("{doc} has that text already. Nothing was changed."))),
            false => say(harmless(&format!("{doc} {done}. What it said before is in its history."))),
        }
    }
}

fn with_the_choice(error: Error) -> Error {
    let Some(instead) = error.downcast_ref::<Problem>().and_then(|it| it.instead.as_ref()) else { return error };
    anyhow!(
        "{instead:?} stands in its place; nothing was put back. Add `--keep-both`, or `--replacing` and that text to take it out"
    )
}

fn in_words(RestoredAll { docs, unchanged }: &RestoredAll, is_done: bool) -> String {
    let rows = docs.iter().map(|RestoredDocument { name, outcome, from_trash, added, deleted, detail, .. }| {
        let what = match outcome {
            Restoral::Restored | Restoral::Unchanged => {
                let place = if *from_trash { "out of the trash; " } else { "" };
                let note = detail.as_ref().map(|it| format!("; {it}")).unwrap_or_default();
                format!("{place}{} back, {} out{note}", count(*added, "character"), count(*deleted, "character"))
            }
            Restoral::Changed => "left alone: it has changed since the preview".into(),
            Restoral::Newer => {
                format!("left alone: {}", detail.as_deref().unwrap_or("it had no text here at that time"))
            }
            Restoral::Unknown => {
                format!("left alone: {}", detail.as_deref().unwrap_or("this peer's history of it begins later"))
            }
            Restoral::Failed => format!("failed: {}", detail.as_deref().unwrap_or_default()),
        };
        [name.clone(), what]
    });
    let listed = if docs.is_empty() { String::new() } else { table(["document", "what"], rows) };
    let restored = docs.iter().filter(|it| it.outcome == Restoral::Restored).count();
    let (restored, same) = (count(restored, "document"), format!("Unchanged since then: {unchanged}."));
    match is_done {
        true => format!("{listed}Restored {restored}. {same} What they said before is in their history."),
        false => {
            format!("{listed}This would restore {restored}. {same} Nothing has been changed; add `--yes` to go ahead.")
        }
    }
}
