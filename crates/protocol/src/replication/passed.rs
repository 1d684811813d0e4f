//! One account of the changes that have passed, for all the children at other sites, and any neighbour that holds only some folders.
//!
//! A hub that noted each child's ids would look each change up once for every child. An author's ids also run through all folders,
//! so those that a child with few folders has been sent are full of holes. But a neighbour that is owed nothing has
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

    /// Has the feed follow if it can, and keep its own account if not. Call it before the feed is offered a change that it
    /// serves, or pays debts.
    pub fn review(&self, feed: &mut Feed) {
        let can_follow = feed.may_follow && feed.owes_nothing();
        if std::mem::replace(&mut feed.follows, can_follow) != can_follow {
            feed.theirs.have.merge(&self.ids);
        }
    }

    /// For a feed that has just come to owe a document, after it was offered the `earlier` changes of a run.
    pub fn leave<'a>(&self, feed: &mut Feed, earlier: impl IntoIterator<Item = &'a Outgoing<'a>>) {
        if feed.follows {
            self.review(feed);
            feed.theirs.have.extend(earlier.into_iter().map(|change| change.span));
        }
    }

    /// Forgets what this peer has ceased to `have`. Those ids may come again, even in another folder.
    pub fn retract<'a>(&mut self, have: &Version, feeds: impl Iterator<Item = &'a mut Feed>) {
        let gone = self.ids.without(have);
        if !gone.is_empty() {
            self.ids = self.ids.without(&gone);
            feeds.filter(|feed| feed.may_follow).for_each(|feed| feed.theirs.have = feed.theirs.have.without(&gone));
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

#[cfg(test)]
mod tests {
    use super::super::overlap::Overlap;
    use super::*;
    use crate::change::{Change, DocId};
    use crate::selection::Selection;
    use driftline_text::{Edit, Id, Span, StreamId};

    fn ids(counters: std::ops::Range<u64>) -> Version {
        Version::from_iter([Span::new(StreamId(7), counters)])
    }

    fn keystrokes(count: u64) -> Vec<Change> {
        let edit = |counter| Edit::Delete { id: Id { stream: StreamId(7), counter }, targets: Default::default() };
        (0..count).map(|counter| Change { basis: Index(1), edits: [edit(counter)].into() }).collect()
    }

    fn run(changes: &[Change]) -> Vec<Outgoing<'_>> {
        changes.iter().map(|change| Outgoing::new(DocId(0), change)).collect()
    }

    /// The first ten changes have passed.
    fn follower() -> (Passed, Feed) {
        let overlap = Overlap::new(&Selection::ALL, Selection::of_folders(["ice"]));
        let (mut passed, mut feed) = (Passed::default(), Feed::default());
        feed.overlap = overlap;
        feed.allow_following(false, &Version::default());
        passed.review(&mut feed);
        passed.add(&run(&keystrokes(10)));
        assert!(feed.follows && feed.theirs.have.is_empty());
        (passed, feed)
    }

    fn owe(feed: &mut Feed) {
        feed.owe(DocId(0), &Checkpoint::default(), false);
    }

    #[test]
    fn a_feed_that_falls_into_debt_counts_what_passed_before_that_and_nothing_after() {
        let ((mut passed, mut feed), changes) = (follower(), keystrokes(20));
        owe(&mut feed);
        passed.leave(&mut feed, &run(&changes[10..13]));
        passed.add(&run(&changes[10..]));
        passed.review(&mut feed);
        passed.trim(&Checkpoint { index: Index(2), cut: ids(0..15).into() }, [&mut feed].into_iter());
        assert_eq!(feed.theirs.have, ids(0..13));
    }

    #[test]
    fn a_feed_that_was_not_told_of_a_checkpoint_loses_nothing_when_that_is_left_out() {
        let (mut passed, mut feed) = follower();
        passed.trim(&Checkpoint { index: Index(2), cut: ids(0..6).into() }, [&mut feed].into_iter());
        assert_eq!((&passed.ids, &feed.theirs.have), (&ids(6..10), &ids(0..10)));
    }

    #[test]
    fn a_follower_is_not_sent_back_what_it_has_sent() {
        let ((_, mut feed), changes) = (follower(), keystrokes(12));
        feed.note_heard(changes[10].span());
        assert_eq!([10, 11].map(|at| feed.lacks(DocId(0), changes[at].span())), [false, true]);
    }

    #[test]
    fn ids_that_were_withdrawn_are_sent_when_they_come_again() {
        let ((mut passed, mut feed), (_, mut debtor)) = (follower(), follower());
        owe(&mut debtor);
        passed.review(&mut debtor);
        passed.retract(&ids(0..4), [&mut feed, &mut debtor].into_iter());
        owe(&mut feed);
        passed.review(&mut feed);
        assert_eq!([feed.theirs.have, debtor.theirs.have], [ids(0..4), ids(0..4)]);
    }
}
