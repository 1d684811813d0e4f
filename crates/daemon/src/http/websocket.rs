//! Turns a request into a WebSocket that keeps no message.
//!
//! axum's own sockets copy each message into a buffer that never shrinks, so every idle tab would hold its whole document.
//! These have two small buffers of fixed size, and a longer message passes them by.

use super::MAX_REQUEST_BYTES;
use axum::extract::{FromRequest, Request};
use axum::http::{HeaderValue, header};
use axum::response::Response;
use driftline_node::engine::Progress;
use driftline_node::problem::{Code, Problem};
use hyper::upgrade::{OnUpgrade, Upgraded};
use hyper_util::rt::TokioIo;
use soketto::connection::{Builder, Mode};
use tokio::io::BufStream;
use tokio_util::compat::{Compat, TokioAsyncReadCompatExt};
use tokio_util::io::InspectWriter;

const PROTOCOL: &str = "driftline";
const READ_BUFFER_BYTES: usize = 4 << 10;
const WRITE_BUFFER_BYTES: usize = 16 << 10;

type OnWrite = Box<dyn FnMut(&[u8]) + Send>;
type Stream = Compat<BufStream<InspectWriter<TokioIo<Upgraded>, OnWrite>>>;
pub(super) type Sender = soketto::Sender<Stream>;
pub(super) type Receiver = soketto::Receiver<Stream>;

/// A request that asks for a WebSocket.
pub(super) struct Upgrade {
    answer: Response<()>,
    connection: OnUpgrade,
}

impl<S: Sync> FromRequest<S> for Upgrade {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Result<Upgrade, Problem> {
        let answer = soketto::handshake::http::Server::new().receive_request(&request);
        let mut answer = answer.map_err(|_| Code::Malformed.because("this path is for a WebSocket, of version 13"))?;
        let lists = request.headers().get_all(header::SEC_WEBSOCKET_PROTOCOL).iter().flat_map(HeaderValue::to_str);
        if lists.flat_map(|list| list.split(',')).any(|offered| offered.trim() == PROTOCOL) {
            answer.headers_mut().insert(header::SEC_WEBSOCKET_PROTOCOL, HeaderValue::from_static(PROTOCOL));
        }
        Ok(Upgrade { answer, connection: hyper::upgrade::on(request) })
    }
}

impl Upgrade {
    /// `converse` runs as a task, once the client has the answer. Each write that the connection takes is `progress`.
    pub fn accept<F>(
        self,
        progress: Progress,
        converse: impl FnOnce(Sender, Receiver) -> F + Send + 'static,
    ) -> Response
    where
        F: Future<Output = ()> + Send,
    {
        tokio::spawn(async move {
            let Ok(connection) = self.connection.await else { return };
            let on_write: OnWrite = Box::new(move |_| progress.note());
            let stream = InspectWriter::new(TokioIo::new(connection), on_write);
            let stream = BufStream::with_capacity(READ_BUFFER_BYTES, WRITE_BUFFER_BYTES, stream);
            let mut socket = Builder::new(stream.compat(), Mode::Server);
            socket.set_max_message_size(MAX_REQUEST_BYTES);
            socket.set_max_frame_size(MAX_REQUEST_BYTES);
            let (sender, receiver) = socket.finish();
            converse(sender, receiver).await
        });
        self.answer.map(|()| axum::body::Body::empty())
    }
}
