//! A client of a peer's HTTP API.

use crate::http::proof::{Verdict, challenge};
use anyhow::{Context, Result};
use axum::body::Body;
use axum::http::{Method, Request, Uri, header};
use driftline_node::folder::Folder;
use driftline_node::problem::{Code, Problem};
use futures_util::future::BoxFuture;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper_util::client::legacy;
use hyper_util::rt::{TokioExecutor, TokioIo};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Serialize, de::DeserializeOwned};
use std::error::Error;
use std::net::{Ipv4Addr, SocketAddr};
use std::task::Poll;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

/// How long a peer may take over a challenge. A request may take any time, while the peer goes on answering those.
const PATIENCE: Duration = Duration::from_secs(60);

/// If the peer rejects a request, the error holds a [`Problem`].
#[derive(Clone)]
pub struct Client {
    http: legacy::Client<Connector, Body>,
    connector: Connector,
    /// Where the peer serves its API.
    pub address: SocketAddr,
    /// What each request shows.
    pub token: String,
}

/// `/v1/docs/{name}`.
pub fn document_path(name: &str) -> String {
    format!("/v1/docs/{}", segment(name))
}

/// A name or an identity, as one part of a path.
pub fn segment(name: &str) -> String {
    utf8_percent_encode(name, NON_ALPHANUMERIC).to_string()
}

impl Client {
    /// For an address that the caller trusts.
    pub fn new(address: SocketAddr, token: String) -> Client {
        Client::through(Connector { address, must_know: None }, token)
    }

    /// For the peer that runs in `folder`. Whatever else may hold its port is sent nothing.
    pub fn of(folder: &Folder) -> Result<Client> {
        let address = folder.running().map_or_else(|| folder.settings().map(|it| it.http), |it| Ok(it.http))?;
        let token = folder.token()?;
        Ok(Client::through(Connector { address, must_know: Some(token.clone()) }, token))
    }

    /// With connections of its own, since each is served by the runtime that has made it.
    pub(crate) fn for_another_runtime(&self) -> Client {
        Client::through(self.connector.clone(), self.token.clone())
    }

    fn through(mut connector: Connector, token: String) -> Client {
        if connector.address.ip().is_unspecified() {
            connector.address.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        let address = connector.address;
        Client {
            http: legacy::Client::builder(TokioExecutor::new()).build(connector.clone()),
            connector,
            address,
            token,
        }
    }

    /// `path` is as in `docs/api.md`, and the answer is read as JSON.
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.call(Method::GET, path, Body::empty()).await
    }

    /// Like [`Client::get`], with a body in JSON.
    pub async fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        self.call(Method::POST, path, serde_json::to_vec(body)?.into()).await
    }

    /// Like [`Client::get`], with a body in JSON.
    pub async fn put<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        self.call(Method::PUT, path, serde_json::to_vec(body)?.into()).await
    }

    /// Like [`Client::get`].
    pub async fn delete<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.call(Method::DELETE, path, Body::empty()).await
    }

    pub(crate) async fn call<T: DeserializeOwned>(&self, method: Method, path: &str, body: Body) -> Result<T> {
        let falls_mute = async {
            loop {
                sleep(PATIENCE).await;
                if let Err(mute @ NoPeer::Mute(_)) = self.connector.connect().await {
                    return mute;
                }
            }
        };
        tokio::select! {
            answer = self.exchange(method, path, body) => answer,
            mute = falls_mute => Err(anyhow::anyhow!("{mute}").context("the peer did not finish its answer")),
        }
    }

    async fn exchange<T: DeserializeOwned>(&self, method: Method, path: &str, body: Body) -> Result<T> {
        self.read_json(self.send(method, path, body).await?).await
    }

    /// The body of an answer that says it has succeeded.
    pub(crate) async fn send(&self, method: Method, path: &str, body: Body) -> Result<Incoming> {
        let address = self.address;
        let request = Request::builder()
            .method(method)
            .uri(format!("http://{address}{path}"))
            .header(header::AUTHORIZATION, format!("Bearer {}", self.token))
            .header(header::CONTENT_TYPE, "application/json")
            .body(body)?;
        let response = self.http.request(request).await.map_err(|error| {
            match error.source().and_then(|source| source.downcast_ref::<NoPeer>()) {
                Some(busy @ NoPeer::Busy(_)) => Code::Busy.because(busy).into(),
                Some(&no_peer) => no_peer.into(),
                None => anyhow::Error::new(error).context("the peer did not finish its answer"),
            }
        })?;
        if response.status().is_success() {
            Ok(response.into_body())
        } else {
            Err(self.read_json::<Problem>(response.into_body()).await?.into())
        }
    }

    async fn read_json<T: DeserializeOwned>(&self, body: Incoming) -> Result<T> {
        let body = body.collect().await.context("the peer did not finish its answer")?.to_bytes();
        serde_json::from_slice(&body).with_context(|| {
            let address = self.address;
            format!(
                "whatever answers at {address} is not this version of Driftline (after an upgrade, restart the peer)"
            )
        })
    }
}

/// Why a request was not even sent.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum NoPeer {
    /// Nothing listens there.
    #[error("no peer answers at {0}; start it with `driftline run`, or in the background with `driftline start`")]
    Silence(SocketAddr),
    #[error(
        "what answers at {0} is not this folder's peer, so nothing was sent; \
         stop it, or change `http` in config.toml, and then start the peer"
    )]
    /// What listens there does not know the token.
    Impostor(SocketAddr),
    /// What listens there does not answer.
    #[error("what listens at {0} has said nothing for a minute; the peer hangs, or another program has its port")]
    Mute(SocketAddr),
    /// What listens there has no room for another connection.
    #[error("the peer at {0} has too many connections; close some, and ask again")]
    Busy(SocketAddr),
}

#[derive(Clone)]
struct Connector {
    address: SocketAddr,
    /// The token, if the other end has to prove that it knows it.
    must_know: Option<String>,
}

impl Connector {
    async fn connect(&self) -> Result<TcpStream, NoPeer> {
        let (address, silence) = (self.address, |_| NoPeer::Silence(self.address));
        let connect = async {
            let mut stream = TcpStream::connect(address).await.map_err(silence)?;
            stream.set_nodelay(true).map_err(silence)?;
            let Some(token) = &self.must_know else { return Ok(stream) };
            match challenge(&mut stream, token).await.map_err(silence)? {
                Verdict::KnowsToken => Ok(stream),
                Verdict::Busy => Err(NoPeer::Busy(address)),
                Verdict::Impostor => Err(NoPeer::Impostor(address)),
            }
        };
        timeout(PATIENCE, connect).await.unwrap_or(Err(NoPeer::Mute(address)))
    }
}

impl tower_service::Service<Uri> for Connector {
    type Response = TokioIo<TcpStream>;
    type Error = NoPeer;
    type Future = BoxFuture<'static, Result<Self::Response, NoPeer>>;

    fn poll_ready(&mut self, _: &mut std::task::Context) -> Poll<Result<(), NoPeer>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, _: Uri) -> Self::Future {
        let connector = self.clone();
        Box::pin(async move { connector.connect().await.map(TokioIo::new) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{Read, Write};
    use std::net::TcpListener;

    async fn complaint(listener: &TcpListener) -> anyhow::Error {
        let connector = Connector { address: listener.local_addr().unwrap(), must_know: Some("token".into()) };
        Client::through(connector, "token".into()).get::<()>("/v1/status").await.unwrap_err()
    }

    #[tokio::test(start_paused = true)]
    async fn a_port_that_says_nothing_is_given_up() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let complaint = timeout(10 * PATIENCE, complaint(&listener)).await.unwrap();
        assert!(format!("{complaint:#}").contains("said nothing"), "{complaint:#}");
    }

    #[tokio::test]
    async fn a_busy_peer_is_no_impostor() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let server = listener.try_clone().unwrap();
        std::thread::spawn(move || {
            let mut stream = server.accept().unwrap().0;
            stream.write_all(b"HTTP/1.1 503 Service Unavailable\r\n\r\n").unwrap();
            stream.read_to_end(&mut Vec::new())
        });
        assert_eq!(Problem::code_of(&complaint(&listener).await), Some(Code::Busy));
    }
}
