//! Beside all other faults, camps add and drop folders, and documents move between those.

use super::Nemesis;
use crate::fleet::{Fleet, Peer};
use crate::layout::{CAMPS, DOCS, without_folder};
use crate::record::DocNo;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};
use std::convert::Infallible;
use std::sync::mpsc::{Receiver, TryRecvError};

/// The last has only what is moved into it.
const FOLDERS: [&str; 3] = ["/", "plans", "deck"];

/// Goes on until the channel is closed. Then every camp chooses all folders, so that its texts are in the last look.
pub fn shuffle(mut nemesis: Nemesis, until: Receiver<Infallible>) {
    let fleet = nemesis.fleet;
    while until.try_recv() == Err(TryRecvError::Empty) {
        nemesis.linger(0.0..60.0);
        if nemesis.rng.random() {
            let (peer, doc) = (nemesis.anyone(), nemesis.rng.random_range(0..DOCS.len()));
            let folder = FOLDERS.choose(&mut nemesis.rng).expect("there are folders");
            if rename(fleet, peer, doc, format!("{folder}/{}", without_folder(DOCS[doc].0)).trim_start_matches('/')) {
                nemesis.count("folders/document-moved", &[peer.number]);
            }
        } else {
            let some = FOLDERS.into_iter().filter(|_| nemesis.rng.random()).map(String::from).collect();
            let (camp, folders) = (nemesis.choose(&CAMPS), nemesis.rng.random_bool(0.9).then_some(some));
            choose(&nemesis, camp, folders);
        }
    }
    CAMPS.into_iter().for_each(|camp| choose(&nemesis, &fleet.peers[camp], None));
}

fn choose(nemesis: &Nemesis, camp: &Peer, folders: Option<Vec<String>>) {
    let (record, mut answer) = (&nemesis.fleet.record, Value::Null);
    let (_choosing, asked) = (nemesis.fleet.choosing.lock(), record.now());
    nemesis.demand("H1/held-as-chosen", &format!("{} takes no choice of folders", camp.name()), || {
        answer = camp.api.put("/v1/folders", &json!({"chosen": folders})).unwrap_or_default();
        !answer.is_null() || !camp.is_set_up()
    });
    camp.note_since(asked, "choice", json!({"chosen": folders}));
    // Every camp began with all folders.
    let had_left = answer["folders"].as_array().into_iter().flatten().any(|folder| folder["state"] == "arriving");
    nemesis.count(if had_left { "folders/added-after-a-drop" } else { "folders/chosen" }, &[camp.number]);
}

fn rename(fleet: &Fleet, peer: &Peer, doc: DocNo, to: &str) -> bool {
    let request = json!({"id": format!("move at {}", fleet.record.now()), "to": to});
    peer.note("aside", json!({"id": request["id"], "request": request}));
    peer.api.post(&(peer.doc_path(doc) + "/rename"), &request).is_ok()
}

/// The folders that it holds, and so is owed the edits of. None if it does not answer.
pub fn held_by(peer: &Peer) -> Option<Vec<&'static str>> {
    let answer: Value = if peer.is_a_camp() { peer.api.get("/v1/folders").ok()? } else { return Some(FOLDERS.into()) };
    let is_chosen = |name: &&str| answer["chosen"].as_array().is_none_or(|all| all.iter().any(|it| it == name));
    let arriving = Vec::from_iter(answer["folders"].as_array()?.iter().filter(|it| it["state"] == "arriving"));
    Some(FOLDERS.into_iter().filter(is_chosen).filter(|name| arriving.iter().all(|it| it["name"] != *name)).collect())
}

/// Once the members agree, gives each document its first name again. Says which member does not list them all so yet.
pub fn put_back(fleet: &Fleet) -> Option<String> {
    let mut members = fleet.members().into_iter().map(|peer| &fleet.peers[peer]).filter(|peer| peer.has_folders);
    members.find_map(|peer| {
        let list: Vec<Value> = peer.api.get("/v1/docs").unwrap_or_default();
        let astray = Vec::from_iter((0..DOCS.len()).filter(|&doc| list.iter().all(|it| it["name"] != DOCS[doc].0)));
        astray.iter().for_each(|&doc| _ = rename(fleet, peer, doc, DOCS[doc].0));
        (!astray.is_empty()).then(|| format!("{} has chosen all folders, and lists {list:?}", peer.name()))
    })
}
