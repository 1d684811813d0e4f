//! Giving up a document that nobody can supply, and beginning it anew with what could be read.
//!
//! The text goes back only while an operator waits for that: later, others may be putting it back too. So the council is asked
//! only once it is known to answer. If it still agrees too late, the same request puts the text back when it is made again.

use super::documents::Named;
use super::operate::{Agreed, Wait, ask, catch_up};
use super::{Answer, App};
use axum::Json;
use axum::extract::{Path, Query, State};
use driftline_node::problem::{Code, Problem};
use driftline_node::{hex, random};
use driftline_protocol::api::{Lost, Request};
use driftline_protocol::change::Index;
use driftline_protocol::ledger::Motion;
use serde::Deserialize;
use std::sync::Arc;
use utoipa::IntoParams;

/// Well within what one edit may insert.
const PIECE_BYTES: usize = 1 << 20;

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
    // A client that leaves drops all of this, and so retracts the motion and gives up its turn.
    let before = next_step(&app, name.clone(), keep).await?;
    catch_up(&app, wait).await?;
    let decision = async {
        let turn = app.giving_up.clone().lock_owned().await;
        match (before, next_step(&app, name.clone(), keep).await?) {
            (Step::GiveUp(read), Step::GiveUp(_)) => {
                app.engine.submit(Motion::GiveUp { doc: name.to_string(), read }).await?;
            }
            (_, Step::PutBack) => {}
            (Step::PutBack, Step::GiveUp(_)) => return Err(Code::Denied.because("it has been damaged again meanwhile")),
        }
        Ok(turn)
    };
    let turn = ask(&app, wait, decision, "though it may still agree").await?;
    if keep {
        // Only this goes on without the client, since half of the text could not be finished later.
        let task = tokio::spawn(async move {
            let _turn = turn;
            put_the_text_back(&app, name).await
        });
        task.await.expect("putting text back does not panic")?;
    }
    Ok(Json(Agreed {}))
}

enum Step {
    /// It is damaged, as of this place in the ledger.
    GiveUp(Index),
    /// This peer was the last to have it given up, and nobody has written in it since.
    PutBack,
}

async fn next_step(app: &App, doc: Arc<str>, keep: bool) -> Result<Step, Problem> {
    let look = app.engine.inspect(move |node| {
        // Damage is only known once the document has been read.
        let is_unwritten = node.peer.is_unwritten(&doc).is_ok_and(|it| it);
        if node.peer.health().damaged.contains(&doc) {
            return Ok(Step::GiveUp(node.ledger()?.index()));
        }
        let mut claims = node.ledger()?.claims_after(Index(0));
        let last = claims.rfind(|(_, claim)| claim.given_up.as_deref() == Some(&doc));
        if !(keep && is_unwritten && last.is_some_and(|(_, claim)| Some(claim.by) == node.peer.me())) {
            Err(Code::Denied.because("that document is not damaged on this peer"))
        } else if !node.peer.is_fresh(&doc) {
            Err(Code::Denied.because("it is given up, and this peer has yet to hear what was written since; ask again"))
        } else {
            Ok(Step::PutBack)
        }
    });
    look.await
}

async fn put_the_text_back(app: &App, doc: Arc<str>) -> Result<(), Problem> {
    let name = doc.clone();
    let look = app.engine.inspect(move |node| {
        let texts =
            node.peer.losses().filter(|it| it.doc.as_deref() == Some(&name)).filter_map(|loss| match &loss.what {
                Lost::GivenUp(text) => Some((loss.at, text)),
                _ => None,
            });
        // Of the last give-up's, the first is the text that could be read. Any others have edits that it did not show.
        let text = texts.reduce(|first, next| if next.0 == first.0 { first } else { next }).map(|it| it.1.clone());
        text.ok_or_else(|| Code::Denied.because("it is given up, but its text has been dismissed"))
    });
    let (text, nonce) = (look.await?, hex(&random::<8>()));
    for (part, text) in pieces(&text).enumerate() {
        let append = Request::Append { doc: doc.clone(), id: format!("give-up-{nonce}-{part}"), text: text.into() };
        app.engine.request(append).await.map_err(|problem| {
            let lack = "it lacks some or all of its text now, and `driftline losses` has it";
            problem.code.because(format!("{lack}: {}", problem.detail))
        })?;
    }
    Ok(())
}

/// At least one, since it takes an edit for other peers to know of a document.
fn pieces(text: &str) -> impl Iterator<Item = &str> {
    let start = |piece: usize| text.floor_char_boundary(piece * PIECE_BYTES);
    (0..=text.len() / PIECE_BYTES).map(move |piece| &text[start(piece)..start(piece + 1)])
}
