//! What a peer keeps in order to decide which folders to hold.

use crate::api::FolderSize;
use crate::change::Index;
use crate::identity::PeerId;
use crate::selection::Selection;
use crate::store::{Kind, Slot, Store};
use crate::time::{Time, Wall};
use driftline_text::Version;
use std::collections::BTreeMap;

pub(super) const CARRIED: Slot = Kind::Progress.slot(17);
pub(super) const OWN: Slot = Kind::Progress.slot(24);

#[derive(Default)]
pub(super) struct FolderState {
    /// [`Names::chosen_with_moved`](crate::names::Names::chosen_with_moved), as of that edition, with what has been moved out again since
    /// its user last dropped a folder. People may still be writing in those, and dropping them would erase their history.
    pub own: (u64, Selection),
    /// What each shipmate needed, and about when it was last linked. Under its own id: all of them, when it last did the post.
    pub carried: BTreeMap<PeerId, (Selection, Wall)>,
    /// The documents in which it has yet to bring a revoked peer's edits back.
    pub for_revoked: Option<Selection>,
    /// All that it is to hold, and what that was worked out from: the names' edition, and whether it votes.
    pub wanted: Selection,
    pub wanted_since: Time,
    pub grounds: Option<(u64, bool)>,
    /// When it next asks whether it may drop the rest, while there is any.
    pub ask_at: Option<Time>,
    /// When it left a parent so as to be drained before a write-off, unless it has been since.
    pub detour_at: Option<Time>,
    /// Since this checkpoint, nothing that is to be dropped has been this peer's to hand in. With what it had then.
    pub spare_since: Option<(Index, Version)>,
    /// Since when it has had no way to join a shipmate's folders.
    pub unserved_since: Option<Time>,
    /// The checkpoint that it held when it stood aside for that.
    pub stood_aside_at: Option<Index>,
    pub inquiry: Inquiry,
    /// As the parent last gave them.
    pub sizes: Option<Vec<FolderSize>>,
    pub needs_sizes: bool,
}

impl FolderState {
    pub fn load(store: &mut Store) -> FolderState {
        let own = (0, store.try_load(OWN).ok().flatten().unwrap_or_default());
        FolderState {
            own,
            carried: store.try_load(CARRIED).ok().flatten().unwrap_or_default(),
            ..FolderState::default()
        }
    }
}

/// The [questions](super::safekeeping) about one drop.
#[derive(Default)]
pub(super) struct Inquiry {
    /// Each with when it was asked.
    pub open: Vec<(u32, Time)>,
    pub asked: u32,
    pub unanswered: u32,
    pub next_at: Time,
    /// The last answer: when it came, and which documents it left out.
    pub word: Option<(Time, Vec<[u8; 8]>)>,
}
