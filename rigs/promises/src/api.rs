//! A peer's HTTP API, as any script would use it.

use anyhow::Context;
use serde::de::DeserializeOwned;
use serde_json::Value;
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::time::Duration;
use tungstenite::{ClientRequestBuilder, WebSocket};

const PATIENCE: Duration = Duration::from_secs(8);

/// The `code` of a problem document, or what went wrong with the connection.
pub type Failure = String;

pub struct Api {
    pub address: SocketAddr,
    token_file: PathBuf,
    agent: ureq::Agent,
}

impl Api {
    pub fn new(address: SocketAddr, token_file: PathBuf) -> Api {
        Api::with_patience(address, token_file, PATIENCE)
    }

    pub fn with_patience(address: SocketAddr, token_file: PathBuf, patience: Duration) -> Api {
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        Api { address, token_file, agent: config.timeout_global(Some(patience)).build().into() }
    }

    pub fn authorization(&self) -> String {
        format!("Bearer {}", std::fs::read_to_string(&self.token_file).unwrap_or_default().trim())
    }

    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Failure> {
        self.get_with(("Authorization", &self.authorization()), path)
    }

    /// It has the token too, unless that is the header.
    pub fn get_with<T: DeserializeOwned>(&self, (name, value): (&str, &str), path: &str) -> Result<T, Failure> {
        let mut request = self.agent.get(self.url(path)).header(name, value);
        if name != "Authorization" {
            request = request.header("Authorization", self.authorization());
        }
        decode(request.call())
    }

    pub fn post(&self, path: &str, body: &Value) -> Result<Value, Failure> {
        self.send(self.agent.post(self.url(path)), body)
    }

    pub fn put(&self, path: &str, body: &Value) -> Result<Value, Failure> {
        self.send(self.agent.put(self.url(path)), body)
    }

    pub fn metrics(&self) -> Option<String> {
        let request = self.agent.get(self.url("/metrics")).header("Authorization", self.authorization());
        request.call().ok()?.body_mut().read_to_string().ok()
    }

    pub fn connect(&self) -> std::io::Result<TcpStream> {
        let stream = TcpStream::connect(self.address)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(PATIENCE))?;
        Ok(stream)
    }

    pub fn socket(&self, path: &str) -> anyhow::Result<WebSocket<TcpStream>> {
        let request = ClientRequestBuilder::new(format!("ws://{}{path}", self.address).parse()?);
        let request = request.with_header("Authorization", self.authorization());
        Ok(tungstenite::client(request, self.connect()?).ok().context("no handshake")?.0)
    }

    fn send(&self, request: ureq::RequestBuilder<ureq::typestate::WithBody>, body: &Value) -> Result<Value, Failure> {
        let request = request.header("Authorization", self.authorization()).content_type("application/json");
        decode(request.send(body.to_string()))
    }

    fn url(&self, path: &str) -> String {
        format!("http://{}{path}", self.address)
    }
}

fn decode<T: DeserializeOwned>(reply: Result<ureq::http::Response<ureq::Body>, ureq::Error>) -> Result<T, Failure> {
    let mut reply = reply.map_err(|error| error.to_string())?;
    let body = reply.body_mut().with_config().read_to_vec().map_err(|error| error.to_string())?;
    if reply.status().is_success() {
        return serde_json::from_slice(&body).map_err(|error| format!("not as documented: {error}"));
    }
    let problem: Value = serde_json::from_slice(&body).unwrap_or_default();
    Err(problem["code"].as_str().unwrap_or("no problem document").into())
}
