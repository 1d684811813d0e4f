//! A client of a peer's HTTP API.

use crate::folder::Folder;
use crate::problem::Problem;
use anyhow::{Context, Result};
use axum::http::{Method, Request, header};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::{self, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Serialize, de::DeserializeOwned};
use std::net::{Ipv4Addr, SocketAddr};

/// If the peer rejects a request, the error holds a [`Problem`].
#[derive(Clone)]
pub struct Client {
    http: legacy::Client<HttpConnector, Full<Bytes>>,
    pub address: SocketAddr,
    pub token: String,
}

/// `/v1/docs/{name}`.
pub fn document_path(name: &str) -> String {
    format!("/v1/docs/{}", utf8_percent_encode(name, NON_ALPHANUMERIC))
}

impl Client {
    pub fn new(mut address: SocketAddr, token: String) -> Client {
        if address.ip().is_unspecified() {
            address.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        Client { http: legacy::Client::builder(TokioExecutor::new()).build(connector), address, token }
    }

    /// For the peer that runs in `folder`.
    pub fn of(folder: &Folder) -> Result<Client> {
        let address = folder.running().map_or_else(|| folder.settings().map(|it| it.http), |it| Ok(it.http))?;
        Ok(Client::new(address, folder.token()?))
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.call(Method::GET, path, Vec::new()).await
    }

    pub async fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        self.call(Method::POST, path, serde_json::to_vec(body)?).await
    }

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
        let response = self.http.request(request).await.map_err(|error| match error.is_connect() {
            true => anyhow::anyhow!("no peer answers at {address}; start it with `driftline run`"),
            false => anyhow::Error::new(error).context("the peer did not finish its answer"),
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
