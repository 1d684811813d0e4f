//! `losses` shows what damage to the disk has cost, and `give-up` replaces a document that nobody can supply.

use super::fleet::Wait;
use super::words::{count, date, harmless, list};
use super::{Format, say};
use crate::client::{Client, document_path};
use crate::http::losses::{Dismissal, Loss, LossKind};
use crate::http::operate::Agreed;
use crate::http::status::Status;
use anyhow::{Context, Result, ensure};
use clap::Args;
use driftline_node::problem::{Code, Problem};
use driftline_protocol::naming::composed;
use std::time::{Duration, Instant};

/// How long a neighbour that is in contact may take to send a good copy.
const TIME_TO_REPAIR: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct Losses {
    /// Then drop them, and any text in them
    #[arg(long)]
    dismiss: bool,
    #[command(flatten)]
    format: Format,
}

pub async fn losses(peer: &Client, Losses { dismiss, format }: Losses) -> Result<()> {
    let all: Vec<Loss> = peer.get("/v1/losses").await?;
    format.print(&all, |all| match &all[..] {
        [] => "Nothing has been lost to damage.".into(),
        all if dismiss => in_words(all),
        all => format!("{}\n`driftline losses --dismiss` drops these reports.", in_words(all)),
    })?;
    if let Some(last) = all.last().filter(|_| dismiss) {
        peer.post::<Dismissal>("/v1/losses/dismiss", &Dismissal { through: last.number }).await?;
    }
    Ok(())
}

pub fn in_words(losses: &[Loss]) -> String {
    let groups = losses.chunk_by(|first, next| first.id.is_some() && next.id.is_some() && first.doc == next.doc);
    let paragraphs = groups.map(|group| {
        let Loss { at, doc, text, detail, .. } = &group[0];
        let ids = Vec::from_iter(group.iter().filter_map(|loss| loss.id.clone()));
        let edits =
            if ids.is_empty() { String::new() } else { format!("{} ({}). ", count(ids.len(), "edit"), list(&ids)) };
        let heading = format!("{}, {}: {edits}{detail}", date(*at), doc.as_deref().unwrap_or("no known document"));
        let lines = text.lines().map(|line| format!("    {}\n", harmless(line)));
        format!("{}\n{}", harmless(&heading), String::from_iter(lines))
    });
    paragraphs.collect()
}

#[derive(Args)]
pub struct GiveUp {
    #[arg(value_name = "DOC", required = true)]
    docs: Vec<String>,
    #[command(flatten)]
    wait: Wait,
}

/// A refusal does not stop the rest, so that the same command can be run again when only some are done.
pub async fn give_up(peer: &Client, GiveUp { docs, wait }: GiveUp) -> Result<()> {
    let mut faults = Vec::new();
    for (done, doc) in docs.iter().enumerate() {
        let Err(error) = give_up_one(peer, doc, &wait).await else { continue };
        if Problem::code_of(&error) == Some(Code::Undecided) {
            faults.push(format!("run this again for {} once the council answers: {error:#}", list(&docs[done..])));
            break;
        }
        faults.push(format!("cannot give up {doc}: {error:#}"));
    }
    ensure!(faults.is_empty(), "{}", faults.join("; "));
    Ok(())
}

async fn give_up_one(peer: &Client, doc: &str, wait: &Wait) -> Result<()> {
    peer.post::<Agreed>(&format!("{}/give-up?keep=true&wait={}", document_path(doc), wait.wait), &()).await?;
    let losses: Vec<Loss> = peer.get("/v1/losses").await?;
    let is_it = |loss: &Loss| loss.kind == LossKind::GivenUp && loss.doc.as_deref() == Some(&composed(doc));
    // Of the last give-up's, the first is the text that could be read. Any others have edits that it did not show.
    let all = Vec::from_iter(losses.into_iter().filter(is_it));
    let mut texts = all.chunk_by(|first, next| first.at == next.at).last().into_iter().flatten();
    let Loss { text, .. } = texts.next().context("its text was dismissed meanwhile")?;
    let kept = count(text.chars().count(), "character");
    say(harmless(&format!("{doc} begins anew, with the {kept} that could be read here.")))?;
    if texts.next().is_some() {
        say("This disk had more of it, which could not be shown. That is in `driftline losses`.")?;
    }
    Ok(())
}

/// Makes way for a new text, if the document is damaged here and no peer at all has a good copy.
pub async fn give_up_if_hopeless(peer: &Client, doc: &str) -> Result<()> {
    let started = Instant::now();
    let status = loop {
        let status: Status = peer.get("/v1/status?members=false").await?;
        if !status.damaged.iter().any(|damaged| *damaged == composed(doc)) {
            return Ok(());
        } else if status.in_contact == 1 || started.elapsed() > TIME_TO_REPAIR {
            break status;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    };
    ensure!(
        status.in_contact >= status.member_count && status.catch_up.is_none(),
        "the document is damaged here, and another member may still have it; \
         wait for that, or have an operator run `driftline give-up` first"
    );
    peer.post::<Agreed>(&format!("{}/give-up?keep=true", document_path(doc)), &()).await.map(drop)
}
