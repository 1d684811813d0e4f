//! The client's end of `GET /v1/live`.

use anyhow::{Context, Result};
use driftline::Client;
use driftline_node::live::{FromClient, FromPeer};
use futures_util::{SinkExt, StreamExt};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{ClientRequestBuilder, Message};
use tokio_tungstenite::{WebSocketStream, client_async_with_config};

/// It is cleared before each read, and most messages are small.
const READ_BUFFER_BYTES: usize = 8 << 10;

pub struct Socket(WebSocketStream<TcpStream>);

impl Socket {
    pub async fn open(client: &Client) -> Result<Socket> {
        let stream = TcpStream::connect(client.address).await?;
        stream.set_nodelay(true)?;
        let request = ClientRequestBuilder::new(format!("ws://{}/v1/live", client.address).parse()?)
            .with_header("Authorization", format!("Bearer {}", client.token));
        let config = WebSocketConfig::default().read_buffer_size(READ_BUFFER_BYTES);
        Ok(Socket(client_async_with_config(request, stream, Some(config)).await?.0))
    }

    /// A socket that is broken shows in [`Socket::next`].
    pub async fn send(&mut self, messages: impl Iterator<Item = FromClient>) {
        for message in messages {
            let json = serde_json::to_string(&message).expect("a message is plain data");
            let _ = self.0.feed(Message::text(json)).await;
        }
        let _ = self.0.flush().await;
    }

    /// None once it has closed. Cancelling this loses nothing.
    pub async fn next(&mut self) -> Option<Result<FromPeer>> {
        loop {
            if let Message::Text(json) = self.0.next().await?.ok()? {
                return Some(serde_json::from_str(&json).with_context(|| format!("said {json:.200}")));
            }
        }
    }
}
