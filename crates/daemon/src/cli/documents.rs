//! `ls`, `cat`, `search` and `reports`.

use super::words::{date, harmless, harmless_lines, table};
use super::{Format, losses, print};
use crate::client::{Client, document_path};
use crate::http::documents::{Document, Listed, Report};
use crate::http::losses::Loss;
use crate::http::search::Found;
use crate::http::status::Status;
use anyhow::{Context, Result};
use driftline_protocol::api::{Outcome, passages};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use std::io::IsTerminal;

pub fn note_unless(confirmed: bool) {
    if !confirmed {
        eprintln!("note: this peer has not caught up with another since its start, so the text may be old");
    }
}

pub async fn list(peer: &Client, format: Format) -> Result<()> {
    note_unless(peer.get::<Status>("/v1/status?members=false").await?.confirmed);
    format.print(&peer.get::<Vec<Listed>>("/v1/docs").await?, |all| {
        let rows = all.iter().map(|it| [it.name.clone(), it.live_bytes.to_string(), date(it.changed)]);
        table(["name", "bytes", "changed"], rows)
    })
}

pub async fn cat(peer: &Client, doc: &str) -> Result<()> {
    let document: Document = peer.get(&document_path(doc)).await.with_context(|| format!("cannot read {doc}"))?;
    note_unless(document.confirmed);
    print(&if std::io::stdout().is_terminal() { harmless_lines(&document.text) } else { document.text })
}

pub async fn search(peer: &Client, words: &str, format: Format) -> Result<()> {
    let path = format!("/v1/search?q={}&limit={}&unread=true", utf8_percent_encode(words, NON_ALPHANUMERIC), u32::MAX);
    let Status { damaged, confirmed, .. } = peer.get("/v1/status?members=false").await?;
    note_unless(confirmed);
    for doc in damaged {
        eprintln!("note: {} is damaged here, and is not searched", harmless(&doc));
    }
    let mut found: Vec<Found> = peer.get(&path).await?;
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

pub async fn reports(peer: &Client, format: Format) -> Result<()> {
    let losses = losses::in_words(&peer.get::<Vec<Loss>>("/v1/losses").await?);
    format.print(&peer.get::<Vec<Report>>("/v1/reports").await?, |all| {
        if all.is_empty() && !losses.is_empty() {
            return losses;
        } else if all.is_empty() {
            return "There is nothing to report: the fleet has lacked none of this peer's edits.".into();
        }
        let rows = all.chunk_by(is_same_passage).map(|edits| {
            let (first, text) = (&edits[0], text_of(edits));
            let outcome = match first.outcome {
                Outcome::Exact if edits.iter().any(|edit| edit.provisional) => "kept its place so far",
                Outcome::Exact => "kept its place",
                Outcome::Moved => "moved",
                Outcome::AlreadyGone => "already deleted",
                Outcome::Refused if first.provisional => "REFUSED, unless a shipmate delivers it",
                Outcome::Refused => "REFUSED",
                Outcome::Unchecked => "delivered, place not checked",
            };
            let position = first.position.map_or("-".into(), |position| position.to_string());
            let whose = first.author.as_ref().map_or(String::new(), |author| format!(", by {author} (revoked)"));
            [first.doc.clone(), format!("{outcome}{whose}"), edits.len().to_string(), position, text]
        });
        table(["document", "outcome", "edits", "position", "text"], rows) + &losses
    })
}

/// Typing makes one report for each key.
fn is_same_passage(first: &Report, next: &Report) -> bool {
    let adjoins = match (first.position, next.position) {
        (Some(first_at), Some(next_at)) => next_at.abs_diff(first_at + first.text.chars().count()) <= 1,
        _ => true,
    };
    let is_alike = first.doc == next.doc && first.outcome == next.outcome && first.author == next.author;
    is_alike && (adjoins || first.outcome == Outcome::Refused)
}

/// Refused text is given as its author last saw it, with a gap where other text lay between.
fn text_of(edits: &[Report]) -> String {
    if edits[0].outcome != Outcome::Refused {
        return edits.iter().map(|edit| edit.text.as_str()).collect();
    }
    passages(edits.iter().flat_map(|edit| &edit.remains)).join(" … ")
}
