//! Serves the API and the page to the site's network too, by HTTPS on a port of its own.
//!
//! `lan.json` keeps the port and the certificate also while this is off. A browser files its sign-in under the one, and
//! its user's trust under the other.

mod certificate;
mod choice;

use super::server::{Door, Limits, listen, serve_through};
use super::{Answer, App, Body};
use anyhow::{Context, Result};
use axum::extract::State;
use axum::http::header;
use axum::middleware::map_response;
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use certificate::Certificate;
use choice::Certificates;
use driftline_node::Folder;
use driftline_node::engine::system_wall;
use driftline_node::folder::addresses_at_the_site;
use driftline_node::problem::{Code, Problem};
use serde::{Deserialize, Serialize};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::sync::{Mutex, Notify};
use tokio::task::JoinHandle;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use utoipa::ToSchema;

/// Not IPv6, where a satellite terminal gives each laptop an address that the world can dial.
const USUAL: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 7743);
const BETWEEN_LOOKS: Duration = Duration::from_secs(2);
/// By this the page knows that no proxy stands between it and the peer.
const DIRECT: &str = "driftline-direct";
const TOO_EARLY: &str =
    "by this laptop's clock the certificate is not valid yet; put the clock right, or if it is, run `driftline lan on`";

#[derive(Clone, Serialize, Deserialize)]
struct Stored {
    on: bool,
    listen: SocketAddr,
    #[serde(flatten)]
    certificates: Certificates,
}

impl Stored {
    fn served(&self) -> &Certificate {
        &self.certificates.certificate
    }
}

#[derive(Default)]
struct Now {
    stored: Option<Stored>,
    server: Option<(CancellationToken, JoinHandle<()>)>,
    problem: Option<String>,
}

pub(super) struct Service {
    folder: Folder,
    host_names: Vec<String>,
    limits: Limits,
    router: OnceLock<Router>,
    now: Mutex<Now>,
    turned_on: Notify,
}

impl Service {
    pub fn new(folder: Folder, host_names: Vec<String>, limits: Limits) -> Service {
        let mut now = Now::default();
        match folder.lan().and_then(|json| Ok(json.as_deref().map(serde_json::from_str).transpose()?)) {
            Ok(stored) => now.stored = stored,
            Err(error) => now.complain(format!("lan.json cannot be read ({error:#}); run `driftline lan on` again")),
        }
        Service { folder, host_names, limits, router: OnceLock::new(), now: Mutex::new(now), turned_on: Notify::new() }
    }

    /// Goes on as the last run did. The address or the port may be missing at first, and the clock may be set at any time, so
    /// it keeps looking while this is on.
    pub fn resume(self: Arc<Self>, router: Router) {
        let is_direct = map_response(async |response: Response| ([(DIRECT, "true")], response));
        let _ = self.router.set(router.layer(is_direct));
        tokio::spawn(async move {
            loop {
                let is_on = self.look(&mut *self.now.lock().await).await;
                if is_on { tokio::time::sleep(BETWEEN_LOOKS).await } else { self.turned_on.notified().await }
            }
        });
    }

    /// Returns whether it is on.
    async fn look(&self, now: &mut Now) -> bool {
        let Some(stored) = now.stored.as_ref().filter(|it| it.on) else { return false };
        let (listen, time) = (stored.listen, system_wall().unix_seconds);
        let names = || self.names_at(&[shown(listen).ip()]);
        let reviewed = stored.certificates.reviewed(time, names, || self.make(listen, time));
        let outcome = async {
            if let Some(certificates) = reviewed? {
                let before = now.fingerprint();
                self.save(now, Stored { on: true, listen, certificates })?;
                if now.fingerprint() != before {
                    now.close().await;
                }
            }
            if let (Some(stored), None) = (&now.stored, &now.server) {
                let tls = stored.served().acceptor()?;
                self.open(now, bind(listen)?, tls);
            }
            anyhow::Ok(())
        };
        match outcome.await {
            Err(error) if now.server.is_some() => now.complain(format!("the certificate cannot be renewed: {error:#}")),
            Err(error) => now.complain(format!("the page is not served to the site: {error:#}")),
            Ok(()) if now.stored.as_ref().is_some_and(|it| it.served().serves(&[], time)) => now.problem = None,
            Ok(()) => now.complain(TOO_EARLY.into()),
        }
        true
    }

    async fn turn_on(&self, wanted: Option<SocketAddr>) -> Result<()> {
        let now = &mut *self.now.lock().await;
        let known = now.stored.as_ref().map(|it| it.listen);
        let listener = match wanted.or(known) {
            Some(address) if now.server.is_some() && known == Some(address) => None,
            Some(address) if now.server.is_some() && known.is_some_and(|it| it.port() == address.port()) => {
                anyhow::bail!("that port is being served; run `driftline lan off` first")
            }
            Some(address) => Some(bind(address)?),
            None => Some(bind(USUAL).or_else(|_| bind(SocketAddr::new(USUAL.ip(), 0)))?),
        };
        let address = listener.as_ref().map(TcpListener::local_addr).transpose()?.or(known).expect("one is served");
        let before = now.fingerprint();
        let tls = self.store(now, address, &self.names_at(&[shown(address).ip()]))?.served().acceptor()?;
        self.turned_on.notify_one();
        if listener.is_some() || now.fingerprint() != before {
            now.close().await;
            self.open(now, listener.map_or_else(|| bind(address), Ok)?, tls);
        }
        Ok(())
    }

    async fn turn_off(&self) -> Result<()> {
        let now = &mut *self.now.lock().await;
        now.close().await;
        let Some(stored) = &mut now.stored else { return Ok(()) };
        stored.on = false;
        let stored = stored.clone();
        self.save(now, stored).context("the port is closed, but a restart would open it again")
    }

    /// Notes that it is on, with a certificate that is good now, and for the `needed` names.
    fn store(&self, now: &mut Now, listen: SocketAddr, needed: &[String]) -> Result<Stored> {
        let time = system_wall().unix_seconds;
        let certificates = match &now.stored {
            Some(stored) => stored.certificates.clone().good_for(needed, time, || self.make(listen, time))?,
            None => Certificates::of(self.make(listen, time)?),
        };
        let stored = Stored { on: true, listen, certificates };
        self.save(now, stored.clone()).map(|()| stored)
    }

    fn make(&self, listen: SocketAddr, time: u64) -> Result<Certificate> {
        Certificate::new(self.names_at(&addresses(listen)), time)
    }

    fn names_at(&self, addresses: &[IpAddr]) -> Vec<String> {
        let own = addresses.iter().map(IpAddr::to_string).chain(["127.0.0.1".into(), "localhost".into()]);
        own.chain(self.host_names.iter().cloned()).collect()
    }

    fn save(&self, now: &mut Now, stored: Stored) -> Result<()> {
        self.folder.save_lan(&serde_json::to_string_pretty(&stored)?)?;
        now.stored = Some(stored);
        Ok(())
    }

    fn open(&self, now: &mut Now, listener: TcpListener, tls: TlsAcceptor) {
        let (router, closed) =
            (self.router.get().expect("no request comes before it").clone(), CancellationToken::new());
        let door = Door { tls: Some(tls), closed: closed.clone() };
        now.server = Some((closed, tokio::spawn(serve_through(door, listener, router, self.limits))));
        now.problem = None;
    }

    pub async fn describe(&self) -> Lan {
        let now = self.now.lock().await;
        let on = now.stored.as_ref().filter(|it| it.on);
        Lan {
            on: on.is_some(),
            address: on.map(|it| format!("https://{}/", shown(it.listen))),
            fingerprint: on.and(now.fingerprint()),
            authority_fingerprint: on.and_then(|it| it.served().authority_fingerprint()),
            problem: now.problem.clone(),
        }
    }
}

impl Now {
    /// Returns once the port is free.
    async fn close(&mut self) {
        self.problem = None;
        if let Some((closed, server)) = self.server.take() {
            closed.cancel();
            let _ = server.await;
        }
    }

    fn fingerprint(&self) -> Option<String> {
        self.stored.as_ref()?.served().fingerprint()
    }

    fn complain(&mut self, problem: String) {
        if self.problem.replace(problem.clone()).is_none() {
            tracing::warn!("{problem}");
        }
    }
}

fn bind(address: SocketAddr) -> Result<TcpListener> {
    listen(address).with_context(|| format!("cannot listen on {address}; `driftline lan on --listen` takes another"))
}

fn addresses(listen: SocketAddr) -> Vec<IpAddr> {
    if listen.ip().is_unspecified() { addresses_at_the_site(listen) } else { vec![listen.ip()] }
}

/// What to type on another machine. It is loopback only while this one has no network.
fn shown(listen: SocketAddr) -> SocketAddr {
    SocketAddr::new(addresses(listen).first().copied().unwrap_or(Ipv4Addr::LOCALHOST.into()), listen.port())
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Lan {
    pub on: bool,
    /// Of the page, as other machines at the site reach it.
    pub address: Option<String>,
    /// The SHA-256 of the certificate, in hex.
    pub fingerprint: Option<String>,
    /// The same of `driftline.crt`, which a device shows on installing that.
    pub authority_fingerprint: Option<String>,
    /// Why devices may not get the page, though they should.
    pub problem: Option<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetLan {
    pub on: bool,
    /// If left out, where it listened last, and at first `0.0.0.0:7743` or any free port.
    #[schema(value_type = Option<String>, nullable = false)]
    pub listen: Option<SocketAddr>,
}

/// Whether the page is served to the site's network, and where
#[utoipa::path(get, path = "/v1/lan", responses((status = OK, body = Lan)))]
pub(super) async fn lan(State(app): State<App>) -> Json<Lan> {
    Json(app.lan.describe().await)
}

/// Serve the page to the site's network by HTTPS, or stop that and close its connections. It outlasts restarts
#[utoipa::path(put, path = "/v1/lan", request_body = SetLan, responses((status = OK, body = Lan)))]
pub(super) async fn set_lan(State(app): State<App>, Body(SetLan { on, listen }): Body<SetLan>) -> Answer<Lan> {
    // A task of its own, since it may close the connection that has asked.
    let service = app.lan.clone();
    let done = tokio::spawn(async move { if on { service.turn_on(listen).await } else { service.turn_off().await } });
    done.await.expect("it does not panic").map_err(|error| Code::Denied.because(format!("{error:#}")))?;
    Ok(lan(State(app)).await)
}

/// For a device to install, after which its browser gives no warning. Like the page's other files, it takes no token.
pub(super) async fn authority(State(app): State<App>) -> Result<impl IntoResponse, Problem> {
    let authority = app.lan.now.lock().await.stored.as_ref().map(|it| it.served().authority.clone());
    let authority = authority.ok_or_else(|| Code::NotFound.because("`driftline lan on` makes the certificate"))?;
    Ok(([(header::CONTENT_TYPE, "application/x-x509-ca-cert")], authority))
}
