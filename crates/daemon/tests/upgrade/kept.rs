//! A kept fleet: its folders, and what the build that made them read there.

use crate::station::{Station, until};
use serde::Deserialize;
use serde_json::Value;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

pub const RIG: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../rigs/upgrade");

pub type Texts = BTreeMap<String, String>;

pub struct Kept {
    pub format: u32,
    pub facts: Facts,
    unpacked: tempfile::TempDir,
}

#[derive(Deserialize)]
pub struct Facts {
    /// Each peer by itself, out of contact.
    pub peers: BTreeMap<String, Seen>,
    /// Once they had all met.
    pub together: Texts,
    pub ticket: Option<String>,
}

#[derive(Deserialize)]
pub struct Seen {
    pub texts: Texts,
    /// By what follows `/v1/`.
    #[serde(flatten)]
    pub answers: BTreeMap<String, Value>,
}

impl Kept {
    /// That fleet in every format, oldest first.
    pub fn all(fleet: &str) -> Vec<Kept> {
        let formats = fs::read_dir(format!("{RIG}/kept")).unwrap();
        let mut all = Vec::from_iter(formats.map(|format| Kept::unpack(&format.unwrap().path(), fleet)));
        all.sort_by_key(|kept| kept.format);
        assert_eq!(all[0].format, 7, "those of the first release stay");
        all
    }

    pub fn one(format: u32, fleet: &str) -> Kept {
        Kept::unpack(format!("{RIG}/kept/{format}").as_ref(), fleet)
    }

    fn unpack(folder: &Path, fleet: &str) -> Kept {
        let (archive, unpacked) = (folder.join(format!("{fleet}.tar.gz")), tempfile::tempdir().unwrap());
        run(Command::new("tar").arg("-xzof").arg(archive).arg("-C").arg(unpacked.path()));
        let facts = serde_json::from_slice(&fs::read(folder.join(format!("{fleet}.json"))).unwrap()).unwrap();
        Kept { format: folder.file_name().unwrap().to_str().unwrap().parse().unwrap(), facts, unpacked }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.unpacked.path().join(name)
    }

    /// Not yet started, at an address of its own, and with no way to the others.
    pub fn station(&self, name: &str) -> Station {
        let mut station = Station::new(name);
        self.put_back(&mut station);
        station
    }

    /// Makes a stopped station's folder the kept one again.
    pub fn put_back(&self, station: &mut Station) {
        let _unless_there_is_none = fs::remove_dir_all(station.folder.path());
        let _unless_there_is_none = fs::remove_file(station.path("stderr"));
        run(Command::new("cp").arg("-R").arg(self.path(&station.settings.name)).arg(station.folder.path()));
        let (listen, http) = (station.settings.listen, station.settings.http);
        let addresses = self.facts.peers.keys().map(|name| (name.clone(), format!("{}:17703", listen.ip()))).collect();
        station.settings = driftline_node::Settings { listen, http, addresses, ..station.folder.settings().unwrap() };
        station.folder.save_settings(&station.settings).unwrap();
        run(Command::new("node").arg(format!("{RIG}/original.mjs")).arg(station.folder.path()));
    }

    /// Not yet started, and each with the others' addresses.
    pub fn stations(&self) -> BTreeMap<&str, Station> {
        let mut all = BTreeMap::from_iter(self.facts.peers.keys().map(|name| (&**name, self.station(name))));
        let addresses =
            BTreeMap::from_iter(all.iter().map(|(&name, it)| (name.into(), it.settings.listen.to_string())));
        for station in all.values_mut() {
            station.settings.addresses = addresses.clone();
            station.folder.save_settings(&station.settings).unwrap();
        }
        all
    }

    /// Panics unless a running peer, which has met nobody, has all that the older build found there, and no more.
    pub async fn assert_whole(&self, station: &Station) {
        let (name, seen) = (&station.settings.name, &self.facts.peers[&station.settings.name]);
        assert_eq!(until("it reads", async || texts(station).await).await, seen.texts, "{name}");
        for (request, then) in &seen.answers {
            let now: Value = station.client().get(&format!("/v1/{request}")).await.unwrap();
            let then = if self.format == 7 { &without_stored_places(then) } else { then };
            assert!(says_the_same(then, &now), "{name}'s {request} in format {}:\n{then}\nnow:\n{now}", self.format);
        }
    }
}

pub async fn texts(station: &Station) -> Option<Texts> {
    let (client, mut texts) = (station.client(), Texts::new());
    for doc in client.get::<Vec<Value>>("/v1/docs").await.ok()? {
        let name = doc["name"].as_str()?;
        let read: Value = client.get(&driftline::client::document_path(name)).await.ok()?;
        texts.insert(name.into(), read["text"].as_str()?.into());
    }
    Some(texts)
}

pub fn format_of(station: &Station) -> u32 {
    let line = fs::read_to_string(station.folder.data().join("format")).unwrap();
    line.split(' ').next().unwrap().parse().unwrap()
}

/// For text that is not in the document, format 7 stored a position, which went stale. The conversion cannot tell which ids
/// were there, and so drops it.
fn without_stored_places(answer: &Value) -> Value {
    let mut answer = answer.clone();
    for report in answer.as_array_mut().into_iter().flatten().filter(|it| it["outcome"] == "refused") {
        if report["stretches"].as_array().is_some_and(Vec::is_empty) {
            (report["position"], report["after"]) = (Value::Null, Value::Null);
        }
    }
    answer
}

/// An answer may have gained fields since.
pub fn says_the_same(then: &Value, now: &Value) -> bool {
    match (then, now) {
        (Value::Object(then), _) => then.iter().all(|(key, it)| now.get(key).is_some_and(|now| says_the_same(it, now))),
        (Value::Array(then), Value::Array(now)) => {
            then.len() == now.len() && then.iter().zip(now).all(|(then, now)| says_the_same(then, now))
        }
        _ => then == now,
    }
}

pub fn run(command: &mut Command) {
    assert!(command.status().unwrap().success(), "{command:?}");
}
