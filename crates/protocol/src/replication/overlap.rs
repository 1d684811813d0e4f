//! What a link knows of the folders at its two ends.

use crate::change::Index;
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
}

impl Overlap {
    pub fn new(ours: &Selection, theirs: Selection) -> Overlap {
        let served = if Rule::ServeOnlyHeld.holds() { ours.intersection(&theirs) } else { theirs.clone() };
        let (lacks_theirs, they_lack_ours) = (!ours.includes(&theirs), !theirs.includes(ours));
        Overlap { served, lacks_theirs, they_lack_ours, theirs }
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
