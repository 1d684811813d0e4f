//! What is left of a document when the only holder of its newest edits is damaged.
//!
//! That peer takes no older base, and its neighbours cannot get the newest cut. Once one of them is starved, it sends all
//! that it has of the document: a *remnant*. That changes nothing by itself. It waits in memory until the damaged
//! peer can [piece the document together](crate::repair::piece_together), or a good base comes after all. If that
//! peer is starved in its turn, it passes the remnant on to neighbours that are damaged too.

use super::install::Unfit;
use super::net_change::{Form, NetChange};
use crate::change::{Change, DocId, Index, highest_clock, highest_typed_clock};
use crate::codec::{read_change, write_change};
use crate::documents::{Documents, journal};
use crate::env::Env;
use crate::ledger::Checkpoint;
use crate::recovery::in_causal_order;
use crate::store;
use driftline_text::Document;
use std::collections::BTreeMap;

/// A sound copy of a document that falls short of the newest cut.
pub struct Remnant {
    /// The checkpoint that `base` holds.
    pub at: Checkpoint,
    /// It has lost the markers of this one.
    pub purged: Checkpoint,
    /// Without `changes`.
    pub base: Document,
    /// Those of the newest cut that `base` lacks, in a causal order.
    pub changes: Vec<Change>,
}

impl Remnant {
    /// This peer's, as it is sent. None if the base is damaged.
    pub fn encode(env: &mut Env, documents: &mut Documents, doc: DocId) -> Option<NetChange> {
        let (at, mut changes) = (documents.level(doc).clone(), Vec::new());
        let (mut base, purged) = (documents.copy_at(env, doc, &at)?, documents.purge_level(doc).clone());
        base.purge(&purged.cut);
        let is_due = |span| documents.progress.newest().cut.covers(span) && !at.cut.covers(span);
        journal::for_each(&mut env.store, doc, is_due, |change| write_change(&mut changes, &change));
        Some(as_sent(at, purged, base, changes))
    }

    /// A neighbour's, as it is passed on.
    pub fn encode_again(&self) -> NetChange {
        let mut changes = Vec::new();
        self.changes.iter().for_each(|change| write_change(&mut changes, change));
        as_sent(self.at.clone(), self.purged.clone(), self.base.clone(), changes)
    }

    /// They must be of a cut.
    pub fn add(&mut self, changes: Vec<Change>) {
        let more = changes.into_iter().filter(|change| !self.at.cut.covers(change.span()));
        self.changes = in_causal_order(std::mem::take(&mut self.changes).into_iter().chain(more).collect());
    }

    /// It rises whenever something is added to it.
    pub fn extent(&self) -> (Index, usize) {
        (self.at.index, self.changes.len())
    }

    fn decode(documents: &Documents, NetChange { at, purged, bytes, .. }: NetChange) -> Option<Remnant> {
        let (image, mut rest): (&[u8], &[u8]) = postcard::from_bytes(&bytes).ok()?;
        let base = Document::is_fast_snapshot(image).then(|| Document::from_snapshot(image).ok())??;
        let (read, mut changes) = (documents.progress.read(), Vec::new());
        while !rest.is_empty() {
            changes.push(read_change(&mut rest).ok().filter(|change| change.clock() <= highest_typed_clock(read))?);
        }
        let is_plausible = base.clock() <= highest_clock(read)
            && (purged.index..=documents.progress.newest().index).contains(&at.index);
        is_plausible.then_some(Remnant { at, purged, base, changes })
    }
}

fn as_sent(at: Checkpoint, purged: Checkpoint, base: Document, changes: Vec<u8>) -> NetChange {
    let bytes = store::encode(&(base.into_snapshot_fast(), changes)).into();
    NetChange { since: Checkpoint::default(), at, purged, form: Form::Remnant, bytes }
}

/// The best that neighbours have sent of each damaged document.
#[derive(Default)]
pub struct Remnants {
    all: BTreeMap<DocId, Remnant>,
    /// The documents of those that have just come.
    news: Vec<DocId>,
}

impl Remnants {
    /// Keeps the newer base, and the changes of both.
    pub fn add(&mut self, documents: &Documents, doc: DocId, change: NetChange) -> Result<(), Unfit> {
        if !documents.catalog[doc].is_damaged() {
            return Ok(());
        }
        let mut remnant = Remnant::decode(documents, change).ok_or(Unfit)?;
        if let Some(mut other) = self.all.remove(&doc) {
            if other.at.index > remnant.at.index {
                std::mem::swap(&mut other, &mut remnant);
            }
            remnant.add(other.changes);
        }
        self.all.insert(doc, remnant);
        self.news.push(doc);
        Ok(())
    }

    /// One that has come since this was last asked.
    pub fn next_new(&mut self) -> Option<(DocId, &mut Remnant)> {
        let doc = std::iter::from_fn(|| self.news.pop()).find(|doc| self.all.contains_key(doc))?;
        Some((doc, self.all.get_mut(&doc)?))
    }

    /// None unless the document is damaged here.
    pub fn get(&self, doc: DocId) -> Option<&Remnant> {
        self.all.get(&doc)
    }

    /// For a document that is about to be pieced together, or given up.
    pub fn take(&mut self, doc: DocId) -> Option<Remnant> {
        self.all.remove(&doc)
    }

    /// The newest checkpoint that they all hold. None if there is no remnant.
    pub fn level(&self) -> Option<&Checkpoint> {
        self.all.values().map(|remnant| &remnant.at).min_by_key(|at| at.index)
    }

    pub(super) fn forget_mended(&mut self, documents: &Documents) {
        self.all.retain(|&doc, _| documents.catalog[doc].is_damaged());
    }
}
