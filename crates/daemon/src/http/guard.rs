//! Who may ask. The token keeps out other users of this machine; the checks of Host and Origin keep out other web pages.

use super::people::Register;
use super::proof::{CHALLENGE, Ends, PROOF, proof};
use super::roles::{Caller, Role};
use super::server::Permit;
use super::sign_in::{Codes, RUN, Run};
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use driftline_node::folder::{Folder, Settings};
use driftline_node::hex;
use driftline_node::problem::{Code, Problem};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use subtle::ConstantTimeEq;
use tokio::sync::{Notify, watch};

/// Only a signed-in client may send more.
const MAX_ANONYMOUS_BYTES: usize = 1024;

/// By this the page sees whether a proxy changes paths.
const PATH: HeaderName = HeaderName::from_static("driftline-path");

const LOOPBACK: &str = "http://127.0.0.1:* http://localhost:*";

pub struct Guard {
    pub(super) token: String,
    /// It reads `/metrics`, and nothing else. Nobody can work `token` out from it.
    pub(crate) metrics_token: String,
    pub(super) codes: Codes,
    pub(super) run: Run,
    people: Mutex<Register>,
    /// Of the peer's disk. No device is believed until it is known.
    era: watch::Receiver<Option<u64>>,
    /// A client has asked the peer to stop.
    pub(crate) stop: Arc<Notify>,
    /// Where a token that stops the peer may be put.
    folder: Option<Folder>,
    pub(super) allowed_hosts: Vec<String>,
    allowed_origins: Vec<String>,
    page_policy: HeaderValue,
}

impl Guard {
    pub fn new(token: String, settings: &Settings) -> anyhow::Result<Guard> {
        let page_policy = format!(
            "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src 'self' data: blob:; media-src blob:; \
             object-src blob:; base-uri 'none'; form-action 'self'; \
             frame-src blob: {LOOPBACK}; frame-ancestors 'self' {LOOPBACK} {}",
            settings.allowed_origins.join(" "),
        );
        Ok(Guard {
            run: Run::new(&token),
            metrics_token: hex(&blake3::derive_key("Driftline 2027 token for metrics", token.as_bytes())),
            token,
            codes: Codes::default(),
            people: Mutex::default(),
            era: watch::channel(Some(0)).1,
            stop: Arc::default(),
            folder: None,
            allowed_hosts: settings.allowed_hosts.clone(),
            allowed_origins: settings.allowed_origins.clone(),
            page_policy: page_policy.trim_end().try_into()?,
        })
    }

    /// For the peer that runs in `folder`.
    pub fn in_folder(self, folder: &Folder) -> Guard {
        Guard { folder: Some(Folder::new(folder.path())), people: Mutex::new(Register::load(folder)), ..self }
    }

    /// See [`Engine::follow_era_of_disk`](driftline_node::engine::Engine::follow_era_of_disk).
    pub fn on_disk(self, era: watch::Receiver<Option<u64>>) -> Guard {
        Guard { era, ..self }
    }

    pub(super) fn people(&self) -> MutexGuard<'_, Register> {
        let mut people = self.people.lock().expect("nothing panics while holding this");
        people.enter_era(*self.era.borrow());
        people
    }

    /// A neighbour may be the first to show that the disk is old. The sockets that are open by then must end too.
    pub(super) async fn follow_the_disk(self: Arc<Self>) {
        let mut era = self.era.clone();
        while era.changed().await.is_ok() {
            drop(self.people());
        }
    }

    /// For a page that calls other peers on this machine, as the demo's does.
    pub fn calling_peers(self) -> anyhow::Result<Guard> {
        let page_policy = format!("{}; connect-src 'self' {LOOPBACK}", self.page_policy.to_str()?).try_into()?;
        Ok(Guard { page_policy, ..self })
    }

    /// A name that an attacker controls can be made to point here. An address cannot.
    fn check_host(&self, headers: &HeaderMap) -> Result<(), Problem> {
        let authority = text(headers, header::HOST).parse::<Authority>().ok().filter(|it| !it.as_str().contains('@'));
        let host = authority.as_ref().map_or("", Authority::host);
        let is_address = host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
        let mut names = self.allowed_hosts.iter().map(String::as_str).chain(["localhost"]);
        if is_address || names.any(|name| name.eq_ignore_ascii_case(host)) {
            return Ok(());
        }
        Err(Code::BadHost
            .because(format!("this peer is not known as {host:?}; add that to `allowed_hosts` in config.toml")))
    }

    /// Returns the origin if it is an allowed one other than our own.
    fn check_origin(&self, headers: &HeaderMap) -> Result<Option<HeaderValue>, Problem> {
        let Some(origin) = headers.get(header::ORIGIN) else { return Ok(None) };
        if self.allowed_origins.iter().any(|allowed| origin == allowed) {
            return Ok(Some(origin.clone()));
        }
        match text(headers, header::ORIGIN).split_once("://") {
            Some(("http" | "https", authority)) if authority == text(headers, header::HOST) => Ok(None),
            _ => Err(Code::BadOrigin.because(format!(
                "a page at {} may not call this peer as {}; a proxy must pass the Host header as it came, \
                 and any other page must be in `allowed_origins` in config.toml",
                text(headers, header::ORIGIN),
                text(headers, header::HOST),
            ))),
        }
    }

    fn identify(&self, path: &str, headers: &HeaderMap) -> Result<Caller, Problem> {
        let stop_token = self.folder.as_ref().filter(|_| path == "/v1/stop").and_then(Folder::stop_token);
        // A code buys the lasting token, so one that ends with the run must not buy a code.
        let good = [
            Some(&self.token),
            (path != "/v1/sign-in-codes").then_some(&self.run.token),
            (path == "/metrics").then_some(&self.metrics_token),
            stop_token.as_ref(),
        ];
        let authorization = text(headers, header::AUTHORIZATION).split_once(' ');
        let bearer = authorization.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")).map(|(_, token)| token);
        let protocols = text(headers, header::SEC_WEBSOCKET_PROTOCOL).split(',');
        let mut offered = bearer.into_iter().chain(protocols.filter_map(|name| name.trim().strip_prefix("bearer.")));
        let caller = offered.find_map(|token| {
            let is_own = good.iter().flatten().any(|good| token.trim().as_bytes().ct_eq(good.as_bytes()).into());
            let own = is_own.then(|| Caller { role: Role::Operate, person: None, ended: Default::default() });
            own.map(Ok).or_else(|| self.people().identify(token.trim()))
        });
        let advice = "send `Authorization: Bearer TOKEN`, with the token from the peer's api-token file";
        caller.unwrap_or_else(|| Err(Code::Unauthorized.because(advice)))
    }

    async fn pass(&self, mut request: Request, next: Next) -> Result<Response, Problem> {
        let path = request.uri().path();
        if request.method() == Method::OPTIONS {
            let challenge = text(request.headers(), CHALLENGE);
            let ends = request.extensions().get::<Ends>().filter(|_| !challenge.is_empty());
            let proof = ends.map(|ends| [(PROOF, proof(&self.token, *ends, challenge))]);
            return Ok((StatusCode::NO_CONTENT, proof, [(PATH, path)], ()).into_response());
        } else if path == "/v1/sign-in" {
            request =
                request.map(|body| axum::body::Body::new(http_body_util::Limited::new(body, MAX_ANONYMOUS_BYTES)));
        } else if is_api(path) {
            let caller = self.identify(path, request.headers())?;
            request.extensions_mut().insert(caller);
            request.extensions().get::<Permit>().inspect(|permit| permit.vouch());
        }
        Ok(next.run(request).await)
    }
}

pub async fn admit(State(guard): State<Arc<Guard>>, request: Request, next: Next) -> Result<Response, Problem> {
    guard.check_host(request.headers())?;
    let foreign_origin = match guard.check_origin(request.headers()) {
        // The page's files are no secret, and without them it could not say what is wrong.
        Err(_) if request.method() == Method::GET && !is_api(request.uri().path()) => None,
        checked => checked?,
    };
    let mut response = guard.pass(request, next).await.into_response();
    let headers = response.headers_mut();
    headers.insert(RUN, guard.run.name.clone());
    headers.entry(header::CONTENT_SECURITY_POLICY).or_insert_with(|| guard.page_policy.clone());
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    headers.insert(header::REFERRER_POLICY, HeaderValue::from_static("same-origin"));
    headers.entry(header::CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    if let Some(origin) = foreign_origin {
        headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin);
        headers.insert(header::ACCESS_CONTROL_ALLOW_METHODS, HeaderValue::from_static("GET, POST, PUT, DELETE"));
        headers.insert(header::ACCESS_CONTROL_ALLOW_HEADERS, HeaderValue::from_static("authorization, content-type"));
    }
    Ok(response)
}

fn is_api(path: &str) -> bool {
    path.starts_with("/v1") || path == "/metrics"
}

fn text(headers: &HeaderMap, name: HeaderName) -> &str {
    headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}
