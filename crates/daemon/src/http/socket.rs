//! Live WebSockets. They only carry messages: the engine knows who follows what.

use super::documents::Named;
use super::server::Permit;
use super::{App, MAX_REQUEST_BYTES};
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::extract::{Extension, Path, Query, State};
use axum::response::Response;
use driftline_node::engine::{Handle, Inbox, Messages, Outbox, SubscriberId};
use driftline_node::live::{FromClient, LiveRequest};
use driftline_node::problem::{Code, Problem};
use driftline_protocol::api::Request;
use futures_util::stream::SplitStream;
use futures_util::{FutureExt, Sink, SinkExt, StreamExt};
use serde::Deserialize;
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
}

/// Follow and edit one document, over a WebSocket
#[utoipa::path(get, path = "/v1/docs/{name}/live", params(Named, WatchOptions), responses((status = SWITCHING_PROTOCOLS)))]
pub(super) async fn follow_one(
    State(app): State<App>,
    Path(Named { name }): Path<Named>,
    Query(WatchOptions { open, runs }): Query<WatchOptions>,
    Extension(permit): Extension<Permit>,
    upgrade: WebSocketUpgrade,
) -> Result<Response, Problem> {
    // So that a document that is not there is refused with a status, like any other request for it.
    match app.engine.request(Request::Read { doc: name.clone() }).await {
        Err(problem) if problem.code != Code::Joining || !is_here(&app.engine, &name).await => return Err(problem),
        _ => {}
    }
    Ok(accept(upgrade, permit, app.engine, Some((name, LiveRequest::Watch { open, runs, expects: None }))))
}

/// A read also waits while an old disk catches up. A recall, like a socket, needs only some copy of the document.
async fn is_here(engine: &Handle, doc: &Arc<str>) -> bool {
    let answer = engine.request(Request::Recall { doc: doc.clone(), id: "-".into() }).await;
    !answer.is_err_and(|problem| matches!(problem.code, Code::Joining | Code::NoSuchDocument))
}

/// Follow, edit and await any documents, over a WebSocket
#[utoipa::path(get, path = "/v1/live", responses((status = SWITCHING_PROTOCOLS)))]
pub(super) async fn follow_any(
    State(app): State<App>,
    Extension(permit): Extension<Permit>,
    upgrade: WebSocketUpgrade,
) -> Response {
    accept(upgrade, permit, app.engine, None)
}

fn accept(
    upgrade: WebSocketUpgrade,
    permit: Permit,
    engine: Handle,
    first: Option<(Arc<str>, LiveRequest)>,
) -> Response {
    let upgrade = upgrade.protocols(["driftline"]).read_buffer_size(4096).write_buffer_size(16 << 10);
    upgrade.max_message_size(MAX_REQUEST_BYTES).max_frame_size(MAX_REQUEST_BYTES).on_upgrade(async move |socket| {
        let (outbox, Inbox { mut messages, dismissal }) = Outbox::new();
        let Ok(subscriber) = engine.subscribe(outbox).await else { return };
        let (mut sink, stream) = socket.split();
        tokio::select! {
            _ = write(&mut messages, &mut sink) => {}
            () = dismissal.then(|_| sleep(TIME_TO_LEAVE)) => {}
            () = read(stream, &engine, subscriber, first) => {}
        }
        drop(messages);
        let _ = timeout(TIME_TO_LEAVE, sink.close()).await;
        drop(permit);
    })
}

/// Sends all that waits, as far as the socket takes it. Left to itself, the runtime would stop after 128 messages for each
/// of the engine's turns, and a busy turn makes thousands.
async fn write<S: Sink<Message> + Unpin>(messages: &mut Messages, sink: &mut S) -> Result<(), S::Error> {
    tokio::task::unconstrained(async {
        while let Some((text, _share)) = messages.recv().await {
            sink.feed(Message::Text(text.try_into().expect("JSON is UTF-8"))).await?;
            if messages.is_empty() {
                sink.flush().await?;
            }
        }
        Ok(())
    })
    .await
}

async fn read(
    mut stream: SplitStream<WebSocket>,
    engine: &Handle,
    id: SubscriberId,
    first: Option<(Arc<str>, LiveRequest)>,
) {
    let own = first.as_ref().map(|(doc, _)| doc.clone());
    if let Some((doc, request)) = first {
        engine.live_request(id, doc, request).await;
    }
    while let Some(Ok(message)) = stream.next().await {
        if !matches!(message, Message::Text(_) | Message::Binary(_)) {
            continue;
        }
        match serde_json::from_slice(&message.into_data()) {
            Ok(FromClient { doc, request }) => match doc.or_else(|| own.clone()) {
                Some(doc) => engine.live_request(id, doc, request).await,
                None => engine.refuse(id, Code::Malformed.because("the message names no `doc`")).await,
            },
            Err(error) => engine.refuse(id, Code::Malformed.because(format!("the message is wrong: {error}"))).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_client_that_keeps_up_gets_all_of_a_busy_turn_before_the_next() {
        let (outbox, Inbox { mut messages, .. }) = Outbox::new();
        (0..5000).for_each(|_| outbox.push("{}".into()));
        assert!(write(&mut messages, &mut futures_util::sink::drain()).now_or_never().is_none());
        assert!(messages.is_empty());
    }
}
