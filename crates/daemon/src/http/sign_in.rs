//! Signing the page in. A link is seen by the browser's history, so it carries a code that works once.

use super::{Answer, App, Body};
use axum::http::{HeaderName, HeaderValue};
use axum::{Json, extract::State};
use driftline_node::engine::system_wall;
use driftline_node::{hex, random};
use ring::hmac;
use serde::{Deserialize, Serialize};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};
use subtle::ConstantTimeEq;
use utoipa::ToSchema;

const LIFETIME: Duration = Duration::from_secs(120);
const MAX_CODES: usize = 64;

pub(super) const RUN: HeaderName = HeaderName::from_static("driftline-run");

/// A browser cannot tell the peer from whatever takes its port once it has stopped. So it stores and sends only a token
/// that ends with the run, which it derives from the lasting one and the run's name. Nobody can foresee the next name.
pub(super) struct Run {
    pub name: HeaderValue,
    pub token: String,
    /// Buys `token`. A browser makes it with a key that it can keep and use but not read, and only HMAC has such keys.
    code: String,
}

impl Run {
    pub fn new(lasting_token: &str) -> Run {
        let name = hex(&random::<16>());
        let key = blake3::derive_key("Driftline 2027 token for one run", lasting_token.as_bytes());
        let token = blake3::keyed_hash(&key, name.as_bytes()).to_string();
        let browser_key = blake3::derive_key("Driftline 2027 key for a browser", lasting_token.as_bytes());
        let code = hex(hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &browser_key), name.as_bytes()).as_ref());
        Run { name: name.try_into().expect("hex fits in a header"), token, code }
    }
}

#[derive(Default)]
pub struct Codes(Mutex<Vec<(String, Instant)>>);

impl Codes {
    fn good(&self) -> MutexGuard<'_, Vec<(String, Instant)>> {
        let mut codes = self.0.lock().expect("nothing panics while holding this");
        codes.retain(|(_, issued)| issued.elapsed() < LIFETIME);
        codes
    }
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct SignInCode {
    pub code: String,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Token {
    token: String,
    /// Whose device it now is, if the code was a person's.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    person: Option<String>,
}

#[derive(Deserialize, ToSchema)]
pub(super) struct SignIn {
    /// Of a link, or a person's digits.
    code: String,
    /// What to call a person's device in the list.
    #[schema(nullable = false)]
    device: Option<String>,
}

/// Get a code that signs the page in, once, within two minutes
#[utoipa::path(post, path = "/v1/sign-in-codes", responses((status = OK, body = SignInCode)))]
pub(super) async fn issue_code(State(app): State<App>) -> Json<SignInCode> {
    let (code, mut codes) = (hex(&random::<16>()), app.guard.codes.good());
    codes.insert(0, (code.clone(), Instant::now()));
    codes.truncate(MAX_CODES);
    Json(SignInCode { code })
}

/// Trade a code for the token
#[utoipa::path(post, path = "/v1/sign-in", security(()), request_body = SignIn, responses((status = OK, body = Token)))]
pub(super) async fn sign_in(State(app): State<App>, Body(offered): Body<SignIn>) -> Answer<Token> {
    let run = &app.guard.run;
    if run.code.as_bytes().ct_eq(offered.code.as_bytes()).into() {
        return Ok(Json(Token { token: run.token.clone(), person: None }));
    }
    let mut codes = app.guard.codes.good();
    if codes.extract_if(.., |(code, _)| code.as_bytes().ct_eq(offered.code.as_bytes()).into()).next().is_some() {
        return Ok(Json(Token { token: app.guard.token.clone(), person: None }));
    }
    let (person, token) =
        app.guard.people().pair(&offered.code, offered.device.as_deref(), system_wall().unix_seconds)?;
    Ok(Json(Token { token, person: Some(person.to_string()) }))
}
