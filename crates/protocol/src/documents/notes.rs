//! What other modules may write down about the documents. None of it changes a text, or which copy is visible.

use super::catalog::{Fetch, Measurement};
use super::demand::Demand;
use super::state::Documents;
use super::stranded::Outstanding;
use super::streams::Streams;
use crate::change::DocId;
use crate::env::{Effects, Env};
use crate::naming::Identity;
use crate::store::Store;
use crate::time::{Time, Wall};

/// The catalog.
impl Documents {
    /// The number of this identity, whether or not such a document exists yet.
    pub fn intern(&mut self, env: &mut Env, identity: &Identity) -> DocId {
        self.parts.catalog.intern(env, identity)
    }

    /// The documents that have come to exist, or ceased to, since the last call.
    pub fn take_come_or_gone(&mut self) -> Vec<DocId> {
        self.parts.catalog.take_come_or_gone()
    }

    /// A neighbour says when the document was last edited.
    pub fn note_edited(&mut self, env: &mut Env, doc: DocId, at: Wall) {
        self.parts.catalog.note_edited(env, doc, at);
    }

    /// Before a stop, writes down the dates of the last edits.
    pub fn save_dates(&mut self, store: &mut Store) {
        self.parts.catalog.save_dates(store);
    }

    /// Writes a damaged slot of those dates again.
    pub fn mend_dates(&mut self, store: &mut Store, slot: usize) {
        self.parts.catalog.save_dates_in(store, slot);
    }

    /// Keeps a document's size for the next listing, unless a view can tell it.
    pub fn note_measured(&mut self, doc: DocId, measured: Measurement) {
        self.parts.catalog[doc].measured = self.views.get(doc).is_none().then_some(measured);
    }
}

/// What to ask neighbours for.
impl Documents {
    /// It holds from the next subscription on.
    pub fn ask_for(&mut self, doc: DocId, fetch: Fetch) {
        self.parts.catalog[doc].fetch = fetch;
    }

    /// Has the parent send the markers of the document's preview now, if there is one.
    pub fn hurry_markers(&mut self, effects: &mut Effects, doc: DocId) {
        self.parts.previews.hurry(effects, doc);
    }
}

/// The two parts that keep their own rules, whatever is done to them.
impl Documents {
    /// Which documents to fetch and send first.
    pub fn demand_mut(&mut self) -> &mut Demand {
        &mut self.parts.demand
    }

    /// The ids of this peer's next changes.
    pub fn streams_mut(&mut self) -> &mut Streams {
        &mut self.parts.streams
    }
}

/// When recovery has to go through the stranded changes again.
impl Documents {
    /// It is kept until the document is next disturbed.
    pub fn note_outstanding(&mut self, doc: DocId, outstanding: Outstanding) {
        self.parts.stranded.set_outstanding(doc, outstanding);
    }

    /// Something has happened that may let any of them move on.
    pub fn disturb_stranded(&mut self) {
        self.parts.stranded.disturb_all();
    }

    /// Whether any has been disturbed since this was last asked.
    pub fn take_disturbed(&mut self) -> bool {
        self.parts.stranded.take_disturbed()
    }

    /// Unless more of the ledger comes first, no claim is to be expected after this.
    pub fn expect_council_until(&mut self, time: Time) {
        self.parts.stranded.council_silent_from = time;
    }
}
