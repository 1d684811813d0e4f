//! All the documents that a peer holds, and what the ledger means for them.
//!
//! A document is a *base*, which holds exactly the edits of some cut and can never die, and a *journal* of later
//! changes. Both live in the store. A *view* of the two together is built when someone asks, and is only a cache.

mod base;
mod carry;
mod claiming;
mod deferral;
mod edited;
mod entry;
mod examination;
mod give_up;
mod inspect;
mod install;
mod invariants;
mod journal;
mod losses;
mod net_change;
mod patchwork;
mod preview;
mod progress;
mod receipts;
mod recovery;
mod refresh;
mod reissue;
mod renames;
mod reports;
mod requests;
mod resumption;
mod salvage;
mod shed;
mod stranded;
#[cfg(test)]
mod tests;
mod tidy;
mod transcript;
mod unfinished;
mod unreported;
mod view;
mod withdraw;
mod write_off;

pub use entry::is_valid_name;
pub use examination::{Examination, Salvaged};
pub use install::Installing;
pub use journal::{Arrival, Replay};
pub use net_change::{Form, NetChange};
pub use preview::Haste;
pub use resumption::Fingerprint;
pub use salvage::readable_changes;
pub use transcript::Transcript;

use crate::api::{Output, Witness};
use crate::change::{Change, DocId, Index};
use crate::chore::Chore;
use crate::config::{Config, Thresholds};
use crate::counts::Counts;
use crate::identity::PeerId;
use crate::ledger::Checkpoint;
use crate::store::Store;
use crate::time::{Time, Wall};
use driftline_text::{Id, Span, Version};
use entry::Entry;
use progress::Progress;
use rand::{SeedableRng, rngs::SmallRng};
use receipts::Receipts;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use stranded::Stranded;

/// What happened here that the feeds must hear of.
pub enum News {
    /// Issued here, for the first time or again.
    Change(DocId, Change),
    /// A new base came from a neighbour. Until then the document held this checkpoint.
    Base(DocId, Checkpoint),
    /// Someone began or ceased to want this document first.
    Wanted(DocId, bool),
    /// A chore is done, and a delta that had to wait can be asked for again.
    Coded,
    /// A preview has begun to hide changes.
    Hiding(DocId),
    /// What it told its neighbours that it holds is no longer so.
    Lost,
}

pub struct Library {
    pub store: Store,
    /// Waiting for the next commit.
    pub outputs: Vec<Output>,
    pub news: Vec<News>,
    pub chores: VecDeque<Chore>,
    pub counts: Counts,
    pub now: Time,
    pub wall: Wall,
    pub thresholds: Thresholds,

    entries: Vec<Entry>,
    by_name: FxHashMap<Arc<str>, DocId>,
    /// The documents that have a view.
    viewed: BTreeSet<DocId>,
    previews: BTreeMap<DocId, preview::Preview>,
    images: net_change::Images,
    codings: Vec<net_change::Coding>,
    resumption: resumption::Resumption,
    stranded: BTreeMap<DocId, Stranded>,
    receipts: Receipts,

    /// The held cut, and every change in a journal.
    have: Version,
    /// The ids of journalled changes that no cut is known to cover, by their basis.
    tail: Vec<(Index, Version)>,
    progress: Progress,
    tidying: tidy::Tidying,

    me: Option<PeerId>,
    /// The next id of the stream that is sent, and of the one that is stranded from birth.
    next_sent: Option<Id>,
    next_unsent: Option<Id>,
    /// Stranded ids that nobody else can issue: claimed, or never sent. Forgotten at a restart (`fresh-claim`).
    may_issue: Version,
    claiming: claiming::Claiming,
    outcomes: reports::Outcomes,
    /// While this peer is removed.
    deferral: Option<deferral::Deferral>,
    unreported: unreported::Unreported,
    losses: losses::Losses,
    renames: renames::Renames,
    unfinished: unfinished::Unfinished,

    rng: SmallRng,
    memory_budget_bytes: usize,
    witness: bool,
    /// Spares the witness a line for each change in a row to one document.
    last_grown: Option<DocId>,
    /// Spares an allocation for each change journalled.
    buffers: [Vec<u8>; 2],
}

impl Library {
    pub fn open(store: Store, config: &Config, seed: u64, now: Time, wall: Wall) -> Library {
        Library::open_as(None, store, config, seed, now, wall)
    }

    /// Who this peer is matters only if there is damage to mend.
    pub fn open_as(me: Option<PeerId>, mut store: Store, config: &Config, seed: u64, now: Time, wall: Wall) -> Library {
        let progress = Progress::load(&mut store);
        let mut library = Library {
            receipts: Receipts::new(now),
            losses: losses::Losses::load(&mut store, now),
            renames: renames::Renames::default(),
            unfinished: unfinished::Unfinished::load(&mut store),
            deferral: deferral::Deferral::load(&mut store),
            unreported: unreported::Unreported::load(&mut store),
            resumption: resumption::Resumption::load(&mut store, now),
            have: Version::clone(&progress.held.cut),
            store,
            outputs: Vec::new(),
            news: Vec::new(),
            chores: VecDeque::new(),
            counts: Counts::default(),
            now,
            wall,
            thresholds: config.thresholds,
            entries: Vec::new(),
            by_name: FxHashMap::default(),
            viewed: BTreeSet::new(),
            previews: BTreeMap::new(),
            codings: Vec::new(),
            images: net_change::Images::default(),
            stranded: BTreeMap::new(),
            tail: Vec::new(),
            progress,
            tidying: tidy::Tidying::new(now),
            me,
            next_sent: None,
            next_unsent: None,
            may_issue: Version::default(),
            claiming: claiming::Claiming::default(),
            outcomes: reports::Outcomes::default(),
            rng: SmallRng::seed_from_u64(seed),
            memory_budget_bytes: config.memory_budget_bytes,
            witness: config.witness,
            last_grown: None,
            buffers: Default::default(),
        };
        library.load_documents();
        library
    }

    pub fn me(&self) -> Option<PeerId> {
        self.me
    }

    fn is_ours(&self, ids: Span) -> bool {
        Some(PeerId::author_of(ids.start.stream)) == self.me
    }

    /// What the council needs to keep its own records, and to vote.
    pub fn store_and_have(&mut self) -> (&mut Store, &Version) {
        (&mut self.store, &self.have)
    }

    pub fn have(&self) -> &Version {
        &self.have
    }

    /// The newest checkpoint that it holds in full, for every document.
    pub fn held(&self) -> &Checkpoint {
        &self.progress.held
    }

    pub fn take_outputs(&mut self) -> impl Iterator<Item = Output> + '_ {
        self.last_grown = None;
        self.outputs.drain(..)
    }

    pub fn deadline(&self) -> Time {
        self.tidying.deadline().min(self.claiming.deadline())
    }

    fn witness(&mut self, witness: impl FnOnce(&Library) -> Witness) {
        if self.witness {
            self.outputs.push(Output::Witness(witness(self)));
        }
    }
}
