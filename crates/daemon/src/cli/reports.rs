//! `reports`: what became of this peer's edits, what has changed its order here, and what damage has cost.

use super::words::{date, harmless, table};
use super::{Format, losses};
use crate::client::Client;
use crate::http::losses::Loss;
use crate::http::reorderings::{Reordering, ReorderingKind};
use crate::http::reports::Report;
use crate::http::status::Status;
use anyhow::Result;
use driftline_protocol::api::{MovedBy, Outcome, Reach, State, passages};

pub async fn reports(peer: &Client, format: Format) -> Result<()> {
    // Asked first, so that a return which ends meanwhile cannot make a short list pass for a whole one.
    let status: Status = peer.get("/v1/status?members=false").await?;
    let mut notices = String::from_iter(peer.get::<Vec<Reordering>>("/v1/reorderings").await?.iter().map(reordering));
    notices += &losses::in_words(&peer.get::<Vec<Loss>>("/v1/losses").await?);
    if matches!(status.state, State::Removed | State::Rejoining) {
        notices +=
            "This peer's return is not over, so more may be reported. `driftline status` says what it waits for.\n";
    }
    format.print(&peer.get::<Vec<Report>>("/v1/reports").await?, |all| {
        if all.is_empty() && !notices.is_empty() {
            return notices;
        } else if all.is_empty() && status.state == State::Member && status.reach == Reach::ThisPeer {
            return "There is nothing to report so far. Some edits are not known to have reached another site.".into();
        } else if all.is_empty() {
            return "There is nothing to report.".into();
        }
        let rows = all.chunk_by(is_same_passage).map(|edits| {
            let (first, text) = (&edits[0], text_of(edits));
            let outcome = match first.outcome {
                _ if first.brought_back => "taken out, and brought back",
                Outcome::Exact if edits.iter().any(|edit| edit.provisional) => "kept its place so far",
                Outcome::Exact => "kept its place",
                Outcome::Moved => match first.moved.as_ref().and_then(|moved| moved.by) {
                    Some(MovedBy::NeighbourGone | MovedBy::FootingGone) => "moved: the text before it has gone",
                    Some(MovedBy::ChangedSides) => "moved past other text",
                    None => "moved",
                },
                Outcome::Absent => "ABSENT since a write-off",
                Outcome::AlreadyGone => "already deleted",
                Outcome::Refused if first.provisional => "REFUSED, unless a shipmate delivers it",
                Outcome::Refused => "REFUSED",
                Outcome::Unchecked => "delivered, place not checked",
            };
            let position = first.position.map_or("-".into(), |position| position.to_string());
            let whose = first.author.as_ref().map_or(String::new(), |author| format!(", by {author} (revoked)"));
            [first.doc.clone(), format!("{outcome}{whose}"), edits.len().to_string(), position, text]
        });
        table(["document", "outcome", "edits", "position", "text"], rows) + &notices
    })
}

/// Typing makes one report for each key.
fn is_same_passage(first: &Report, next: &Report) -> bool {
    let adjoins = match (first.position, next.position) {
        (Some(first_at), Some(next_at)) => next_at.abs_diff(first_at + first.text.chars().count()) <= 1,
        _ => true,
    };
    let is_alike = first.doc == next.doc
        && first.outcome == next.outcome
        && first.author == next.author
        && first.brought_back == next.brought_back;
    is_alike && (adjoins || first.outcome == Outcome::Refused)
}

/// Refused text is given as its author last saw it, with a gap where other text lay between.
fn text_of(edits: &[Report]) -> String {
    if edits[0].outcome != Outcome::Refused {
        return edits.iter().map(|edit| edit.text.as_str()).collect();
    }
    passages(edits.iter().flat_map(|edit| &edit.remains)).join(" … ")
}

fn reordering(Reordering { at, doc, kind, before, after, .. }: &Reordering) -> String {
    let heading = harmless(&format!("{}, {}", date(*at), doc.as_deref().unwrap_or("any document")));
    let quoted = |texts: &[String]| harmless(&Vec::from_iter(texts.iter().map(|text| format!("“{text}”"))).join(" "));
    match kind {
        ReorderingKind::Swapped => {
            format!("{heading}: Text changed its order.\n    was {}\n    now {}\n", quoted(before), quoted(after))
        }
        ReorderingKind::Guessed => {
            format!("{heading}: After damage to this disk, recent text may stand in another order than it did.\n")
        }
    }
}
