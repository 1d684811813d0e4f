//! The ids of the changes that this peer makes. Every start draws new streams, so an old disk never uses an id twice.
//!
//! A machine that is reverted with its memory has had no start. What the fleet says of these streams can prove that.

use super::samples::{Heard, Sample, Written};
use crate::change::{Change, Index};
use crate::env::Env;
use crate::identity::PeerId;
use crate::ledger::{Ledger, group_after, groups_that_a_stream_lasts};
use crate::naming::sealed_by;
use crate::store::{Kind, Slot, Store};
use crate::time::Time;
use driftline_text::{Id, StreamId, Version};
use rand::Rng;
use serde::{Deserialize, Serialize};

const PAST: Slot = Kind::EarlierLives.slot(1);

/// What becomes of a new change.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    Sent,
    /// It is dead at birth. Those have a stream of their own, so that they leave no gap among the others.
    Stranded,
    /// It is sent, and is to a document's seals. Those travel apart from their document, so in one stream with it each would
    /// leave a gap in every version that has the one and not yet the other: two million after three days of busy typing.
    SentApart,
}

/// What has been written with this memory.
#[derive(Default, Serialize, Deserialize)]
struct Past {
    used: Version,
    written: Written,
    /// The first checkpoint that was seen to have any of that. No earlier start can have acknowledged it.
    first_cut: Option<Index>,
}

/// The streams that this peer is writing.
#[derive(Default)]
pub struct Streams {
    /// The next id for each [`Fate`].
    next: [Option<Id>; 3],
    /// How many changes to seals have been made since the start.
    seal_changes: usize,
    /// How many groups after the first a new stream is, at least.
    group: u16,
    past: Past,
    /// For the neighbours, whose memories may go back too.
    pub heard: Heard,
    last_used: Option<Time>,
    /// From outside the peer's memory, for the next stream. A machine that is reverted would draw the same one again.
    fresh_seed: u64,
}

impl Streams {
    /// When this peer last made a change.
    pub fn last_used(&self) -> Option<Time> {
        self.last_used
    }

    /// Whether it is still being written, and so was drawn since the start.
    pub fn is_open(&self, stream: StreamId) -> bool {
        self.next.iter().flatten().any(|next| next.stream == stream)
    }

    /// Ends a stream that is sent if it has lost a change among `dead`, so that nothing new follows what is dead.
    pub fn abandon(&mut self, dead: &Version) {
        self.end_if_sent(|next| dead.has_stream(next.stream));
        // They will be issued again, with other anchors.
        self.past.written.forget(dead);
    }

    /// Ends every stream. The next change begins a new one.
    pub fn end(&mut self) {
        self.next = [None; 3];
    }

    /// Ends every stream, and has the next start go on looking for proof of a revert.
    pub fn hand_on(&mut self, store: &mut Store) {
        self.end();
        store.save(PAST, &self.past);
    }

    /// At a start, takes what the last one has handed on. That `is_current` unless the disk may be an old one.
    pub fn take_over(&mut self, store: &mut Store, is_current: bool) {
        let past = store.try_load(PAST);
        if !matches!(past, Ok(None)) {
            store.delete(PAST);
        }
        self.past = past.ok().flatten().filter(|_| is_current).unwrap_or_default();
    }

    /// Ends every stream and forgets them. Returns the ids that were used, and the last seed from the system.
    pub fn start_over(&mut self) -> (Version, u64) {
        self.end();
        (std::mem::take(&mut self.past).used, self.fresh_seed)
    }

    /// Whether `theirs` has more of a stream than this memory has written.
    pub fn is_outrun_by(&self, theirs: &Version) -> bool {
        self.past.used.spans().any(|ids| theirs.contains(ids.end()))
    }

    /// Whether a neighbour has had another change under an id that this memory has used.
    pub fn is_belied_by(&self, sample: &Sample) -> bool {
        self.past.written.differs_from(sample)
    }

    /// Whether the ledger has more of a stream too, or shows that another life of `me` has acknowledged more than this one has `held`.
    pub fn is_outrun_in(&mut self, ledger: &Ledger, me: Option<PeerId>, held: Index) -> bool {
        let row = me.map_or(Index(0), |me| ledger.row(me));
        let Past { used, written, first_cut } = &mut self.past;
        written.forget(&ledger.newest().cut);
        let checkpoints = [ledger.stable(), ledger.newest()];
        *first_cut = first_cut.or_else(|| Some(checkpoints.into_iter().find(|it| used.overlaps(&it.cut))?.index));
        row > held && first_cut.is_some_and(|first| row >= first) || self.is_outrun_by(&ledger.newest().cut)
    }

    /// Makes the next stream depend on `seed`.
    pub fn stir(&mut self, seed: u64) {
        self.fresh_seed = seed;
    }

    /// The last that was stirred in.
    pub fn fresh_seed(&self) -> u64 {
        self.fresh_seed
    }

    /// Follows a reading of the ledger, to choose the group of the next stream, and to end one whose group is old.
    pub(super) fn follow_groups(&mut self, env: &mut Env, ledger: &Ledger) {
        self.group = group_after(&ledger.newest().cut, env.thresholds.group_streams);
        let newest = StreamId::grouped(self.group, 0, 0).group();
        let lasts = groups_that_a_stream_lasts(ledger, env.thresholds.group_streams);
        if self.end_if_sent(|next| newest.saturating_sub(next.stream.group()) > lasts) {
            env.counts.bump("stream ended with its group");
        }
    }

    /// Returns whether any stream that is sent `is_due` to end.
    fn end_if_sent(&mut self, is_due: impl Fn(&mut Id) -> bool) -> bool {
        [Fate::Sent, Fate::SentApart].map(|fate| self.next[fate as usize].take_if(&is_due)) != [None; 2]
    }

    /// That of a living change to `doc`. Every peer keeps each stream for ever, so a few seals do not get one of their own.
    pub(super) fn fate_in(&self, doc: &str, env: &Env) -> Fate {
        let is_apart = self.seal_changes >= env.thresholds.subscription_holes && sealed_by(doc).is_some();
        if is_apart { Fate::SentApart } else { Fate::Sent }
    }

    /// Where the next change begins. It is not used up until [`Streams::advance`].
    pub(super) fn next_id(&mut self, fate: Fate, me: PeerId, have: &Version, env: &mut Env) -> Id {
        let next = &mut self.next[fate as usize];
        loop {
            // Only a machine that was reverted to a snapshot, memory and all, can find that its next id has been used.
            match *next {
                Some(id) if !have.contains(id) => return id,
                _ => {
                    // A peer that starts again and again while it is cut off fills groups by itself.
                    let group = self.group.max(group_after(have, env.thresholds.group_streams));
                    let random = ((env.rng.random::<u64>() ^ self.fresh_seed) >> u32::BITS) as u32;
                    *next = Some(Id { stream: StreamId::grouped(group, me.0, random), counter: 0 });
                }
            }
        }
    }

    pub(super) fn advance(&mut self, fate: Fate, doc: &str, change: &Change, now: Time) {
        let used = change.span();
        if fate == Fate::Sent {
            self.past.written.note(doc, change);
        }
        self.seal_changes += usize::from(sealed_by(doc).is_some());
        (self.next[fate as usize], self.last_used) = (Some(used.end()), Some(now));
        self.past.used.insert(used);
    }
}
