//! Opening a TCP connection, through an HTTP proxy if the settings or the environment name one.

use super::socket::in_words;
use crate::folder::Settings;
use crate::transport::Outcome;
use http::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use std::error::Error;
use std::net::SocketAddr;
use tokio::net::TcpStream;
use tower_service::Service;

pub enum Proxy {
    None,
    /// `proxy` in the settings, for every address.
    Configured(Matcher),
    /// `HTTPS_PROXY` or `ALL_PROXY`, for all but loopback and what `NO_PROXY` lists.
    FromEnvironment(Matcher),
}

impl Proxy {
    pub fn new(settings: &Settings) -> Proxy {
        match settings.proxy.as_deref() {
            Some(Settings::NONE) => Proxy::None,
            Some(url) => Proxy::Configured(Matcher::builder().all(url).build_lossy()),
            None => Proxy::FromEnvironment(Matcher::from_env()),
        }
    }

    /// To `HOST:PORT`. A proxy looks the host up itself, since such networks often have no name server.
    pub async fn connect(&self, address: &str) -> Result<TcpStream, Outcome> {
        let target: Uri = format!("https://{address}").parse().map_err(|error| Outcome::Failed(in_words(&error)))?;
        let mut connector = HttpConnector::new();
        connector.enforce_http(false);
        let Some(proxy) = self.for_target(address, &target) else {
            let connected = connector.call(target).await;
            return connected.map(|it| it.into_inner()).map_err(|error| Outcome::Failed(cause(&error)));
        };
        // Never by its address: if a password has an `@`, a `/` or a `#`, part of it is taken for that.
        let name =
            if matches!(self, Proxy::Configured(_)) { "the configured proxy" } else { "the environment's proxy" };
        if proxy.uri().scheme_str() != Some("http") {
            return Err(Outcome::Failed(format!("{name} is not an http:// one")));
        }
        let mut tunnel = Tunnel::new(proxy.uri().clone(), connector);
        if let Some(credentials) = proxy.basic_auth() {
            tunnel = tunnel.with_auth(credentials.clone());
        }
        tunnel.call(target).await.map(|it| it.into_inner()).map_err(|error| {
            // The library does not export its error's type.
            let why = match cause(&error) {
                why if error.source().is_some() => format!("cannot be reached: {why}"),
                why if why.contains("authorization") => "wants another user name or password".into(),
                _ => "will not connect there for this user, or cannot".into(),
            };
            Outcome::Failed(format!("{name} {why}"))
        })
    }

    fn for_target(&self, address: &str, target: &Uri) -> Option<Intercept> {
        match self {
            Proxy::None => None,
            Proxy::FromEnvironment(_) if address.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback()) => None,
            Proxy::Configured(matcher) | Proxy::FromEnvironment(matcher) => matcher.intercept(target),
        }
    }
}

/// The innermost, which is the one that means something to a person.
fn cause(error: &(dyn Error + 'static)) -> String {
    in_words(std::iter::successors(Some(error), |&error| error.source()).last().unwrap_or(error))
}
