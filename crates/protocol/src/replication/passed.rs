//! One account of the changes that have passed, for all the neighbours that hold only some folders.
//!
//! An author's ids run through all folders. So the ids that such a neighbour has been sent are full of holes, and a hub that
//! noted them for each child would keep an entry for most changes and children. But a neighbour that is owed nothing has
//! every change that has passed, unless that is in a folder which it is never sent. So its feed **follows** this account,
//! notes nothing, and takes a copy only when it falls into debt.

use super::feed::Feed;
use super::outgoing::Outgoing;
use crate::change::Index;
use crate::ledger::Checkpoint;
use driftline_text::Version;

#[derive(Default)]
pub struct Passed {
    /// Of changes that this peer holds, and that every link has been offered.
    ids: Version,
    /// Those in this checkpoint have been left out.
    trimmed_at: Index,
}

impl Passed {
    /// Call it once all links have been offered these.
    pub fn add(&mut self, changes: &[Outgoing]) {
        self.ids.extend(changes.iter().map(|change| change.span));
    }

    /// Has the feed follow if it can, and keep its own account if not. Call it before the feed is offered changes, or pays debts.
    pub fn review(&self, feed: &mut Feed) {
        let can_follow = may_follow(feed) && feed.owes_nothing();
        if std::mem::replace(&mut feed.follows, can_follow) != can_follow {
            feed.theirs.have.merge(&self.ids);
        }
    }

    /// For a feed that has just fallen into debt, after it was offered the `earlier` changes of a run.
    pub fn leave(&self, feed: &mut Feed, earlier: &[Outgoing]) {
        self.review(feed);
        feed.theirs.have.extend(earlier.iter().map(|change| change.span));
    }

    /// Forgets what this peer has ceased to `have`. Those ids may come again, even in another folder.
    pub fn retract<'a>(&mut self, have: &Version, feeds: impl Iterator<Item = &'a mut Feed>) {
        let gone = self.ids.without(have);
        if !gone.is_empty() {
            self.ids = self.ids.without(&gone);
            feeds.filter(|feed| may_follow(feed)).for_each(|feed| feed.theirs.have = feed.theirs.have.without(&gone));
        }
    }

    /// Leaves out the checkpoint that this peer holds. Call it after the neighbours have been told of that, where they can be.
    pub fn trim<'a>(&mut self, held: &Checkpoint, feeds: impl Iterator<Item = &'a mut Feed>) {
        if std::mem::replace(&mut self.trimmed_at, held.index) != held.index {
            for feed in feeds.filter(|feed| feed.follows && feed.theirs.held.index < held.index) {
                feed.theirs.have.merge(&self.ids);
            }
            self.ids = self.ids.without(&held.cut);
        }
    }
}

/// Whether the neighbour holds only a part of this peer's folders.
pub fn may_follow(feed: &Feed) -> bool {
    feed.overlap.they_lack_ours && !feed.overlap.lacks_theirs
}
