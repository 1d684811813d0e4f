//! Someone at the page: follows documents over one WebSocket, and knows them only from what it says.

use super::BACK_OFF;
use super::author::{Author, request};
use crate::fleet::{Peer, api::PATIENCE};
use crate::layout::{DOCS, LIVE_DOCS};
use crate::record::{self, Event, Moment, Patch, Text};
use anyhow::{Context, Result, bail};
use rand::Rng;
use serde_json::{Value, from_value, json};
use std::io::ErrorKind;
use std::net::TcpStream;
use std::thread::sleep;
use std::time::Duration;
use tungstenite::{ClientRequestBuilder, Message, WebSocket};

struct Session<'s, 'a> {
    author: &'s mut Author<'a>,
    peer: &'s Peer,
    socket: WebSocket<TcpStream>,
    opened: Moment,
    /// Each document's text and version.
    copies: [Option<(Vec<char>, String)>; LIVE_DOCS.end],
    is_waiting: bool,
}

pub fn work(mut author: Author, peer: &Peer) {
    while !author.is_done() {
        let disk = peer.disk.read().unwrap();
        author.meet_disk(*disk);
        if let Err(why) = Session::open(&mut author, peer).and_then(Session::type_on) {
            author.hear(Err(why.to_string()));
        }
        drop(disk);
        sleep(BACK_OFF);
    }
}

impl<'s, 'a> Session<'s, 'a> {
    fn open(author: &'s mut Author<'a>, peer: &'s Peer) -> Result<Self> {
        let stream = TcpStream::connect(peer.api.address)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(PATIENCE))?;
        let request = ClientRequestBuilder::new(format!("ws://{}/v1/live", peer.api.address).parse()?);
        let request = request.with_header("Authorization", peer.api.authorization());
        let (socket, _) = tungstenite::client(request, stream).ok().context("no handshake")?;
        let opened = author.record.now();
        let mut session = Session { author, peer, socket, opened, copies: Default::default(), is_waiting: false };
        for doc in LIVE_DOCS {
            let open = session.author.rng.random_bool(0.6);
            session.send(&json!({"type": "watch", "doc": DOCS[doc].0, "open": open}))?;
        }
        Ok(session)
    }

    fn send(&mut self, message: &Value) -> Result<()> {
        Ok(self.socket.send(Message::text(message.to_string()))?)
    }

    fn type_on(mut self) -> Result<()> {
        while !self.author.is_done() {
            if self.author.pending().is_none() && self.author.time_to_next().is_zero() {
                let doc = self.author.choose_doc(LIVE_DOCS.end);
                if let Some((text, version)) = &self.copies[doc] {
                    self.author.compose(doc, text, version);
                }
            }
            if let Some(edit) = self.author.pending().filter(|_| !self.is_waiting) {
                let (kind, mut message) = request(edit);
                (message["type"], message["doc"]) = (kind.into(), DOCS[edit.doc].0.into());
                self.is_waiting = true;
                self.send(&message)?;
            }
            let quiet = if self.is_waiting { BACK_OFF } else { self.author.time_to_next() };
            self.socket.get_ref().set_read_timeout(Some(quiet.max(Duration::from_millis(2))))?;
            match self.socket.read() {
                Ok(Message::Text(message)) => self.take(serde_json::from_str(&message)?)?,
                Ok(_) => {}
                Err(tungstenite::Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => {}
                Err(error) => bail!(error),
            }
        }
        Ok(())
    }

    fn take(&mut self, mut message: Value) -> Result<()> {
        let (peer, record) = (self.peer.number, self.author.record);
        let doc = LIVE_DOCS.into_iter().find(|&doc| message["doc"] == DOCS[doc].0);
        match (message["type"].as_str().unwrap_or_default(), doc) {
            ("text", Some(doc)) => {
                let got: Text = from_value(message)?;
                self.copies[doc] = Some((got.text.chars().collect(), got.version.clone()));
                record.note(Event::Read { peer, doc, asked: self.opened, is_live: true, got });
            }
            ("change", Some(doc)) => {
                let patches: Vec<Patch> = from_value(message["patches"].take())?;
                let (text, version) = self.copies[doc].as_mut().context("a change before the text")?;
                *version = from_value(message["version"].take())?;
                let fits = record::apply(text, &patches);
                let id = from_value(message["id"].take())?;
                record.note(Event::Changed { peer, doc, version: version.clone(), patches, id });
                anyhow::ensure!(fits, "a change that does not fit");
            }
            ("saved", _) => {
                self.is_waiting = false;
                self.author.hear(Ok(message));
            }
            ("error", _) => {
                let code = message["code"].as_str().unwrap_or_default();
                if message["id"].is_null() {
                    bail!("{code}");
                }
                self.is_waiting = false;
                self.author.hear(Err(code.into()));
                if self.author.pending().is_some() {
                    sleep(BACK_OFF);
                }
            }
            _ => {}
        }
        Ok(())
    }
}
