//! Giving up a document that nobody can supply, and beginning it anew with what could be read.
//!
//! The council may agree after the client has stopped waiting, so a task of its own sees the matter through.

use super::documents::Named;
use super::operate::{Agreed, Wait, ask, submit_nothing};
use super::{Answer, App};
use axum::extract::{Path, Query, State};
use driftline_node::problem::{Code, Problem};
use driftline_protocol::api::{Lost, Request};
use driftline_protocol::change::Index;
use driftline_protocol::ledger::Motion;
use serde::Deserialize;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use utoipa::IntoParams;

/// Well within what one edit may insert.
const PIECE_BYTES: usize = 1 << 20;
const LOOK: Duration = Duration::from_secs(1);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Keep {
    /// Whether the document begins anew with the text that could be read here.
    #[serde(default)]
    keep: bool,
}

/// Empty a damaged document on every peer. Each gets the text that it had as a loss
#[utoipa::path(
    post, path = "/v1/docs/{name}/give-up", params(Named, Wait, Keep), responses((status = OK, body = Agreed))
)]
pub(super) async fn give_up(
    State(app): State<App>,
    Path(Named { name }): Path<Named>,
    Query(wait): Query<Wait>,
    Query(Keep { keep }): Query<Keep>,
) -> Answer<Agreed> {
    let doc = name.clone();
    let look = app.engine.inspect(move |node| {
        // Damage is only known once the document has been read.
        let _ = node.peer.peek(&name);
        Ok((node.peer.health().damaged.contains(&name), node.ledger()?.index()))
    });
    let (is_damaged, read) = look.await?;
    if !is_damaged {
        return Err(Code::Denied.because("that document is not damaged on this peer"));
    }
    let decision = async {
        let (turn, app) = (app.giving_up.clone().lock_owned().await, app.clone());
        let (_is_waiting, has_left) = oneshot::channel::<()>();
        let task = tokio::spawn(async move {
            let attempt = Attempt::begin(app, doc).await?;
            let app = &attempt.app;
            tokio::select! {
                decision = app.engine.submit(Motion::GiveUp { doc: attempt.doc.to_string(), read }) => {
                    decision?;
                    return if keep { attempt.put_the_text_back().await } else { Ok(()) };
                }
                _ = has_left => {}
            }
            let _ = submit_nothing(app).await;
            let is_due = keep && attempt.was_agreed().await?;
            drop(turn);
            if is_due && attempt.is_still_empty().await { attempt.put_the_text_back().await } else { Ok(()) }
        });
        task.await.expect("a give-up does not panic")
    };
    ask(&app, wait, decision, "though it may still agree").await
}

struct Attempt {
    app: App,
    doc: Arc<str>,
    /// How far the ledger and the losses went before it.
    read: Index,
    last_loss: Option<u64>,
}

impl Attempt {
    async fn begin(app: App, doc: Arc<str>) -> Result<Attempt, Problem> {
        let look =
            app.engine.inspect(|node| Ok((node.ledger()?.index(), node.peer.losses().last().map(|it| it.number))));
        let (read, last_loss) = look.await?;
        Ok(Attempt { app, doc, read, last_loss })
    }

    async fn was_agreed(&self) -> Result<bool, Problem> {
        let (doc, read) = (self.doc.clone(), self.read);
        let look = self.app.engine.inspect(move |node| {
            let mut claims = node.ledger()?.claims_after(read);
            Ok(claims.any(|(_, claim)| claim.given_up.as_deref() == Some(&doc) && Some(claim.by) == node.peer.me()))
        });
        look.await
    }

    /// Days may have passed, in which somebody else has put the text back. So this waits for all that they wrote.
    async fn is_still_empty(&self) -> bool {
        loop {
            tokio::time::sleep(LOOK).await;
            let doc = self.doc.clone();
            let look = self.app.engine.inspect(move |node| {
                Ok(node.peer.is_fresh(&doc).then(|| node.peer.peek(&doc).ok()).flatten().map(|text| text.is_empty()))
            });
            if let Ok(Some(is_empty)) = look.await {
                return is_empty;
            }
        }
    }

    async fn put_the_text_back(&self) -> Result<(), Problem> {
        let (doc, earlier) = (self.doc.clone(), self.last_loss);
        let look = self.app.engine.inspect(move |node| {
            let mut losses =
                node.peer.losses().filter(|it| Some(it.number) > earlier && it.doc.as_deref() == Some(&doc));
            // The first is the text that could be read. Any others have edits that it did not show.
            let first = losses.find_map(|loss| match &loss.what {
                Lost::GivenUp(text) => Some((loss.number, text.clone())),
                _ => None,
            });
            first.ok_or_else(|| Code::Denied.because("it is given up, but its text was dismissed meanwhile"))
        });
        let (number, text) = look.await?;
        for (part, text) in pieces(&text).enumerate() {
            let append =
                Request::Append { doc: self.doc.clone(), id: format!("give-up-{number}-{part}"), text: text.into() };
            self.app.engine.request(append).await.map_err(|problem| {
                problem.code.because(format!(
                    "it lacks some or all of its text now, and `driftline losses` has it: {}",
                    problem.detail
                ))
            })?;
        }
        Ok(())
    }
}

/// At least one, since it takes an edit for other peers to know of a document.
fn pieces(text: &str) -> impl Iterator<Item = &str> {
    let start = |piece: usize| text.floor_char_boundary(piece * PIECE_BYTES);
    (0..=text.len() / PIECE_BYTES).map(move |piece| &text[start(piece)..start(piece + 1)])
}
