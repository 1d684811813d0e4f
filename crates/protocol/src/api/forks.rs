//! What passes between a client and a peer when a fork is healed.

use super::saved::{Filed, Mark, SavedChange, SavedChanges, SavedEdit};
use crate::change::Index;
use crate::identity::{Key, PeerId};
use crate::ledger::{Bookmark, Ledger, Position, Standing};
use driftline_text::{Id, Span, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// One document, as a disk of a fork's abandoned side has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AbandonedCopy {
    pub(crate) fleet: u64,
    /// Where that disk's ledger ends.
    pub(crate) read: Bookmark,
    pub(crate) term_ends: Vec<Position>,
    /// Whose disk it is, if that is known.
    pub owner: Option<Key>,
    /// Who the authors are on that side. The other may have given their numbers to other peers.
    pub(crate) authors: BTreeMap<PeerId, Key>,
    /// Pinned.
    pub(crate) identity: String,
    /// What it is called on that side.
    pub name: String,
    /// Whether it is in the trash there.
    pub is_trashed: bool,
    /// It has been renamed, trashed or restored there, and so may have been emptied.
    pub(crate) was_filed: bool,
    pub(crate) text: String,
    /// The ids of that text.
    pub(crate) runs: Vec<Span>,
    /// Any character among these that the text lacks was deleted, or written off.
    #[serde(with = "crate::ledger::packed")]
    pub(crate) had: Version,
    /// Like `had`, but these deletes are not to be made.
    #[serde(with = "crate::ledger::packed")]
    pub(crate) spared: Version,
    /// Those of them that a thief has deleted.
    #[serde(with = "crate::ledger::packed")]
    pub(crate) wiped: Version,
    /// The write-offs that the text has been through, each with the ids that it may have taken.
    pub(crate) write_offs: Vec<(Index, Version)>,
    /// Shipmates that come home at once each bring their own edits alone, so that none is made twice.
    pub(crate) only: Option<PeerId>,
    /// No delete and no trashing is to be made.
    pub(crate) keeps_text: bool,
    /// The owner's, if they were asked for.
    pub(crate) saved: SavedChanges,
    pub(crate) marks: Vec<Mark>,
    pub(crate) filed: Option<Filed>,
}

impl AbandonedCopy {
    /// Only its inserts are to come home.
    pub fn forget_deletes(&mut self) {
        self.spared.merge(&std::mem::take(&mut self.had));
        self.keeps_text = true;
    }

    /// The top-level folder that a peer must hold to take it.
    pub fn folder(&self) -> String {
        crate::selection::folder_of(&self.identity).into()
    }

    /// All the ids that the other side has had.
    pub(crate) fn seen(&self) -> Version {
        let mut seen = self.had.clone();
        seen.merge(&self.spared);
        seen
    }

    pub(crate) fn saved_edits(&self) -> impl Iterator<Item = &SavedEdit> {
        self.saved.changes.iter().flat_map(|change| &change.edits)
    }

    /// The ids of those.
    pub(crate) fn recorded(&self) -> Version {
        Vec::from_iter(self.saved_edits().map(SavedEdit::span)).into()
    }

    /// Every id that it lists one by one.
    pub(crate) fn named(&self) -> impl Iterator<Item = Span> {
        let erased = self.saved_edits().filter_map(SavedEdit::as_insert).flat_map(|it| it.erased.iter().copied());
        let edits = self.saved.changes.iter().flat_map(SavedChange::names).chain(erased);
        let edits = edits.chain(self.saved_edits().map(SavedEdit::span));
        let deletes = self.saved.deletes.iter().flat_map(|&(id, ids)| [id.into(), ids]);
        let texts = self.marks.iter().flat_map(Mark::named).chain(self.runs.iter().copied());
        edits.chain(deletes).chain(texts).chain(self.filed.iter().map(|it| it.line.into()))
    }

    /// That of the author of this id of the other side, in `ledger`.
    pub(crate) fn standing_of(&self, ledger: &Ledger, id: Id) -> Option<Standing> {
        Some(ledger.roster().by_key(self.authors.get(&PeerId::author_of(id.stream))?)?.standing)
    }

    /// Why a peer with this ledger must not take it, if so.
    pub fn obstacle(&self, ledger: &Ledger) -> Option<&'static str> {
        let count = |runs: &[Span]| runs.iter().try_fold(0u64, |sum, run| sum.checked_add(run.len));
        let distinct = || Vec::from_iter(Version::from(self.runs.clone()).spans());
        let chars = Some(self.text.chars().count() as u64);
        if !self.named().all(|ids| Self::is_run(&ids)) || count(&self.runs) != chars || count(&distinct()) != chars {
            Some("its ids do not fit its text")
        } else if self.fleet != ledger.fleet() {
            Some("that folder is of another fleet")
        } else if ledger.trail().has_passed(self.read) {
            self.obstacle_without_a_fork(ledger)
        } else {
            None
        }
    }

    /// A laptop that was shut before its side forked has this side's ledger. Once it is retired, nothing else brings its edits.
    fn obstacle_without_a_fork(&self, ledger: &Ledger) -> Option<&'static str> {
        let may_yet_come = self.text_by(ledger, |standing| !standing.is_final());
        match self.owner.and_then(|key| ledger.roster().by_key(&key)).map(|owner| owner.standing) {
            Some(Standing::Revoked) => Some("that folder's key is revoked, so its edits never come home"),
            Some(Standing::Retired) if ledger.newest().cut.includes(&may_yet_come) => None,
            Some(Standing::Retired) => Some(
                "that folder has text that its author may yet bring by syncing, so that it would stand twice; \
                 first let its shipmates sync, or retire them",
            ),
            _ => Some(
                "that folder has not forked from this peer, so its edits come by syncing, and would then stand twice; \
                 if it is never to run again, retire it first",
            ),
        }
    }

    /// The ids of the text whose authors have such a standing in `ledger`.
    pub(crate) fn text_by(&self, ledger: &Ledger, is_meant: impl Fn(Standing) -> bool) -> Version {
        Vec::from_iter(
            self.runs.iter().copied().filter(|ids| self.standing_of(ledger, ids.start).is_some_and(&is_meant)),
        )
        .into()
    }

    /// Whether a text can have these ids.
    pub(crate) fn is_run(ids: &Span) -> bool {
        ids.len > 0 && ids.start.counter.checked_add(ids.len).is_some_and(|end| end < 1 << 40)
    }
}

/// An insert or a delete of a fork's abandoned side, which has been made anew.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Brought {
    /// Empty for a delete.
    pub inserted: String,
    /// Empty for an insert.
    pub deleted: String,
    /// The character that it followed is deleted on this side, so it follows the nearest that is left.
    pub is_moved: bool,
    /// It has not been made after all, since it may undo this side's work.
    pub is_held_back: bool,
}
