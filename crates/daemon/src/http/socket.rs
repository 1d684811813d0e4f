//! Live WebSockets. They only carry messages: the engine knows who follows what.

use super::App;
use super::documents::Named;
use super::people::SocketCredits;
use super::roles::{Caller, Role};
use super::server::Permit;
use super::websocket::{Receiver, Upgrade};
use axum::extract::{Extension, Path, Query, State};
use axum::response::Response;
use driftline_node::engine::{Handle, Inbox, Messages, Outbox, Pipeline, SubscriberId};
use driftline_node::live::{FromClient, FromPeer, LiveRequest};
use driftline_node::problem::{Code, Problem};
use driftline_protocol::api::Request;
use futures_util::{AsyncRead, AsyncWrite, FutureExt};
use serde::Deserialize;
use soketto::connection::{Error, Sender};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};
use utoipa::IntoParams;

/// How long a client that has stopped reading can keep its last messages in memory.
const TIME_TO_LEAVE: Duration = Duration::from_secs(5);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct WatchOptions {
    /// Whether the document counts as open, and so catches up first; true if left out.
    open: Option<bool>,
    /// Whether the text and its changes come with the ids of their characters; false if left out.
    runs: Option<bool>,
    /// Whether to give the text at once while an old disk catches up, as an editor needs; false if left out.
    even_if_old: Option<bool>,
}

/// Follow and edit one document, over a WebSocket
#[utoipa::path(get, path = "/v1/docs/{name}/live", params(Named, WatchOptions), responses((status = SWITCHING_PROTOCOLS)))]
pub(super) async fn follow_one(
    State(app): State<App>,
    Path(Named { name }): Path<Named>,
    Query(WatchOptions { open, runs, even_if_old }): Query<WatchOptions>,
    Extension(permit): Extension<Permit>,
    Extension(caller): Extension<Caller>,
    upgrade: Upgrade,
) -> Result<Response, Problem> {
    // So that a document that is not there is refused with a status, like any other request for it.
    match app.engine.request(Request::Read { doc: name.clone() }).await {
        Err(problem)
            if problem.code != Code::Joining || even_if_old != Some(true) || !is_here(&app.engine, &name).await =>
        {
            return Err(problem);
        }
        _ => {}
    }
    Ok(accept(
        upgrade,
        permit,
        caller,
        app,
        Some((name, LiveRequest::Watch { open, runs, expects: None, even_if_old })),
    ))
}

/// A read also waits while an old disk catches up. A recall, like a watch `even_if_old`, needs only some copy of the document.
async fn is_here(engine: &Handle, doc: &Arc<str>) -> bool {
    let answer = engine.request(Request::Recall { doc: doc.clone(), id: "-".into() }).await;
    !answer.is_err_and(|problem| matches!(problem.code, Code::Joining | Code::NoSuchDocument))
}

/// Follow, edit and await any documents, over a WebSocket
#[utoipa::path(get, path = "/v1/live", responses((status = SWITCHING_PROTOCOLS)))]
pub(super) async fn follow_any(
    State(app): State<App>,
    Extension(permit): Extension<Permit>,
    Extension(caller): Extension<Caller>,
    upgrade: Upgrade,
) -> Response {
    accept(upgrade, permit, caller, app, None)
}

fn accept(
    upgrade: Upgrade,
    permit: Permit,
    caller: Caller,
    App { engine, credits, .. }: App,
    first: Option<(Arc<str>, LiveRequest)>,
) -> Response {
    let (outbox, Inbox { mut messages, dismissal, progress }) = Outbox::new();
    upgrade.accept(progress, async move |mut sender, receiver| {
        let Ok(subscriber) = engine.subscribe(outbox).await else { return };
        let credits = SocketCredits::new(&credits, &caller);
        tokio::select! {
            // First, so that no request is passed on after either.
            biased;
            () = caller.ended.cancelled() => {}
            () = permit.withdrawal() => {}
            // Only here is it certain that no message is half written.
            _ = write(&mut messages, &mut sender, |message| credits.told(message)) => drop(timeout(TIME_TO_LEAVE, sender.close()).await),
            () = dismissal.then(|_| sleep(TIME_TO_LEAVE)) => {}
            () = read(receiver, &caller, &credits, &engine, subscriber, first) => {}
        }
        drop(permit);
    })
}

/// Sends all that waits, as far as the socket takes it. Left to itself, the runtime would stop after 128 messages for each
/// of the engine's turns, and a busy turn makes thousands.
async fn write<S: AsyncRead + AsyncWrite + Unpin>(
    messages: &mut Messages,
    sender: &mut Sender<S>,
    note: impl Fn(&[u8]),
) -> Result<(), Error> {
    tokio::task::unconstrained(async {
        while let Some((text, _share)) = messages.recv().await {
            note(&text);
            sender.send_text(str::from_utf8(&text).expect("JSON is UTF-8")).await?;
            if messages.is_empty() {
                sender.flush().await?;
            }
        }
        Ok(())
    })
    .await
}

async fn read(
    mut receiver: Receiver,
    caller: &Caller,
    credits: &SocketCredits<'_>,
    engine: &Handle,
    id: SubscriberId,
    first: Option<(Arc<str>, LiveRequest)>,
) {
    let (own, mut pipeline) = (first.as_ref().map(|(doc, _)| doc.clone()), Pipeline::new(engine, id));
    if let Some((doc, request)) = first {
        credits.asked(engine, &doc, &request).await;
        pipeline.send(doc, request).await;
    }
    loop {
        let mut message = Vec::new();
        let Ok(_) = receiver.receive_data(&mut message).await else { return };
        let malformed = |why: String| FromPeer::error(None, None, Code::Malformed.because(why));
        let refusal = match serde_json::from_slice(&message) {
            Ok(FromClient { doc, request }) => {
                match (doc.or_else(|| own.clone()), caller.may(Role::for_live(&request))) {
                    (Some(doc), Ok(())) => {
                        credits.asked(engine, &doc, &request).await;
                        pipeline.send(doc, request).await;
                        continue;
                    }
                    (Some(doc), Err(why)) => FromPeer::error(Some(doc), request.edit_id().map(Into::into), why),
                    (None, _) => malformed("the message names no `doc`".into()),
                }
            }
            Err(error) => malformed(format!("the message is wrong: {error}")),
        };
        engine.refuse(id, refusal).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_client_that_keeps_up_gets_all_of_a_busy_turn_before_the_next() {
        let (outbox, Inbox { mut messages, .. }) = Outbox::new();
        (0..5000).for_each(|_| outbox.push("{}".into()));
        let socket = futures_util::io::Cursor::new(Vec::new());
        let (mut sender, _) = soketto::connection::Builder::new(socket, soketto::Mode::Server).finish();
        assert!(write(&mut messages, &mut sender, |_| ()).now_or_never().is_none());
        assert!(messages.is_empty());
    }
}
