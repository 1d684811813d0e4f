//! The first disk of a fleet.

use super::replica::Replica;
use crate::config::Config;
use crate::council::Council;
use crate::documents::folders;
use crate::env::Env;
use crate::identity::PeerId;
use crate::ledger::{Founder, Ledger, LedgerPast, Policy, live_through};
use crate::selection::Selection;
use crate::store::{Disk, DiskError, Store};
use crate::time::{Time, Wall};
use driftline_text::{Document, Edit, Id, Span, Version};

/// What a new fleet begins with.
#[derive(Clone)]
pub struct Founding {
    /// Random. It tells this fleet from any other.
    pub fleet: u64,
    /// There must be at least one.
    pub members: Vec<Founder>,
    /// What is done about silent members.
    pub policy: Policy,
    /// Names and texts. They are written in this order, in one stream of the first member.
    pub documents: Vec<(String, String)>,
    /// Those that this first disk is to hold.
    pub folders: Selection,
    /// When it is founded.
    pub wall: Wall,
    /// The disk's, as [`Config::storage_id`] will give it.
    pub storage_id: u64,
    /// Only tests and measurements found a fleet old.
    pub past: Option<Past>,
}

/// What a fleet is founded as having lived through.
#[derive(Clone)]
pub struct Past {
    /// All that its peers have written. If that is nothing, the first texts are written as in a new fleet.
    pub cut: Version,
    /// For each document, those of these ids that its text has, in order.
    pub text_ids: Vec<Vec<Span>>,
    /// Its age and its epochs.
    pub ledger: LedgerPast,
}

impl Founding {
    /// The ids of all its documents' texts, and of its past.
    pub fn cut(&self) -> Version {
        let len = self.documents.iter().map(|(_, text)| ids_of(text)).sum();
        self.past_writing()
            .map_or_else(|| Version::from_iter([Span { start: self.first_id(), len }]), |it| it.cut.clone())
    }

    /// Each held document's name and text, with the edits that wrote that. An empty text has a delete of nothing.
    pub fn first_texts(&self) -> impl Iterator<Item = Result<(&str, Document, Vec<Edit>), DiskError>> {
        let wholes = self.documents.iter().scan(self.first_id(), |next, (_, text)| {
            let whole = Span { start: *next, len: ids_of(text) };
            *next = whole.end();
            Some([whole])
        });
        let held =
            self.documents.iter().enumerate().zip(wholes).filter(|((_, (name, _)), _)| self.folders.covers(name));
        held.map(move |((number, (name, text)), whole)| {
            let (mut document, mut edits, mut characters) = (Document::new(), Vec::new(), text.chars());
            for ids in self.past_writing().map_or(&whole[..], |past| &past.text_ids[number]) {
                let edit = match String::from_iter(characters.by_ref().take(ids.len as usize)).as_str() {
                    "" => Ok(Edit::Delete { id: ids.start, targets: Default::default() }),
                    piece => document.insert(ids.start, document.len(), piece),
                };
                edits.push(edit.map_err(|error| DiskError::Failed(format!("{name}: {error}")))?);
            }
            Ok((name.as_str(), document, edits))
        })
    }

    /// The fleet's first ledger.
    pub fn ledger(&self) -> Ledger {
        let mut ledger = Ledger::found(self.fleet, self.members.clone(), self.policy, self.cut(), self.wall);
        self.past.iter().for_each(|past| live_through(&mut ledger, &past.ledger));
        ledger
    }

    fn past_writing(&self) -> Option<&Past> {
        self.past.as_ref().filter(|past| !past.cut.is_empty())
    }

    fn first_id(&self) -> Id {
        Id { stream: PeerId(0).stream(self.fleet), counter: 0 }
    }
}

fn ids_of(text: &str) -> u64 {
    text.chars().count().max(1) as u64
}

/// Writes a first ledger and the documents. Nothing in it belongs to one peer, so all who hold those folders may start from a copy.
pub fn found(disk: Box<dyn Disk>, founding: Founding) -> Result<(), DiskError> {
    let Founding { fleet, wall, storage_id, .. } = founding;
    let config = Config { folders: founding.folders.clone(), ..Config::new(founding.members[0].profile.clone()) };
    let ledger = founding.ledger();
    let mut store = Store::open(disk)?;
    Council::install(&mut store, &ledger, storage_id);
    let env = &mut Env::new(store, &config, fleet, Time::default(), wall);
    let mut replica = Replica::open(env, &config, None);
    replica.read_ledger(env, &ledger, None);

    for first_text in founding.first_texts() {
        let (name, mut document, _) = first_text?;
        document.purge(&ledger.stable().cut);
        replica.documents.found(env, name, &document, ledger.index());
    }
    replica.hold(env, ledger.newest().clone());
    replica.advance_cleanup(env, &ledger);
    env.store.want_flush();
    env.store.commit()
}

/// Leaves only these folders on a copy of a first disk. What stays keeps its bytes, so simulated disks go on sharing those.
pub fn narrow(disk: Box<dyn Disk>, kept: &Selection) -> Result<(), DiskError> {
    let mut store = Store::open(disk)?;
    folders::narrow(&mut store, kept);
    store.want_flush();
    store.commit()
}
