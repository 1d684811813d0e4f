//! Leads: the text of a part of the fleet that had no council, ahead of its keystrokes.
//!
//! No cut has those edits, so no preview can show them. Their net change can, in a hundredth of the bytes. But it cannot
//! be voted for, or taken apart if some of them die. So it is kept out of base and journal, which go on as if it had never
//! come. It is applied to a thin copy of the two, and the user sees that copy, the **lead**.
//!
//! Changes made on a lead may rest on its net change, so they wait with it. Once the originals have come into the
//! journal the lead is **backed**, and those changes follow them there. If the originals never come, or die,
//! [`recovery`](crate::recovery) strands the changes, with the lead as their old copy. So it lies in an old copy's slots.

use super::inventory::Inventory;
use super::{preview, stranded};
use crate::change::{Change, DocId, Index};
use crate::ledger::Checkpoint;
use crate::store::{Kind, Store};
use crate::time::Time;
use driftline_text::{Document, Id, Span, Splice, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What a copy of a document must show before some other changes can be put on it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Footing {
    /// All of this checkpoint.
    pub level: Index,
    /// And each stream as far as it goes here.
    pub ids: Version,
}

/// The net change of edits that no cut had when it was made.
#[derive(Serialize, Deserialize)]
pub struct UncutNetChange {
    /// What those edits rest on.
    pub footing: Footing,
    /// One range for each stream, from its first edit to its last.
    pub ids: Version,
    /// The oldest of their bases.
    pub basis: Index,
    /// A thin [`Segment`](driftline_text::Segment).
    pub bytes: Vec<u8>,
}

/// The last id of each range. Whoever holds a stream's last change to a document holds its earlier ones.
pub fn tips(ids: &Version) -> impl Iterator<Item = Id> + '_ {
    ids.spans().map(|span| span.start.plus(span.len - 1))
}

/// `span` and all that comes before it in its stream.
pub fn through(span: Span) -> Span {
    Span::new(span.start.stream, 0..span.end().counter)
}

/// What is saved of a lead, besides its copy and the changes on it.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredLead {
    pub(super) net: UncutNetChange,
    pub(super) level: Checkpoint,
    pub(super) floor: Footing,
}

/// What stays in memory about one lead.
pub struct Lead {
    /// Tells it from the others that the document has had since the start.
    pub serial: u32,
    /// Without its bytes.
    pub net: UncutNetChange,
    /// The checkpoint that the document showed when it came.
    pub(super) level: Checkpoint,
    /// What the changes on it rest on: its net change, and what that was applied to.
    pub floor: Footing,
    /// Each stream as far as it has it, shown or hidden.
    pub ids: Version,
    /// The changes on it that name a marker which it lacks.
    pub hidden: Version,
    /// How many changes are on it.
    pub changes: usize,
    /// Those that are in no journal.
    pub waiting: Inventory,
    /// The tips of its net change whose originals were not here at the last look.
    pub missing: Vec<Id>,
    /// When the last of its originals came.
    pub progress_at: Time,
    /// When there was last reason to think that the rest would.
    pub justified_at: Time,
}

impl Lead {
    /// Whether base and journal have all the edits of its net change.
    pub fn is_backed(&self) -> bool {
        self.missing.is_empty()
    }

    /// Whether this change is in its copy or on it.
    pub fn has(&self, ids: Span) -> bool {
        self.ids.touches(ids) || self.level.cut.touches(ids)
    }

    /// Whether a read would include this change.
    pub fn shows(&self, ids: Span) -> bool {
        self.has(ids) && !self.hidden.touches(ids)
    }

    pub(super) fn apply(&mut self, copy: &mut Document, change: &Change, splices: &mut Vec<Splice>) {
        preview::apply(copy, change, &mut self.hidden, splices);
    }
}

/// The documents that show a lead in place of the fleet's copy.
#[derive(Default)]
pub struct Leads {
    docs: BTreeMap<DocId, Lead>,
    serial: u32,
    /// The edits of the leads that have stalled since the start. Neighbours would otherwise hand those back and forth for ever.
    pub stalled: BTreeMap<DocId, Version>,
}

impl Leads {
    pub(super) fn insert(&mut self, doc: DocId, StoredLead { net, level, floor }: StoredLead, now: Time) {
        self.serial += 1;
        let lead = Lead {
            serial: self.serial,
            missing: tips(&net.ids).collect(),
            net: UncutNetChange { bytes: Vec::new(), ..net },
            level,
            ids: floor.ids.clone(),
            floor,
            hidden: Version::default(),
            changes: 0,
            waiting: Inventory::default(),
            progress_at: now,
            justified_at: now,
        };
        self.docs.insert(doc, lead);
    }

    /// Its copy and the changes on it stay on disk, for the caller to see to.
    pub fn remove(&mut self, store: &mut Store, doc: DocId) -> Option<Lead> {
        self.docs.remove(&doc).inspect(|_| store.delete(Kind::Lead.slot(doc.0)))
    }

    /// None if the document has no lead.
    pub fn get(&self, doc: DocId) -> Option<&Lead> {
        self.docs.get(&doc)
    }

    /// Like [`Leads::get`].
    pub fn get_mut(&mut self, doc: DocId) -> Option<&mut Lead> {
        self.docs.get_mut(&doc)
    }

    /// The lead of a document that has one, with the changes on it.
    pub fn copy(&mut self, store: &mut Store, doc: DocId) -> Document {
        let ((mut copy, _), changes) = (stranded::as_saved(store, doc), stranded::changes(store, doc));
        let lead = self.get_mut(doc).expect("it has a lead");
        lead.hidden = Version::default();
        changes.iter().for_each(|change| lead.apply(&mut copy, change, &mut Vec::new()));
        copy
    }

    /// In order of their documents' numbers.
    pub fn iter(&self) -> impl Iterator<Item = (DocId, &Lead)> {
        self.docs.iter().map(|(&doc, lead)| (doc, lead))
    }

    /// The documents that have one, as a list that may outlive changes to them.
    pub fn docs(&self) -> Vec<DocId> {
        self.docs.keys().copied().collect()
    }

    /// The changes that are on a lead and in no journal, in any document.
    pub fn waiting(&self) -> impl Iterator<Item = Span> + '_ {
        self.docs.values().flat_map(|lead| lead.waiting.have().spans())
    }
}

/// The net change of a lead that exists, to be passed on.
pub fn net_change(store: &mut Store, doc: DocId) -> Option<UncutNetChange> {
    store.load::<StoredLead>(Kind::Lead.slot(doc.0)).map(|stored| stored.net)
}
