//! `ls`, `cat` and `search`.

use super::words::{count, date, harmless, harmless_lines, table, while_busy};
use super::{Format, conflicts, print};
use crate::client::{Client, document_path};
use crate::http::documents::{Document, Listed};
use crate::http::search::Found;
use crate::http::status::Status;
use anyhow::{Context, Result};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use std::io::IsTerminal;

pub fn note_unless(confirmed: bool) {
    if !confirmed {
        eprintln!("note: this peer has not caught up with another since its start, so the text may be old");
    }
}

pub async fn list(peer: &Client, format: Format) -> Result<()> {
    note_unless(peer.get::<Status>("/v1/status?members=false").await?.confirmed);
    format.print(&while_busy("Listing", peer.get::<Vec<Listed>>("/v1/docs")).await?, |all| {
        let rows = all.iter().map(|it| {
            let conflicts =
                if it.conflicts > 0 { format!("  {}", count(it.conflicts, "conflict")) } else { String::new() };
            [it.name.clone(), it.live_bytes.to_string(), date(it.changed) + &conflicts]
        });
        table(["name", "bytes", "changed"], rows)
    })
}

pub async fn cat(peer: &Client, doc: &str) -> Result<()> {
    let document: Document = peer.get(&document_path(doc)).await.with_context(|| format!("cannot read {doc}"))?;
    note_unless(document.confirmed);
    print(&if std::io::stdout().is_terminal() { harmless_lines(&document.text) } else { document.text })?;
    conflicts::warn(peer, Some(doc)).await
}

pub async fn search(peer: &Client, words: &str, format: Format) -> Result<()> {
    let path = format!("/v1/search?q={}&limit={}&unread=true", utf8_percent_encode(words, NON_ALPHANUMERIC), u32::MAX);
    let Status { damaged, confirmed, folders_arriving, .. } = peer.get("/v1/status?members=false").await?;
    note_unless(confirmed);
    if folders_arriving {
        eprintln!("note: folders are still arriving, and only what has come is searched");
    }
    for doc in damaged {
        eprintln!("note: {} is damaged here, and is not searched", harmless(&doc));
    }
    let mut found: Vec<Found> = while_busy("Searching", peer.get(&path)).await?;
    for Found { name, .. } in found.extract_if(.., |found| found.unread) {
        eprintln!("note: this peer waits for the rest of {}, which is not searched", harmless(&name));
    }
    format.print(&found, |all| {
        let rows = all.iter().map(|found| {
            let first = found.hits.first().map(|hit| format!("{}{}{}", hit.before, hit.text, hit.after));
            [found.name.clone(), found.matches.to_string(), first.unwrap_or_default()]
        });
        table(["name", "matches", "first"], rows)
    })
}
