//! Opening a TCP connection, through an HTTP proxy if the settings or the environment name one.

use super::socket::in_words;
use crate::folder::{ProxyUrl, Settings};
use crate::transport::{Outcome, is_loopback};
use anyhow::{Result, anyhow, bail};
use data_encoding::BASE64;
use http::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::proxy::matcher::Matcher;
use std::error::Error;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tower_service::Service;

const MAX_ANSWER_BYTES: u64 = 8 << 10;
const MAX_HEADERS: usize = 64;

pub enum Proxy {
    None,
    /// `proxy` in the settings, for every address.
    Configured(String),
    /// `HTTPS_PROXY` or `ALL_PROXY`, for all but loopback and what `NO_PROXY` lists.
    FromEnvironment {
        url: String,
        exceptions: String,
    },
}

impl Proxy {
    pub fn new(settings: &Settings) -> Proxy {
        match (settings.proxy.as_deref(), first_set(&["HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy"])) {
            (Some(Settings::NONE), _) | (None, None) => Proxy::None,
            (Some(url), _) => Proxy::Configured(url.into()),
            (None, Some(url)) => {
                Proxy::FromEnvironment { url, exceptions: first_set(&["NO_PROXY", "no_proxy"]).unwrap_or_default() }
            }
        }
    }

    /// To `HOST:PORT`. A proxy looks the host up itself, since such networks often have no name server.
    pub async fn connect(&self, address: &str) -> Result<TcpStream, Outcome> {
        let target: Uri = format!("https://{address}").parse().map_err(|error| Outcome::Failed(in_words(&error)))?;
        let (name, url) = match self {
            Proxy::Configured(url) => ("the configured proxy", url),
            Proxy::FromEnvironment { url, exceptions } if !is_excepted(&target, exceptions) => {
                ("the environment's proxy", url)
            }
            _ => return connect_directly(target).await.map_err(Outcome::Failed),
        };
        connect_through(url, address).await.map_err(|why| Outcome::Failed(format!("{name} {why}")))
    }
}

fn first_set(variables: &[&str]) -> Option<String> {
    let mut values = variables.iter().filter_map(std::env::var_os).map(|value| value.to_string_lossy().into_owned());
    values.find(|value| !value.trim().is_empty())
}

fn is_excepted(target: &Uri, exceptions: &str) -> bool {
    // The library matches exceptions only on behalf of some proxy.
    let matcher = Matcher::builder().all("proxy").no(exceptions).build_lossy();
    target.host().is_some_and(is_loopback) || matcher.intercept(target).is_none()
}

async fn connect_directly(target: Uri) -> Result<TcpStream, String> {
    let mut connector = HttpConnector::new();
    connector.enforce_http(false);
    connector.call(target).await.map(|it| it.into_inner()).map_err(|error| cause(&error))
}

/// The error goes on from the proxy's name.
async fn connect_through(url: &str, address: &str) -> Result<TcpStream> {
    let proxy = ProxyUrl::parse(url).map_err(|advice| anyhow!("cannot be used: {advice}"))?;
    let mut stream = connect_directly(proxy.address).await.map_err(|why| anyhow!("cannot be reached: {why}"))?;
    let authorization = proxy.credentials.map(|it| format!("Proxy-Authorization: Basic {}\r\n", BASE64.encode(&it)));
    let request = format!("CONNECT {address} HTTP/1.1\r\nHost: {address}\r\n{}\r\n", authorization.unwrap_or_default());
    match ask(&mut stream, &request).await {
        Some(200..300) => Ok(stream),
        Some(407) => bail!("wants another user name or password"),
        _ => bail!("will not connect there for this user, or cannot"),
    }
}

/// The status of the answer. Nothing follows its headers, since it is the caller who speaks first in TLS.
async fn ask(stream: &mut TcpStream, request: &str) -> Option<u16> {
    stream.write_all(request.as_bytes()).await.ok()?;
    let (mut stream, mut bytes) = (stream.take(MAX_ANSWER_BYTES), Vec::new());
    while stream.read_buf(&mut bytes).await.ok()? > 0 {
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
        let mut answer = httparse::Response::new(&mut headers);
        if answer.parse(&bytes).ok()?.is_complete() {
            return answer.code;
        }
    }
    None
}

/// The innermost, which is the one that means something to a person.
fn cause(error: &(dyn Error + 'static)) -> String {
    in_words(std::iter::successors(Some(error), |&error| error.source()).last().unwrap_or(error))
}
