//! Telling a neighbour how far it has come: the checkpoint that it now holds, and what is still owed.

use super::feed::{Feed, FeedContext};
use super::freshness::{Flow, Freshness};
use super::message::Message;
use crate::change::{DocId, Index};
use crate::ledger::Checkpoint;
use crate::time::Time;
use driftline_rules::Rule;
use std::time::Duration;

const PROGRESS_PACE: Duration = Duration::from_secs(1);
/// More documents than this that cannot be sent are only counted.
const MOST_NAMED: u32 = 32;

impl Feed {
    pub fn deadline(&self) -> Time {
        let settled = self.owed.is_empty() && self.told.owed.as_ref().is_some_and(|(count, ..)| *count == 0);
        if settled { Time::NEVER } else { self.told.progress_at }
    }

    /// The neighbour no longer believes what it was last told that it is owed.
    pub(super) fn tell_again(&mut self) {
        (self.told.witness, self.told.owed, self.told.progress_at) = Default::default();
    }

    /// With a newer checkpoint, this peer may be able to send what it could not. If not, that is parked again in the same
    /// turn, so that the link still counts as idle.
    pub(super) fn retry_if_newer(&mut self, turn: &FeedContext) {
        if self.told.looked < turn.cx.docs.progress.held().index {
            self.unpark();
            for doc in Vec::from_iter(self.remnants.keys().copied().filter(|doc| self.theirs.lost.contains_key(doc))) {
                self.owe(doc, &Checkpoint::default(), turn.is_wanted(doc));
            }
        }
    }

    pub(super) fn tell_holds(&mut self, turn: &mut FeedContext) {
        let held = turn.cx.docs.progress.held();
        let newer = std::mem::replace(&mut self.told.looked, held.index) < held.index;
        let indebted = !self.owed.is_empty() || !self.theirs.previews.is_empty();
        let cannot_say = self.overlap.lacks_theirs && Rule::HoldsWithinFolders.holds();
        if held.index <= self.theirs.held.index || (indebted && !newer) || cannot_say {
            return;
        }
        let levels = self.owed.keys().chain(self.theirs.previews.keys()).map(|&doc| self.whole_level(doc));
        let least = levels.fold(held, |least, level| if level.index < least.index { level } else { least }).clone();
        // From before a write-off, this peer may not even know of all the documents that the checkpoint had.
        let is_written_off = !turn.cx.docs.progress.write_offs(least.index, held.index).is_empty();
        if least.index > self.theirs.held.index && !is_written_off {
            self.note_held(&least);
            turn.batcher.tell_holds(least);
            turn.batcher.follow_delivery(turn.cx.now, turn.cx.network);
        }
    }

    /// Until a neighbour that cleanup has passed by knows a document to be current, all that is typed on it is stranded.
    /// If nobody else has changed it no base comes to say so, and a wanted one should not wait for all the others.
    pub(super) fn tell_levels(&mut self, turn: &mut FeedContext) {
        let stable = turn.cx.docs.stability.stable();
        if turn.upward || self.theirs.held.index >= stable {
            return;
        }
        for &doc in turn.wanted {
            let (docs, known) = (&turn.cx.docs, self.level(doc).index);
            if known >= stable || !docs.is_current(doc) || !self.overlap.served.covers(docs.identity(doc)) {
                continue;
            }
            let has_all = !self.owed.contains_key(&doc)
                && !self.theirs.previews.contains_key(&doc)
                && !self.theirs.lost.contains_key(&doc)
                && !turn.batcher.low_priority.is_in_transit(doc);
            if has_all && docs.progress.write_offs(known, docs.level(doc).index).is_empty() {
                let (name, level) = (docs.identity(doc).clone(), docs.level(doc).clone());
                self.note_level(doc, &level);
                let at = turn.batcher.mention(&level);
                turn.send(&Message::Level { doc: Some(&name), at });
            }
        }
    }

    /// A neighbour with previews holds no newer checkpoint until their markers have come, which can take hours. It is told when
    /// it has all else. Call it after [`Feed::tell_progress`], which notes where the last debt was paid.
    pub(super) fn tell_shown(&mut self, turn: &mut FeedContext) {
        let (docs, held) = (&turn.cx.docs, self.theirs.held.index);
        let shown = docs.progress.shown();
        let is_news = !self.theirs.previews.is_empty() && shown.index > held.max(self.told.shown);
        let has_sent_all = || {
            self.owed.is_empty()
                && self.theirs.lost.is_empty()
                && !self.overlap.lacks_theirs
                && !docs.catalog.has_damage()
                && turn.batcher.low_priority.has_arrived(self.told.paid_at)
                && turn.batcher.low_priority.in_transit().all(|doc| self.theirs.previews.contains_key(&doc))
        };
        if is_news && has_sent_all() {
            let shown = shown.clone();
            self.told.shown = shown.index;
            let at = turn.batcher.mention(&shown);
            turn.send(&Message::Level { doc: None, at });
        }
    }

    fn sends_markers(&self, turn: &FeedContext) -> bool {
        let is_moving = || self.has_backlog() || turn.upstream.is_some_and(Freshness::are_markers_coming);
        !self.theirs.previews.is_empty() && is_moving() || self.told.sends_markers && turn.batcher.has_any_in_transit()
    }

    pub(super) fn tell_progress(&mut self, turn: &mut FeedContext) {
        // A peer that has not joined yet is nobody to be caught up with.
        let joining = !turn.cx.docs.progress.has_caught_up();
        // Nor is one that lacks some of its child's folders, or of those that a disk with no checkpoint needs.
        let falls_short = self.overlap.lacks_theirs && (!turn.upward || self.theirs.held.index == Index(0));
        let debt =
            turn.upstream.map_or(0, Freshness::behind).max((joining || falls_short).into()) + self.owed.len() as u32;
        // This word overtakes bulk, so a debt counts until what paid it has arrived.
        let queue = &turn.batcher.low_priority;
        let vouches_anew = self.told.witness.as_ref() != Some(turn.witness) || self.told.withheld != *turn.withheld;
        if vouches_anew {
            (self.told.witness, self.told.owed) = (Some(turn.witness.clone()), None);
            self.told.withheld.clone_from(turn.withheld);
        }
        if std::mem::replace(&mut self.told.was_in_debt, debt > 0) || debt > 0 || vouches_anew {
            self.told.paid_at = queue.end();
        }
        let is_arriving = !queue.has_arrived(self.told.paid_at);
        if (debt > 0 || is_arriving) && turn.cx.now < self.told.progress_at {
            return;
        }
        // While nothing is owed this is put off again and again, so the neighbour hears only of a debt that lasts a
        // second.
        self.told.progress_at = turn.cx.now + PROGRESS_PACE;
        let arriving = queue.in_transit().filter(|doc| is_arriving && !self.owed.contains_key(doc)).count();
        let count = debt + arriving as u32;
        let is_fresh = |doc: &DocId| {
            !self.owed.contains_key(doc)
                && !queue.is_in_transit(*doc)
                && self.overlap.served.covers(turn.cx.docs.identity(*doc))
                && turn.upstream.map_or(!joining, |upstream| upstream.is_fresh(*doc))
        };
        let fresh =
            if count > 0 && !turn.upward { turn.wanted.iter().copied().filter(is_fresh).collect() } else { Vec::new() };
        let is_stuck = count > 0
            && !is_arriving
            && !self.has_backlog()
            && self.left_to_others.is_empty()
            && self.theirs.paused.is_empty()
            && turn.upstream.is_none_or(Freshness::is_stuck);
        let flow = match turn.upstream.map_or(Some(&[][..]), Freshness::stuck_on) {
            _ if !is_stuck => Flow::Moving,
            Some(above) if count <= MOST_NAMED && !joining && !falls_short && !turn.upward => {
                let here = self.owed.keys().map(|&doc| turn.cx.docs.identity(doc).to_string());
                Flow::StuckOn(here.chain(above.iter().cloned()).collect())
            }
            _ => Flow::Stuck,
        };
        let (sends_markers, in_doubt) = (self.sends_markers(turn), turn.in_doubt);
        if (self.told.sends_markers, self.told.in_doubt) != (sends_markers, in_doubt)
            || self.told.owed.as_ref().is_none_or(|told| (told.0, &told.1, &told.2) != (count, &flow, &fresh))
        {
            let names = fresh.iter().map(|&doc| turn.cx.docs.identity(doc).to_string()).collect();
            let (withheld, witness) = (turn.withheld.clone(), turn.witness.clone());
            turn.send(&Message::Owed {
                count,
                flow: flow.clone(),
                fresh: names,
                withheld,
                witness,
                sends_markers,
                in_doubt,
            });
            (self.told.sends_markers, self.told.in_doubt) = (sends_markers, in_doubt);
            self.told.owed = Some((count, flow, fresh));
        }
    }
}
