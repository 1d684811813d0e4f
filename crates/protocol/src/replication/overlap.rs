//! What a link knows of the folders at its two ends.

use crate::change::{DocId, Index};
use crate::documents::Documents;
use crate::selection::Selection;
use driftline_rules::Rule;

/// The folders at the two ends of a link, as far as a feed is concerned.
#[derive(Default)]
pub struct Overlap {
    /// What the neighbour holds.
    pub theirs: Selection,
    /// What both hold. Nothing else is sent.
    pub served: Selection,
    /// The neighbour holds something that this peer does not. So this peer cannot say that it has sent all.
    pub lacks_theirs: bool,
    /// The reverse.
    pub they_lack_ours: bool,
    /// For each 64 documents: those that [`Overlap::serves`] has looked up, and those that it has found.
    looked_up: Vec<[u64; 2]>,
}

impl Overlap {
    pub fn new(ours: &Selection, theirs: Selection) -> Overlap {
        let served = if Rule::ServeOnlyHeld.holds() { ours.intersection(&theirs) } else { theirs.clone() };
        let (lacks_theirs, they_lack_ours) = (!ours.includes(&theirs), !theirs.includes(ours));
        Overlap { served, lacks_theirs, they_lack_ours, theirs, looked_up: Vec::new() }
    }

    /// Whether the neighbour holds only a part of this peer's folders.
    pub fn is_a_part_of_ours(&self) -> bool {
        self.they_lack_ours && !self.lacks_theirs
    }

    /// Whether the document is among the `served`, which a hub asks for each change and each child. The answer is
    /// cached, since a `DocId` keeps its identity.
    #[inline]
    pub fn serves(&mut self, doc: DocId, documents: &Documents) -> bool {
        if self.served.is_all() {
            return true;
        }
        let (at, bit) = (doc.0 as usize / 64, 1 << (doc.0 % 64));
        if at >= self.looked_up.len() {
            self.looked_up.resize(at + 1, [0; 2]);
        }
        let [known, found] = &mut self.looked_up[at];
        if *known & bit == 0 && self.served.covers(documents.identity(doc)) {
            *found |= bit;
        }
        *known |= bit;
        debug_assert_eq!(*found & bit != 0, self.served.covers(documents.identity(doc)));
        *found & bit != 0
    }
}

/// What the two ends have asked each other for.
#[derive(Default)]
pub struct FolderRequests {
    /// What the neighbour was last told that this peer seeks.
    pub(super) told: Option<Selection>,
    /// What the neighbour held when it last subscribed.
    pub(super) subscribed: Selection,
    /// What the neighbour seeks, if that is more than it holds.
    pub(super) sought: Option<Selection>,
    /// It waits for a list, as of this checkpoint or a later one.
    pub(super) awaits_list: Option<Index>,
    /// The neighbour waits for the sizes of the fleet's folders, or this peer does.
    pub(super) awaits_sizes: bool,
    pub(super) was_asked_for_sizes: bool,
    /// This peer held no checkpoint when it last subscribed.
    pub(super) subscribed_empty: bool,
}

impl FolderRequests {
    /// Returns what the subscription says that this peer seeks.
    pub(super) fn note_subscription(&mut self, documents: &Documents) -> Option<Selection> {
        self.subscribed_empty = documents.progress.held().index == Index(0);
        self.told = Some(documents.holding.sought().clone()).filter(|sought| sought != documents.holding.selection());
        self.told.clone()
    }
}
