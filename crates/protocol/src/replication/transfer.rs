//! Paying off owed documents, a piece at a time.

use super::feed::{Feed, Turn};
use super::message::{Lane, Message, Resumable};
use crate::change::{DocId, Index};
use crate::ledger::Checkpoint;
use crate::library::{Fingerprint, Form, Haste, Library, NetChange, Replay};
use crate::time::Time;
use driftline_text::Version;
use std::cmp::Reverse;

/// How many documents one turn may look at, so that a fast link does not hold up everything else.
const DOCS_PER_TURN: usize = 32;
/// How many times longer a replay may be, if a base would show nobody anything sooner.
const PATIENCE: usize = 30;

pub enum Cargo {
    Base { change: Box<NetChange>, fingerprint: Option<Fingerprint>, sent: usize, began: Time },
    Changes(Replay),
}

pub struct Transfer {
    pub doc: DocId,
    pub cargo: Cargo,
    /// What the neighbour's copy will show once this has arrived.
    level: Checkpoint,
}

impl Turn<'_, '_> {
    /// In the form that suits the link.
    fn net_change(&mut self, doc: DocId, level: &Checkpoint, have: &Version, haste: Haste) -> Option<NetChange> {
        let library = &mut *self.cx.library;
        if self.outbox.local {
            return library.image(doc);
        }
        let delta = library.delta(doc, level, have, haste)?;
        if delta.is_within(&library.thresholds.limits) {
            return Some(delta);
        }
        library.counts.bump("delta too heavy, sent as an image");
        library.image(doc)
    }
}

impl Feed {
    /// When the oldest base that is not all sent began to go. A replay loses nothing by being cut short.
    pub fn sending_since(&self) -> Option<Time> {
        let began = |transfer: &Transfer| match transfer.cargo {
            Cargo::Base { began, .. } => Some(began),
            Cargo::Changes(_) => None,
        };
        self.transfers.iter().flatten().filter_map(began).min()
    }

    /// Its link has ended, or the neighbour has subscribed afresh.
    pub fn end(self, library: &mut Library) {
        for Transfer { doc, cargo, .. } in self.transfers.into_iter().flatten() {
            if let Cargo::Base { change, fingerprint: Some(fingerprint), .. } = cargo {
                library.keep_interrupted_base(doc, fingerprint, *change);
            }
        }
    }

    /// For a copy that holds `level`. Rather than the newest, one that has partly arrived, if that reaches `least`.
    fn net_change(
        &self,
        doc: DocId,
        level: &Checkpoint,
        least: Index,
        haste: Haste,
        turn: &mut Turn,
    ) -> Option<NetChange> {
        let suits = |fingerprint, change: &NetChange| {
            self.theirs.partial.contains_key(&fingerprint)
                && [Index(0), level.index].contains(&change.since.index)
                && change.at.index >= least
                && (haste != Haste::None || !change.form.is_preview())
        };
        let interrupted = turn.cx.library.take_interrupted_base(doc, suits);
        interrupted.or_else(|| turn.net_change(doc, level, &self.theirs.have, haste))
    }

    pub(super) fn pay_off(&mut self, turn: &mut Turn) {
        // A document's replay must not pass its earlier changes.
        turn.outbox.clear_siding(turn.cx.now, turn.cx.network);
        let (mut looked_at, batched) = (0, turn.outbox.batch_bytes());
        while self.has_backlog() && looked_at < DOCS_PER_TURN && turn.cx.network.room(turn.outbox.link) > 0 {
            let urgent = self.transfers[Lane::Wanted as usize].is_some() || !self.wanted_queue.is_empty();
            let lane = if urgent { Lane::Wanted } else { self.ordinary_lane() };
            let doc = match self.transfers[lane as usize].take() {
                Some(transfer) => {
                    let is_base = matches!(transfer.cargo, Cargo::Base { .. });
                    let done = self.continue_transfer(lane, transfer, turn);
                    // The journal that follows a base shows fewer edits for its bytes than the next base may.
                    let waits = |doc: &DocId| is_base && turn.wanted.contains(doc) && !self.wanted_queue.is_empty();
                    let (waiting, next) = (done.filter(waits), done.filter(|doc| !waits(doc)));
                    self.wanted_queue.extend(waiting);
                    next
                }
                None => self.next_doc(turn),
            };
            if let Some(doc) = doc {
                looked_at += 1;
                self.transfers[lane as usize] = self.begin_transfer(lane, doc, turn);
            }
        }
        if turn.outbox.batch_bytes() > batched {
            turn.outbox.send_batch(turn.cx.now, turn.cx.network);
        }
    }

    /// Markers can take minutes, so a document that falls behind meanwhile passes them in the other lane.
    fn ordinary_lane(&self) -> Lane {
        let under_way = self.transfers[Lane::Ordinary as usize].as_ref();
        let only_markers = under_way.is_some_and(|transfer| self.theirs.previews.contains_key(&transfer.doc));
        if only_markers && !self.queue.is_empty() { Lane::Wanted } else { Lane::Ordinary }
    }

    /// Of the wanted documents, the one that shows the most edits for its bytes goes first, and then the cheapest.
    fn next_doc(&mut self, turn: &Turn) -> Option<DocId> {
        let library = &*turn.cx.library;
        let cost = |doc| {
            let level = self.level(doc).index;
            let turnover = if level < library.shown(doc).index { library.turnover(doc) } else { 0 };
            (Reverse(turnover), library.cost_from(doc, level))
        };
        if let Some(at) = (0..self.wanted_queue.len()).min_by_key(|&at| cost(self.wanted_queue[at])) {
            return Some(self.wanted_queue.swap_remove(at));
        }
        // No wishes come from above, but the busiest documents are those that most people have open.
        let busiest =
            (0..self.queue.len()).filter(|_| turn.upward).min_by_key(|&at| Reverse(library.heat(self.queue[at])));
        self.queue.remove(busiest.unwrap_or(0)).or_else(|| self.marker_queue.pop_front())
    }

    fn begin_transfer(&mut self, lane: Lane, doc: DocId, turn: &mut Turn) -> Option<Transfer> {
        let (unhides, library) = (self.can_unhide(doc, turn), &mut *turn.cx.library);
        if !self.owed.contains_key(&doc) || !(unhides || self.lacks_any_of(doc, library)) {
            self.owed.remove(&doc);
            return self.begin_markers(lane, doc, turn);
        }
        if self.owes_whole(doc, library) {
            let least = self.theirs.lost[&doc].max(self.whole_level(doc).index);
            let able = library.level(doc).index >= least && library.is_whole(doc);
            let change = able.then(|| self.net_change(doc, &Checkpoint::default(), least, Haste::None, turn)).flatten();
            return self.begin_base(lane, doc, change, turn);
        }
        let level = self.level(doc);
        if unhides {
            library.counts.bump("preview renewed");
        } else if !library.needs_base(doc, level.index) {
            let replay = library.news_for(doc, |id| self.has(id.into()) || level.cut.contains(id));
            // A net change is hardly smaller than a replay, and has every peer downstream write the whole base again.
            // It pays if someone is waiting and it can be a preview, but a second preview would come whole.
            let is_awaited = turn.outbox.thin && turn.wanted.contains(&doc) && !self.theirs.previews.contains_key(&doc);
            let patience = if is_awaited { 1 } else { PATIENCE };
            let most = library.most_replayed(doc).max(patience * library.thresholds.replay_changes);
            if replay.settled <= most || !library.is_whole(doc) {
                let level = if replay.is_complete { library.shown(doc) } else { level }.clone();
                return Some(Transfer { doc, cargo: Cargo::Changes(replay), level });
            }
        }
        let haste = match (turn.outbox.thin, turn.wanted.contains(&doc)) {
            (false, _) => Haste::None,
            (true, false) => Haste::Some,
            (true, true) => Haste::Much,
        };
        let change = self.net_change(doc, self.whole_level(doc), Index(level.index.0 + 1), haste, turn);
        let is_newcomer = self.theirs.held.index == Index(0);
        let change = change.or_else(|| turn.cx.library.missing(doc).filter(|_| is_newcomer));
        self.begin_base(lane, doc, change, turn)
    }

    /// The document is live. If that is only thanks to a preview, its markers follow once nothing else is owed.
    fn begin_markers(&mut self, lane: Lane, doc: DocId, turn: &mut Turn) -> Option<Transfer> {
        let needed = self.theirs.previews.get(&doc)?.at;
        if self.transfers.iter().flatten().any(|transfer| transfer.doc == doc) {
            return None;
        }
        if lane == Lane::Wanted || !self.queue.is_empty() {
            self.marker_queue.extend((!self.marker_queue.contains(&doc)).then_some(doc));
            return None;
        }
        let library = &mut *turn.cx.library;
        let able = library.level(doc).index >= needed && library.is_whole(doc);
        let change = able.then(|| self.net_change(doc, self.whole_level(doc), needed, Haste::None, turn)).flatten();
        self.begin_base(lane, doc, change, turn)
    }

    fn begin_base(&mut self, lane: Lane, doc: DocId, change: Option<NetChange>, turn: &mut Turn) -> Option<Transfer> {
        let Some(change) = change else {
            self.parked.push(doc);
            return None;
        };
        turn.outbox.date(doc, turn.cx);
        let [since, at, purged] =
            [&change.since, &change.at, &change.purged].map(|checkpoint| turn.outbox.mention(checkpoint));
        let name = turn.cx.library.name(doc).clone();
        let (form, level, len) = (change.form, change.at.clone(), change.bytes.len() as u32);
        let is_long = turn.outbox.thin && change.bytes.len() > turn.cx.library.thresholds.resumable_bytes;
        let fingerprint = is_long.then(|| Fingerprint::of(&change.bytes));
        let skipped = fingerprint.and_then(|it| self.theirs.partial.remove(&it)).filter(|&it| it < len).unwrap_or(0);
        let resumable = fingerprint.map(|fingerprint| Resumable { fingerprint, skipped });
        turn.send(&Message::Base { lane, doc: &name, since, at, purged, form, len, resumable });
        let cargo = Cargo::Base { change: Box::new(change), fingerprint, sent: skipped as usize, began: turn.cx.now };
        Some(Transfer { doc, cargo, level })
    }

    /// Sends one piece. Returns the document if that was the last, since it may have changed in the meantime.
    fn continue_transfer(&mut self, lane: Lane, mut transfer: Transfer, turn: &mut Turn) -> Option<DocId> {
        let (doc, piece_bytes) = (transfer.doc, turn.cx.library.thresholds.piece_bytes);
        match &mut transfer.cargo {
            Cargo::Base { change, sent, .. } => {
                let bytes = &change.bytes;
                let piece = &bytes[*sent..bytes.len().min(*sent + piece_bytes)];
                turn.send(&Message::Piece { lane, bytes: piece });
                *sent += piece.len();
                if *sent == bytes.len() {
                    if change.form != Form::Missing {
                        self.theirs.lost.remove(&doc);
                    }
                    self.note_base(doc, &transfer.level, change.form.is_preview());
                    return Some(doc);
                }
            }
            Cargo::Changes(replay) => {
                turn.outbox.date(doc, turn.cx);
                while turn.outbox.batch_bytes() < piece_bytes
                    && let Some(change) = replay.take()
                {
                    // The other lane may have been at the same document.
                    if !self.has(change.span()) {
                        turn.outbox.push(turn.cx.network, doc, turn.cx.library.name(doc), &change);
                        self.note_change(change.span());
                    }
                }
                if turn.outbox.batch_bytes() >= piece_bytes {
                    turn.outbox.send_batch(turn.cx.now, turn.cx.network);
                }
                if replay.is_done() {
                    if let Some(level) = self.owed.get_mut(&doc).filter(|level| level.index < transfer.level.index) {
                        *level = transfer.level;
                    }
                    return Some(doc);
                }
            }
        }
        self.transfers[lane as usize] = Some(transfer);
        None
    }
}
