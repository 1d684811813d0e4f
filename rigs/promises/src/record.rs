//! The record of a run: all that clients sent and got back, and all that was done to the fleet, in one order.
//!
//! A request is written down before it is sent, and a reply after it came. So whatever the record has before a
//! request had really happened by then.

use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;
use std::time::{SystemTime, UNIX_EPOCH};

/// An index into the record, which is also its line in the file, from 0.
pub type Moment = usize;
pub type PeerNo = usize;
pub type DocNo = usize;
pub type Patch = (usize, usize, String);

/// What a user means by an edit. No character is typed twice in a run, so a character is its own identity.
#[derive(Clone, Debug, Serialize, Deserialize)]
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Exit {
    Remove,
    Retire,
    Revoke,
}

impl Exit {
    pub fn path(self) -> &'static str {
        match self {
            Exit::Remove => "/v1/fleet/remove",
            Exit::Retire => "/v1/fleet/retire",
            Exit::Revoke => "/v1/fleet/revoke",
        }
    }

    pub fn of(epoch: &Epoch) -> Option<Exit> {
        match epoch.event.as_str() {
            "removed" => Some(Exit::Remove),
            "retired" => Some(Exit::Retire),
            "revoked" => Some(Exit::Revoke),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reach {
    pub shown: bool,
    pub reach: String,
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
    pub moved: Option<Move>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Move {
    pub by: Option<String>,
}

/// A notice that these passages stood in one order, and then in another. A guess has none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reordering {
    pub before: Vec<String>,
    pub after: Vec<String>,
}

/// A document in the answer to a search.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Found {
    pub name: String,
    #[serde(default)]
    pub named: bool,
    pub matches: usize,
    pub hits: Vec<Hit>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hit {
    pub position: usize,
    pub before: String,
    pub text: String,
    pub after: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "is", rename_all = "kebab-case")]
pub enum Event {
    Sent(Edit),
    Saved {
        id: String,
        ids: String,
    },
    /// The peer said that the edit has not taken effect, and it is not sent again.
    Rejected {
        id: String,
        code: String,
    },
    /// The reply left open whether it was saved.
    Unanswered {
        id: String,
        why: String,
    },
    /// A whole text. If it came over the peer's socket, changes follow it.
    Read {
        peer: PeerNo,
        doc: DocNo,
        asked: Moment,
        is_live: bool,
        got: Text,
    },
    Changed {
        peer: PeerNo,
        doc: DocNo,
        version: String,
        patches: Vec<Patch>,
        id: Option<String>,
    },
    /// `damaged` is what the status listed just before or after.
    Searched {
        peer: PeerNo,
        query: String,
        asked: Moment,
        found: Vec<Found>,
        damaged: Vec<String>,
        /// What a peer that holds only some folders left out of its list, just before or after.
        #[serde(default)]
        unlisted: Vec<DocNo>,
    },
    Reached {
        peer: PeerNo,
        id: String,
        asked: Moment,
        got: Reach,
    },
    Authors {
        peer: PeerNo,
        doc: DocNo,
        got: Authors,
    },
    Status {
        peer: PeerNo,
        got: Status,
    },
    History {
        peer: PeerNo,
        epochs: Vec<Epoch>,
    },
    Reports {
        peer: PeerNo,
        reports: Vec<Report>,
    },
    Reorderings {
        peer: PeerNo,
        notices: Vec<Reordering>,
    },
    /// Each request has a reason of its own.
    RemovalAsked {
        by: PeerNo,
        peers: Vec<PeerNo>,
        reason: String,
        exit: Exit,
    },
    RemovalAgreed {
        reason: String,
    },
    /// From now on, the policy may remove these.
    LeftToPolicy {
        peers: Vec<PeerNo>,
    },
    /// It was `asked` to hold these folders, or all, and has now agreed.
    Chose {
        peer: PeerNo,
        asked: Moment,
        folders: Option<Vec<String>>,
    },

    Fault {
        name: String,
        peers: Vec<PeerNo>,
    },
    Started {
        peer: PeerNo,
    },
    /// Its disk now has only what it had at that moment.
    DiskLost {
        peer: PeerNo,
        back_to: Moment,
    },
    /// `hit` has the characters that stood in the damaged bytes, or in a commit that reached into them.
    DiskDamaged {
        peer: PeerNo,
        #[serde(default)]
        hit: String,
        /// There was just one harm, which must lose nothing.
        #[serde(default)]
        is_single: bool,
    },
    /// Its status has a report of a loss.
    OwnedUp {
        peer: PeerNo,
    },
    /// From `since` until now, no packet passed between these peers and the rest.
    WereApart {
        peers: Vec<PeerNo>,
        since: Moment,
    },
    /// They were removed or restored, and the fleet lacks what they saved from `since` until now.
    AreOwedReports {
        peers: Vec<PeerNo>,
        since: Moment,
    },
    /// From `since` until now, it was the only voter by a copied ledger, and nothing had released it.
    WasLoneCopy {
        peer: PeerNo,
        since: Moment,
    },
    /// It is cut off from now until the others have been judged, and nobody removes it.
    StaysAway {
        peer: PeerNo,
    },
    /// All other faults are healed. From `since` until now the others were at rest, and were looked at.
    RestedWithout {
        peer: PeerNo,
        since: Moment,
    },
    /// All faults are healed, and the fleet has come to rest. What follows is the last look.
    Settled,
    /// A breach that needs no judging, such as a peer that exits by itself.
    Broke {
        promise: String,
        evidence: String,
    },
}

#[derive(Serialize, Deserialize)]
pub struct Entry {
    /// Unix time, to find the place in the peers' logs.
    pub millis: u64,
    pub event: Event,
}

#[derive(Default)]
pub struct Record(Mutex<Vec<Entry>>);

impl Record {
    pub fn note(&self, event: Event) {
        let millis = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        self.0.lock().unwrap().push(Entry { millis, event });
    }

    pub fn broke(&self, promise: &str, evidence: String) {
        self.note(Event::Broke { promise: promise.into(), evidence });
    }

    /// The last edit that was sent and saved in that time, by that peer or any, and its ids.
    pub fn last_saved(&self, peer: Option<PeerNo>, during: Range<Moment>) -> Option<(Edit, String)> {
        let entries = self.0.lock().unwrap();
        let mut saved = HashMap::new();
        entries[during].iter().rev().find_map(|entry| match &entry.event {
            Event::Saved { id, ids } if !ids.ends_with(":0") => saved.insert(id, ids).and(None),
            Event::Sent(edit) if peer.is_none_or(|peer| edit.peer == peer) => {
                saved.get(&edit.id).map(|ids| (edit.clone(), ids.to_string()))
            }
            _ => None,
        })
    }

    pub fn sent_before(&self, moment: Moment) -> Option<Edit> {
        self.0.lock().unwrap()[..moment].iter().rev().find_map(|entry| match &entry.event {
            Event::Sent(edit) => Some(edit.clone()),
            _ => None,
        })
    }

    pub fn now(&self) -> Moment {
        self.0.lock().unwrap().len()
    }

    pub fn take(&self) -> Vec<Entry> {
        std::mem::take(&mut self.0.lock().unwrap())
    }
}

pub fn write(entries: &[Entry], path: &Path) -> anyhow::Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    for entry in entries {
        serde_json::to_writer(&mut file, entry)?;
        writeln!(file)?;
    }
    Ok(file.flush()?)
}

pub fn read(path: &Path) -> anyhow::Result<Vec<Entry>> {
    BufReader::new(File::open(path)?).lines().map(|line| Ok(serde_json::from_str(&line?)?)).collect()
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
