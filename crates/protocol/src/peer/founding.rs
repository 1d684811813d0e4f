//! The first disk of a fleet.

use super::replica::Replica;
use crate::config::Config;
use crate::council::Council;
use crate::documents::BaseWriter;
use crate::env::Env;
use crate::identity::PeerId;
use crate::ledger::{Founder, Ledger, Policy};
use crate::store::{Disk, DiskError, Store};
use crate::time::{Time, Wall};
use driftline_text::{Document, Id, Span, Version};

/// What a new fleet begins with.
#[derive(Clone, Debug)]
pub struct Founding {
    /// Random. It tells this fleet from any other.
    pub fleet: u64,
    /// There must be at least one.
    pub members: Vec<Founder>,
    /// What is done about silent members.
    pub policy: Policy,
    /// Names and texts. They are written in this order, in one stream of the first member.
    pub documents: Vec<(String, String)>,
    /// When it is founded.
    pub wall: Wall,
    /// The disk's, as [`Config::storage_id`] will give it.
    pub storage_id: u64,
}

impl Founding {
    /// The ids of all its documents' texts.
    pub fn cut(&self) -> Version {
        let len = self.documents.iter().map(|(_, text)| ids_of(text)).sum();
        Version::from_iter([Span { start: self.first_id(), len }])
    }

    fn first_id(&self) -> Id {
        Id { stream: PeerId(0).stream(self.fleet), counter: 0 }
    }
}

fn ids_of(text: &str) -> u64 {
    text.chars().count().max(1) as u64
}

/// Writes a first ledger and the documents. Nothing in it belongs to one peer, so every member may start from a copy.
pub fn found(disk: Box<dyn Disk>, founding: Founding) -> Result<(), DiskError> {
    let (first, cut) = (founding.first_id(), founding.cut());
    let Founding { fleet, members, policy, documents, wall, storage_id } = founding;

    let config = Config::new(members[0].profile.clone());
    let ledger = Ledger::found(fleet, members, policy, cut, wall);
    let mut store = Store::open(disk)?;
    Council::install(&mut store, &ledger, storage_id);
    let env = &mut Env::new(store, &config, fleet, Time::default(), wall);
    let mut replica = Replica::open(env, &config, None);
    replica.read_ledger(env, &ledger, None);

    let mut next = first;
    for (name, text) in &documents {
        let mut document = Document::new();
        if !text.is_empty() {
            document.insert(next, 0, text).map_err(|error| DiskError::Failed(format!("{name}: {error}")))?;
        }
        document.purge(&ledger.stable().cut);
        BaseWriter::found(env, &mut replica.documents, name, &document, ledger.index());
        next = next.plus(ids_of(text));
    }
    replica.hold_as_told(env, ledger.newest().clone());
    replica.advance_cleanup(env, &ledger);
    env.store.want_flush();
    env.store.commit()
}
