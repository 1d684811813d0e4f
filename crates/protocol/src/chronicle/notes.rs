//! The notes themselves.

use super::replay::Recording;
use crate::change::{Change, Index};
use crate::identity::PeerId;
use driftline_text::Id;
use std::sync::Arc;
use std::time::Duration;

/// A delete of more characters than this is never taken for a typist's correction.
pub const LARGE_DELETE: u64 = 200;

/// Documents are named by their identities. Hidden ones have no history.
pub enum Note {
    /// The peer has been opened.
    Opened {
        /// All that it has.
        docs: Vec<Held>,
        /// The disk may be a backup, which lacks what this peer has shown since.
        may_be_old: bool,
    },
    /// A change has been added to the visible copy of this document just now.
    Arrived(Arc<str>, Arrival),
    /// The visible copy is about to be compacted or replaced, or its history is to be erased.
    Shown(Box<Shown>),
    /// Changes that have all been told are about to be compacted, which can raise the first [`Recording::level`] to the second.
    Compacted(Arc<str>, Index, Index),
    /// Until now this document could not be read.
    Unreadable(Arc<str>),
    /// These documents have gone into the trash on this peer, or come out if false, all at one time.
    Filed(Vec<(Arc<str>, bool)>),
    /// The store has begun a flush. A crash no longer undoes the compactions so far, so their history should be durable too.
    Flushed,
    /// The document has left the disk with its folder, and its history goes too. Each start tells it again.
    Dropped(Arc<str>),
    /// These orders to erase are about a document outside the folders that are held. Its history may have outlasted a lost disk.
    OrderedElsewhere(Arc<str>, Vec<u64>),
    /// The ledger has just shown that the fleet has reached this age. No clock that is set wrong moves that.
    Aged(Duration),
}

/// A document as a start finds it.
pub struct Held {
    /// Which one.
    pub doc: Arc<str>,
    /// See [`Recording::level`].
    pub level: Index,
    /// The last id of each stream among its changes.
    pub tips: Vec<Id>,
    /// It is in the trash.
    pub is_trashed: bool,
}

/// What decides whether a change begins a version.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    /// The first of its ids.
    pub change: Id,
    /// How many characters it deletes.
    pub deleted: u64,
    /// The lowest of their ids, if all are of one stream.
    pub oldest_target: Option<Id>,
    /// It types or deletes one character, and follows the change before it in the same list.
    pub is_key: bool,
    /// It brings back an earlier text.
    pub is_restore: bool,
}

impl Arrival {
    /// As far as the change itself says.
    pub fn of(change: &Change) -> Arrival {
        let (ids, deleted) = (change.span(), change.targets().fold(0, |sum, ids| ids.len.saturating_add(sum)));
        let oldest = change.targets().map(|ids| ids.start).min_by_key(|id| id.counter);
        Arrival {
            change: ids.start,
            deleted,
            oldest_target: oldest.filter(|id| change.targets().all(|ids| ids.start.stream == id.stream)),
            is_key: ids.len == 1 && (deleted == 1 || change.inserts()),
            is_restore: false,
        }
    }
}

/// What a document's user sees. The driver may have had the first of its changes before.
#[derive(Clone)]
pub struct Shown {
    /// Which document.
    pub doc: Arc<str>,
    /// The visible copy.
    pub copy: Recording,
    /// The copy that takes its place just now.
    pub next: Option<Recording>,
    /// The highest [`Recording::level`] that the document can have without a further note.
    pub reach: Index,
    /// The orders to forget its history.
    pub erasure: Erasure,
    /// The disk may lack an order that this peer has carried out, and so may show what that erased.
    pub may_predate_orders: bool,
}

/// What is to be forgotten of one document. Each order is named by numbers that are the same at every start.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Erasure {
    /// The orders whose edits the visible copy has.
    pub due: Vec<u64>,
    /// Those that wait for an edit.
    pub waiting: Vec<u64>,
    /// The authors of those that are due held this checkpoint.
    pub level: Index,
    /// They also had the changes up to these.
    pub tips: Vec<Id>,
    /// One of those that are due, which does not say what its author had.
    pub unbounded: Option<u64>,
    /// Those that are due and whose authors this peer's user could revoke, each with that author. It may be a thief.
    pub revocable: Vec<(u64, PeerId)>,
}

impl Erasure {
    /// The authors of the due orders that are yet to be obeyed, if all of those are [revocable](Erasure::revocable).
    pub fn revocable_authors(&self, obeyed: &[u64]) -> Option<Vec<PeerId>> {
        let new = self.revocable.iter().filter(|(order, _)| !obeyed.contains(order));
        let are_all = self.due.iter().all(|it| obeyed.contains(it) || new.clone().any(|(order, _)| order == it));
        are_all.then(|| new.map(|&(_, author)| author).collect())
    }

    /// Whether the author of an order may have had this change. A cut has only changes of an older basis.
    pub fn may_cover(&self, change: Id, basis: Index) -> bool {
        basis < self.level || is_within(&self.tips, change)
    }
}

/// Whether `id` is one of the `tips`, or comes before one in its stream.
pub fn is_within(tips: &[Id], id: Id) -> bool {
    tips.iter().any(|tip| tip.stream == id.stream && id.counter <= tip.counter)
}
