//! A client of a peer's HTTP API.

use crate::http::proof::knows_token;
use anyhow::{Context, Result};
use axum::http::{Method, Request, Uri, header};
use bytes::Bytes;
use driftline_node::folder::Folder;
use driftline_node::problem::Problem;
use futures_util::future::BoxFuture;
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy;
use hyper_util::rt::{TokioExecutor, TokioIo};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Serialize, de::DeserializeOwned};
use std::error::Error;
use std::net::{Ipv4Addr, SocketAddr};
use std::task::Poll;
use tokio::net::TcpStream;

/// If the peer rejects a request, the error holds a [`Problem`].
#[derive(Clone)]
pub struct Client {
    http: legacy::Client<Connector, Full<Bytes>>,
    /// Where the peer serves its API.
    pub address: SocketAddr,
    /// What each request shows.
    pub token: String,
}

/// `/v1/docs/{name}`.
pub fn document_path(name: &str) -> String {
    format!("/v1/docs/{}", utf8_percent_encode(name, NON_ALPHANUMERIC))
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

    fn through(mut connector: Connector, token: String) -> Client {
        if connector.address.ip().is_unspecified() {
            connector.address.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        let address = connector.address;
        Client { http: legacy::Client::builder(TokioExecutor::new()).build(connector), address, token }
    }

    /// `path` is as in `docs/api.md`, and the answer is read as JSON.
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.call(Method::GET, path, Vec::new()).await
    }

    /// Like [`Client::get`], with a body in JSON.
    pub async fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        self.call(Method::POST, path, serde_json::to_vec(body)?).await
    }

    /// Like [`Client::get`], with a body in JSON.
    pub async fn put<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        self.call(Method::PUT, path, serde_json::to_vec(body)?).await
    }

    async fn call<T: DeserializeOwned>(&self, method: Method, path: &str, body: Vec<u8>) -> Result<T> {
        let address = self.address;
        let request = Request::builder()
            .method(method)
            .uri(format!("http://{address}{path}"))
            .header(header::AUTHORIZATION, format!("Bearer {}", self.token))
            .header(header::CONTENT_TYPE, "application/json")
            .body(body.into())?;
        let response = self.http.request(request).await.map_err(|error| {
            match error.source().and_then(|source| source.downcast_ref::<NoPeer>()) {
                Some(&no_peer) => no_peer.into(),
                None => anyhow::Error::new(error).context("the peer did not finish its answer"),
            }
        })?;
        let succeeded = response.status().is_success();
        let body = response.into_body().collect().await.context("the peer did not finish its answer")?.to_bytes();
        let strange = || format!("whatever answers at {address} is not this version of Driftline");
        if succeeded {
            serde_json::from_slice(&body).with_context(strange)
        } else {
            Err(serde_json::from_slice::<Problem>(&body).with_context(strange)?.into())
        }
    }
}

/// Why a request was not even sent.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum NoPeer {
    /// Nothing listens there.
    #[error("no peer answers at {0}; start it with `driftline run`")]
    Silence(SocketAddr),
    #[error(
        "what answers at {0} is not this folder's peer, so nothing was sent; \
         stop it, or change `http` in config.toml, and then start the peer"
    )]
    /// What listens there does not know the token.
    Impostor(SocketAddr),
}

#[derive(Clone)]
struct Connector {
    address: SocketAddr,
    /// The token, if the other end has to prove that it knows it.
    must_know: Option<String>,
}

impl tower_service::Service<Uri> for Connector {
    type Response = TokioIo<TcpStream>;
    type Error = NoPeer;
    type Future = BoxFuture<'static, Result<Self::Response, NoPeer>>;

    fn poll_ready(&mut self, _: &mut std::task::Context) -> Poll<Result<(), NoPeer>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, _: Uri) -> Self::Future {
        let Connector { address, must_know } = self.clone();
        Box::pin(async move {
            let silence = |_| NoPeer::Silence(address);
            let mut stream = TcpStream::connect(address).await.map_err(silence)?;
            stream.set_nodelay(true).map_err(silence)?;
            match must_know {
                Some(token) if !knows_token(&mut stream, &token).await.map_err(silence)? => {
                    Err(NoPeer::Impostor(address))
                }
                _ => Ok(TokioIo::new(stream)),
            }
        })
    }
}
