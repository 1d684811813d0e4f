//! A script: reads a document over HTTP, thinks, and edits the version that it read.

use super::BACK_OFF;
use super::author::{Author, request};
use crate::fleet::Peer;
use crate::layout::DOCS;
use crate::padding::unpad;
use crate::record::{DocNo, Record, Text};
use serde_json::json;
use std::thread::sleep;

pub fn work(mut author: Author, peer: &Peer, choose_doc: fn(&mut Author) -> DocNo) {
    while !author.is_done() {
        let disk = peer.disk.read().unwrap();
        author.meet_disk(*disk);
        if author.pending().is_none() {
            let doc = choose_doc(&mut author);
            if let Some(got) = read(peer, doc, author.record) {
                // Others' edits arrive meanwhile, and the peer must carry this one over them.
                sleep(author.time_to_next());
                author.compose(doc, &got.text.chars().collect::<Vec<_>>(), &got.version);
            }
        }
        let mut is_answered = false;
        if let Some(edit) = author.pending() {
            let (kind, body) = request(edit);
            let path = peer.doc_path(edit.doc) + if kind == "edit" { "/edits" } else { "/append" };
            author.hear(peer.api.post(&path, &body));
            is_answered = author.pending().is_none();
        }
        drop(disk);
        if !is_answered {
            sleep(BACK_OFF);
        }
    }
}

pub fn read(peer: &Peer, doc: DocNo, record: &Record) -> Option<Text> {
    let asked = record.now();
    let mut got: Text = peer.api.get(&peer.doc_path(doc)).ok()?;
    got.text = unpad(doc, &got.text);
    peer.note_since(asked, "read", json!({"doc": DOCS[doc].0, "body": got}));
    Some(got)
}
