//! The client's end of `GET /v1/live`.

use anyhow::{Context, Result};
use driftline::Client;
use driftline_node::live::{FromClient, FromPeer};
use futures_util::{SinkExt, StreamExt};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::task::{self, Poll, ready};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{ClientRequestBuilder, Error, Message};
use tokio_tungstenite::{WebSocketStream, client_async_with_config};

/// It is cleared before each read, and most messages are small.
const READ_BUFFER_BYTES: usize = 8 << 10;

pub struct Socket {
    stream: WebSocketStream<TcpStream>,
    unsent: VecDeque<FromClient>,
}

impl Socket {
    pub async fn open(client: &Client) -> Result<Socket> {
        let stream = TcpStream::connect(client.address).await?;
        stream.set_nodelay(true)?;
        let request = ClientRequestBuilder::new(format!("ws://{}/v1/live", client.address).parse()?)
            .with_header("Authorization", format!("Bearer {}", client.token));
        let config = WebSocketConfig::default().read_buffer_size(READ_BUFFER_BYTES);
        Ok(Socket { stream: client_async_with_config(request, stream, Some(config)).await?.0, unsent: VecDeque::new() })
    }

    /// What the peer does not take now goes during [`Socket::next`], so that a slow peer is still heard. A socket that is broken shows there.
    pub async fn send(&mut self, messages: impl Iterator<Item = FromClient>) {
        self.unsent.extend(messages);
        poll_fn(|cx| Poll::Ready(self.poll_send(cx).is_ready())).await;
    }

    fn poll_send(&mut self, cx: &mut task::Context) -> Poll<Result<(), Error>> {
        while !self.unsent.is_empty() {
            ready!(self.stream.poll_ready_unpin(cx))?;
            let json = serde_json::to_string(&self.unsent.pop_front()).expect("a message is plain data");
            self.stream.start_send_unpin(Message::text(json))?;
        }
        self.stream.poll_flush_unpin(cx)
    }

    /// None once it has closed. Cancelling this loses nothing.
    pub async fn next(&mut self) -> Option<Result<FromPeer>> {
        loop {
            let message = poll_fn(|cx| {
                let _ = self.poll_send(cx);
                self.stream.poll_next_unpin(cx)
            });
            if let Message::Text(json) = message.await?.ok()? {
                return Some(serde_json::from_str(&json).with_context(|| format!("said {json:.200}")));
            }
        }
    }
}
