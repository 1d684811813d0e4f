//! What passes between a client and a peer when a fork is healed.

use crate::change::Index;
use crate::identity::{Key, PeerId};
use crate::ledger::{Bookmark, Ledger, Position, Standing};
use driftline_text::{Span, Version};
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
    /// Who the authors of the text are on that side. The other may have given their numbers to other peers.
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
    pub(crate) only: Option<OneAuthor>,
}

/// Shipmates that come home at once each bring their own text alone, so that none stands twice.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct OneAuthor {
    pub author: PeerId,
    /// The text of authors with lower numbers is to come first. Taking turns keeps the order of what they wrote together.
    pub waits: bool,
}

impl AbandonedCopy {
    /// One author's text is to come home even if its shipmates' has not.
    pub fn stop_waiting(&mut self) {
        self.only.iter_mut().for_each(|only| only.waits = false);
    }

    /// Only its inserts are to come home.
    pub fn forget_deletes(&mut self) {
        self.spared.merge(&std::mem::take(&mut self.had));
    }

    /// Why a peer with this ledger must not take it, if so.
    pub fn obstacle(&self, ledger: &Ledger) -> Option<&'static str> {
        let count = |runs: &[Span]| runs.iter().try_fold(0u64, |sum, run| sum.checked_add(run.len));
        let distinct = || Vec::from_iter(Version::from(self.runs.clone()).spans());
        let chars = Some(self.text.chars().count() as u64);
        if !self.runs.iter().all(Self::is_run) || count(&self.runs) != chars || count(&distinct()) != chars {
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
        let author = |ids: &Span| ledger.roster().by_key(self.authors.get(&PeerId::author_of(ids.start.stream))?);
        Vec::from_iter(self.runs.iter().copied().filter(|ids| author(ids).is_some_and(|it| is_meant(it.standing))))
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
