//! Every way in which one copy of a document takes another's place, and what each may and must do.

use super::state::Parts;
use super::visible::Visible;
use crate::change::{DocId, Index};

/// Why [`replace_visible`](super::replace_visible) is called.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transition {
    /// A base of this checkpoint has come, or was pieced together.
    NewBase(Index),
    /// A preview of this checkpoint has come, or has gained markers.
    NewPreview(Index),
    /// Base and journal have caught up with the preview.
    OvertakePreview,
    /// A newcomer is told that no neighbour can send the base.
    DoWithoutBase,
    /// Journalled changes have died, and are stranded.
    Withdraw,
    /// A change was made on a copy that cleanup has passed by. That becomes the old copy.
    StrandAtBirth,
    /// A start has found changes beyond a hole, and strands them.
    Salvage,
    /// The stranded changes get another old copy: a newer one, one with other ids, or one in place of none.
    RemakeOldCopy,
    /// A shipmate's stranded changes join this peer's, if they can be placed.
    MergeOldCopies,
    /// The fleet's copy has the stranded changes again, or never will.
    ReleaseOldCopy,
    /// A write-off has left the document no base.
    WriteOff,
    /// The document is given up.
    Close,
}

/// What a transition can do to the text that a user sees.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Effect {
    /// Nobody has seen any since the start.
    Unseen,
    /// It stays, or some of it goes.
    AddsNothing,
    /// Edits are added, which never changes the order of the rest.
    Adds,
    /// Anything, so the two copies must be compared.
    MayReorder,
}

/// Which copies a document has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Copies {
    is_damaged: bool,
    preview: Option<Index>,
    has_old_copy: bool,
    shows_old_copy: bool,
}

impl Copies {
    pub(super) fn of(parts: &Parts, doc: DocId) -> Copies {
        Copies {
            is_damaged: parts.catalog[doc].is_damaged(),
            preview: parts.previews.at(doc).map(|at| at.index),
            has_old_copy: parts.stranded.contains(doc),
            shows_old_copy: parts.shows_old_copy(doc),
        }
    }
}

impl Transition {
    /// To be asked before it is made.
    pub(super) fn effect(self, parts: &Parts, doc: DocId) -> Effect {
        match self {
            Self::NewBase(at) | Self::NewPreview(at) if may_reorder(parts, doc, at) => Effect::MayReorder,
            Self::NewBase(_) | Self::NewPreview(_) | Self::OvertakePreview => Effect::Adds,
            Self::Withdraw | Self::RemakeOldCopy | Self::MergeOldCopies | Self::ReleaseOldCopy => Effect::MayReorder,
            Self::DoWithoutBase | Self::StrandAtBirth | Self::WriteOff | Self::Close => Effect::AddsNothing,
            Self::Salvage => Effect::Unseen,
        }
    }

    /// Whether it can lead `from` these copies `to` those. Any that reads the base may find it damaged.
    pub(super) fn allows(self, from: Copies, to: Copies) -> bool {
        let keeps_base = to.is_damaged || !from.is_damaged;
        let keeps_fleets_copy = keeps_base && to.preview == from.preview;
        let keeps_old_copy = (to.has_old_copy, to.shows_old_copy) == (from.has_old_copy, from.shows_old_copy);
        match self {
            Self::NewBase(at) => keeps_old_copy && !to.is_damaged && to.preview == from.preview.filter(|&it| it > at),
            Self::NewPreview(at) => keeps_old_copy && keeps_base && from.preview <= Some(at) && to.preview == Some(at),
            Self::OvertakePreview => keeps_old_copy && keeps_base && from.preview.is_some() && to.preview.is_none(),
            Self::DoWithoutBase => keeps_old_copy && to.is_damaged,
            Self::Withdraw | Self::Salvage => keeps_fleets_copy && to.has_old_copy,
            Self::StrandAtBirth => keeps_fleets_copy && !from.shows_old_copy && to.shows_old_copy,
            Self::RemakeOldCopy => keeps_fleets_copy && from.has_old_copy && to.has_old_copy,
            Self::MergeOldCopies => keeps_fleets_copy && (to.has_old_copy || !from.has_old_copy),
            Self::ReleaseOldCopy => keeps_fleets_copy && from.has_old_copy && !to.has_old_copy,
            Self::WriteOff => keeps_old_copy && !to.is_damaged && to.preview.is_none(),
            Self::Close => to == Copies::default(),
        }
    }
}

/// Whether a base or preview of checkpoint `at` may have the visible text in another order.
fn may_reorder(parts: &Parts, doc: DocId, at: Index) -> bool {
    let meta = &parts.catalog[doc];
    let passes_a_write_off = |shown| !parts.progress.write_offs(shown, at).is_empty();
    match parts.visible(doc) {
        Visible::OldCopy(_) => false,
        Visible::Damaged if parts.holding.arriving.contains(&doc) && !parts.stranded.contains(doc) => false,
        Visible::Base => passes_a_write_off(parts.level(doc).index),
        Visible::Preview(preview) if !meta.is_damaged() => passes_a_write_off(preview.at.index),
        Visible::Preview(_) | Visible::Damaged => {
            passes_a_write_off(meta.base.left_at.unwrap_or(meta.base.at)) || parts.stranded.contains(doc)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASE: Copies = Copies { is_damaged: false, preview: None, has_old_copy: false, shows_old_copy: false };
    const OLD_COPY: Copies = Copies { has_old_copy: true, shows_old_copy: true, ..BASE };

    #[test]
    fn only_a_release_or_a_give_up_lets_go_of_stranded_changes() {
        use Transition::*;
        let others = [NewBase(Index(3)), Withdraw, StrandAtBirth, Salvage, RemakeOldCopy, MergeOldCopies, WriteOff];
        assert!(others.iter().all(|it| !it.allows(OLD_COPY, BASE)));
        assert!(ReleaseOldCopy.allows(OLD_COPY, BASE) && Close.allows(OLD_COPY, BASE));
    }

    #[test]
    fn a_base_ends_a_preview_unless_that_is_newer() {
        let preview = Copies { preview: Some(Index(5)), ..BASE };
        let [older, as_new] = [4, 5].map(|at| Transition::NewBase(Index(at)));
        assert!(older.allows(preview, preview) && !older.allows(preview, BASE));
        assert!(as_new.allows(preview, BASE) && !as_new.allows(preview, preview));
    }
}
