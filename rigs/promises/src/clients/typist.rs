//! Someone at the page: follows documents over one WebSocket, and knows them only from what it says.

use super::BACK_OFF;
use super::author::{Author, request};
use crate::fleet::Peer;
use crate::layout::{DOCS, HEAVY_DOC, LIVE_DOCS};
use crate::record::{self, DocNo, Moment, Patch, Text};
use anyhow::{Context, Result, bail};
use rand::Rng;
use serde_json::{Value, from_value, json};
use std::io::ErrorKind;
use std::net::TcpStream;
use std::thread::sleep;
use std::time::Duration;
use tungstenite::{Message, WebSocket};

struct Session<'s, 'a> {
    author: &'s mut Author<'a>,
    peer: &'s Peer,
    socket: WebSocket<TcpStream>,
    opened: Moment,
    /// Each document's text and version.
    copies: [Option<(Vec<char>, String)>; LIVE_DOCS.end],
    /// Those that the peer did not hold when it was last asked.
    not_held: Vec<DocNo>,
    is_waiting: bool,
    /// The pending edit's id, if it is new, and whether its change has come.
    new_edit: Option<(String, bool)>,
    /// For each document, the edit that its `state` speaks of.
    last_saved: [Option<String>; LIVE_DOCS.end],
    /// By tag, each edit's id and when it was asked for.
    awaited: Vec<(String, Moment)>,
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
        let socket = peer.api.socket("/v1/live")?;
        let opened = author.record.now();
        let (copies, not_held, is_waiting, new_edit, last_saved, awaited) = Default::default();
        let mut session =
            Session { author, peer, socket, opened, copies, not_held, is_waiting, new_edit, last_saved, awaited };
        for doc in LIVE_DOCS {
            let open = session.author.rng.random_bool(0.6);
            session.send(&json!({"type": "watch", "doc": peer.doc(doc), "open": open, "even_if_old": true}))?;
        }
        // An open document catches up by other ways. Its changes are too large to follow, so only scripts read it.
        if session.author.clients.is_heavy && session.author.rng.random() {
            session.send(&json!({"type": "watch", "doc": peer.doc(HEAVY_DOC), "even_if_old": true}))?;
        }
        Ok(session)
    }

    fn send(&mut self, message: &Value) -> Result<()> {
        Ok(self.socket.send(Message::text(message.to_string()))?)
    }

    /// Asks to be told when the newest saved edit shows here.
    fn await_newest(&mut self) -> Result<()> {
        let now = self.author.record.now();
        let Some((edit, ids)) = self.author.record.last_saved(0..now, |_| true) else { return Ok(()) };
        let tag = self.awaited.len();
        self.awaited.push((edit.id, now));
        self.send(&json!({"type": "await", "doc": self.peer.doc(edit.doc), "ids": ids, "tag": tag}))
    }

    fn note_shown(&self, id: String, asked: Moment, reach: &str) {
        self.peer.note_since(asked, "reach", json!({"id": id, "body": {"shown": true, "reach": reach}}));
    }

    fn type_on(mut self) -> Result<()> {
        while !self.author.is_done() {
            if self.author.pending().is_none() && self.author.time_to_next().is_zero() {
                let doc = self.author.choose_doc(LIVE_DOCS.end);
                if let Some((text, version)) = &self.copies[doc] {
                    let is_new = self.author.compose(doc, text, version);
                    self.new_edit = self.author.pending().filter(|_| is_new).map(|edit| (edit.id.clone(), false));
                    if is_new && self.author.rng.random_ratio(1, 8) {
                        self.await_newest()?;
                    }
                } else if let Some(doc) = self.not_held.pop() {
                    sleep(BACK_OFF);
                    self.send(&json!({"type": "watch", "doc": self.peer.doc(doc), "even_if_old": true}))?;
                }
            }
            if let Some(edit) = self.author.pending().filter(|_| !self.is_waiting) {
                let (kind, mut message) = request(edit);
                (message["type"], message["doc"]) = (kind.into(), self.peer.doc(edit.doc).into());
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
        let (peer, record) = (self.peer, self.author.record);
        let doc = LIVE_DOCS.into_iter().find(|&doc| message["doc"] == self.peer.doc(doc));
        match (message["type"].as_str().unwrap_or_default(), doc) {
            ("text", Some(doc)) => {
                peer.note_since(self.opened, "socket", json!({"doc": DOCS[doc].0, "body": message}));
                let got: Text = from_value(message)?;
                self.copies[doc] = Some((got.text.chars().collect(), got.version));
            }
            ("change", Some(doc)) => {
                peer.note("socket", json!({"doc": DOCS[doc].0, "body": message}));
                let patches: Vec<Patch> = from_value(message["patches"].take())?;
                let (text, version) = self.copies[doc].as_mut().context("a change before the text")?;
                *version = from_value(message["version"].take())?;
                let fits = record::apply(text, &patches);
                let id: Option<String> = from_value(message["id"].take())?;
                if let Some((new, has_changed)) = &mut self.new_edit {
                    *has_changed |= id.as_ref() == Some(new);
                }
                anyhow::ensure!(fits, "a change that does not fit");
            }
            ("saved", Some(doc)) => {
                let new_edit =
                    self.new_edit.take().filter(|_| !message["ids"].as_str().is_some_and(|ids| ids.ends_with(":0")));
                if let Some((id, false)) = &new_edit {
                    record.broke("A5/socket-in-order", format!("@{}: {id} was saved before its change", record.now()));
                }
                (self.last_saved[doc], self.is_waiting) = (new_edit.map(|(id, _)| id), false);
                self.author.hear(Ok(message));
            }
            ("state", Some(doc)) => {
                let reach = message["reach"].as_str().filter(|&reach| reach != "this-peer");
                if let Some((id, reach)) = self.last_saved[doc].clone().zip(reach) {
                    self.note_shown(id, self.opened, reach);
                }
            }
            ("shown", _) => {
                let (id, asked) = self.awaited[from_value::<usize>(message["tag"].take())?].clone();
                self.note_shown(id, asked, "this-peer");
            }
            ("error", _) if message["id"].is_null() && message["code"] == "not-held" && self.peer.is_a_camp() => {
                self.not_held.splice(..0, doc);
            }
            ("error", _) => {
                let code = message["code"].as_str().unwrap_or_default();
                if message["id"].is_null() {
                    bail!("{code}");
                }
                (self.new_edit, self.is_waiting) = (None, false);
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
