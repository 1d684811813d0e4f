//! The record of a run: all that clients sent and got back, and all that was done to the fleet, in one order.
//! `rigs/judge/record.py` has the format.

use crate::layout::{DOCS, name};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::HashMap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::{Mutex, OnceLock};
use std::time::Instant;

/// An index into the record, which is also its line in the file, from 0.
pub type Moment = usize;
pub type PeerNo = usize;
pub type DocNo = usize;
pub type Patch = (usize, usize, String);

/// What a user means by an edit. No character is typed twice in a run, so a character is its own identity.
#[derive(Clone, Debug)]
pub struct Edit {
    pub id: String,
    pub peer: PeerNo,
    pub doc: DocNo,
    /// None for an append.
    pub base: Option<String>,
    pub patches: Vec<Patch>,
    pub inserts: Vec<Insert>,
    pub deletes: String,
    /// Its last patch is out of range on purpose.
    pub is_invalid: bool,
}

/// New text, and what its author saw on either side.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Insert {
    pub left: String,
    pub text: String,
    pub right: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Text {
    pub text: String,
    pub version: String,
    pub confirmed: bool,
    pub markers: usize,
    #[serde(default)]
    pub fresh: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub state: String,
    pub confirmed: bool,
    pub epoch: u64,
    pub checkpoint: u64,
    pub held: u64,
    pub stable: u64,
    pub stranded: usize,
    pub reports: usize,
    pub problem: Option<String>,
    #[serde(default)]
    pub refused: bool,
    #[serde(default)]
    pub damaged: Vec<String>,
    #[serde(default)]
    pub losses: usize,
    #[serde(default)]
    pub reorderings: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Epoch {
    pub epoch: u64,
    pub event: String,
    pub names: Vec<String>,
    pub by: Option<String>,
    pub reason: Option<String>,
}

impl Epoch {
    pub fn is_by_policy(&self) -> bool {
        self.event == "removed" && self.by.is_none()
    }
}

/// The ways in which an operator takes a peer out of the fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Remove,
    Retire,
    Revoke,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Authors {
    pub version: String,
    pub runs: Vec<(String, usize)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub id: Option<String>,
    pub doc: String,
    pub outcome: String,
    #[serde(default)]
    pub provisional: bool,
    /// Whose edit it was, if not that peer's own.
    #[serde(default)]
    pub author: Option<String>,
    pub text: String,
    pub position: Option<usize>,
    pub stretches: Vec<(usize, usize)>,
    #[serde(default)]
    pub moved: Value,
}

struct Entry {
    /// Since the first. No two have the same.
    micros: u64,
    line: String,
    news: Option<News>,
}

/// What clients look up in the record.
enum News {
    Sent(Edit),
    Saved { id: String, ids: String },
}

#[derive(Default)]
pub struct Record {
    entries: Mutex<Vec<Entry>>,
    began: OnceLock<Instant>,
}

impl Record {
    pub fn note(&self, kind: &str, fields: Value) {
        self.add(kind, fields, None);
    }

    fn add(&self, kind: &str, mut fields: Value, news: Option<News>) {
        fields["kind"] = kind.into();
        let (line, mut entries) = (fields.to_string(), self.entries.lock().unwrap());
        let now = self.began.get_or_init(Instant::now).elapsed().as_micros() as u64;
        let micros = now.max(entries.last().map_or(0, |last| last.micros) + 1);
        entries.push(Entry { micros, line, news });
    }

    pub fn sent(&self, edit: &Edit) {
        let fields = json!({
            "id": edit.id, "peer": name(edit.peer), "doc": DOCS[edit.doc].0, "valid": !edit.is_invalid,
            "request": {"base": edit.base, "patches": edit.patches}, "inserts": edit.inserts,
            "ins": String::from_iter(edit.inserts.iter().map(|it| it.text.as_str())), "dels": edit.deletes,
        });
        self.add("edit", fields, Some(News::Sent(edit.clone())));
    }

    pub fn saved(&self, id: String, ids: String) {
        self.add("reply", json!({"id": id, "status": 200, "body": {"ids": ids}}), Some(News::Saved { id, ids }));
    }

    /// A breach that needs no judging, such as a peer that exits by itself. `what` is a promise's id, `/` and a tag.
    pub fn broke(&self, what: &str, evidence: String) {
        let (promise, tag) = what.split_once('/').expect("it has both");
        self.note("claim", json!({"promise": promise, "what": tag, "got": evidence, "expected": null}));
    }

    /// The last edit that was sent and saved in that time, of those that are wanted, and its ids.
    pub fn last_saved(&self, during: Range<Moment>, is_wanted: impl Fn(&Edit) -> bool) -> Option<(Edit, String)> {
        let entries = self.entries.lock().unwrap();
        let mut saved = HashMap::new();
        entries[during].iter().rev().find_map(|entry| match entry.news.as_ref()? {
            News::Saved { id, ids } if !ids.ends_with(":0") => saved.insert(id, ids).and(None),
            News::Sent(edit) if is_wanted(edit) => saved.get(&edit.id).map(|ids| (edit.clone(), ids.to_string())),
            _ => None,
        })
    }

    pub fn sent_before(&self, moment: Moment) -> Option<Edit> {
        self.entries.lock().unwrap()[..moment].iter().rev().find_map(|entry| match entry.news.as_ref()? {
            News::Sent(edit) => Some(edit.clone()),
            News::Saved { .. } => None,
        })
    }

    pub fn now(&self) -> Moment {
        self.entries.lock().unwrap().len()
    }

    /// That moment in seconds: after every earlier event, and before every later one.
    pub fn t0(&self, moment: Moment) -> f64 {
        (self.entries.lock().unwrap()[..moment].last().map_or(0, |last| last.micros) as f64 + 0.5) / 1e6
    }

    pub fn write(&self, path: &Path) -> anyhow::Result<()> {
        let mut file = BufWriter::new(File::create(path)?);
        for Entry { micros, line, .. } in self.entries.lock().unwrap().iter() {
            writeln!(file, r#"{{"t":{},{}"#, *micros as f64 / 1e6, &line[1..])?;
        }
        Ok(file.flush()?)
    }
}

/// Returns false, perhaps midway, if a patch is out of range.
pub fn apply(text: &mut Vec<char>, patches: &[Patch]) -> bool {
    patches.iter().all(|(position, deleted, inserted)| {
        let fits = position + deleted <= text.len();
        if fits {
            text.splice(*position..position + deleted, inserted.chars());
        }
        fits
    })
}
