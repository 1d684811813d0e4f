//! Sending owed documents, a piece at a time: which goes next, and whether as its changes or as a base.

use super::access::DocAccess;
use super::batcher::Medium;
use super::feed::{Feed, FeedContext, Holdings, Payload, Transfer};
use super::message::{Message, Resumable, TransferLane};
use crate::catch_up::{self, Fingerprint, Form, NetChange, Priority, Recipient, cost};
use crate::change::{DocId, Index};
use crate::ledger::Checkpoint;
use crate::time::Time;
use driftline_text::Id;
use std::cmp::Reverse;

/// How many documents one turn may look at, so that a fast link does not hold up everything else.
const DOCS_PER_TURN: usize = 32;
/// How many times longer a replay may be, if a base would show nobody anything sooner.
const PATIENCE: usize = 30;

impl FeedContext<'_, '_> {
    /// In the form that suits the link.
    fn net_change(&mut self, doc: DocId, recipient: Recipient) -> Option<NetChange> {
        let docs = &mut self.cx.docs;
        let delta = docs.net_change(doc, recipient)?;
        if delta.is_within(&docs.thresholds().limits) {
            return Some(delta);
        }
        docs.counts().bump("delta too heavy, sent as an image");
        docs.net_change(doc, Recipient { takes_images: true, priority: Priority::Low, ..recipient })
    }
}

impl Feed {
    /// Sends what the link has room for, and tells the neighbour how far that has brought it.
    pub fn take_turn(&mut self, turn: &mut FeedContext) {
        if !std::mem::replace(&mut self.announced, true) {
            turn.send(&Message::Feeding { serial: self.serial });
        }
        self.hiding.retain(|doc| self.theirs.previews.contains_key(doc));
        for doc in self.hiding.iter().copied().filter(|&doc| self.can_unhide(doc, turn)).collect::<Vec<_>>() {
            self.owe(doc, &Checkpoint::default(), turn.wanted);
        }
        self.send_leads(turn);
        if self.has_backlog() {
            // Back from an outage, the neighbour should know that it is stale before anything else.
            self.tell_progress(turn);
            self.pay_off(turn);
        }
        self.tell_holds(turn);
        self.tell_progress(turn);
    }

    /// When the oldest base that is not all sent began to go. A replay loses nothing by being cut short.
    pub fn sending_since(&self) -> Option<Time> {
        let began = |transfer: &Transfer| match transfer.payload {
            Payload::Base { began, .. } => Some(began),
            Payload::Changes(_) => None,
        };
        self.transfers.iter().flatten().filter_map(began).min()
    }

    /// Its link has ended, or the neighbour has subscribed afresh.
    pub fn end(self, docs: &mut DocAccess) {
        for Transfer { doc, payload, .. } in self.transfers.into_iter().flatten() {
            if let Payload::Base { change, fingerprint: Some(fingerprint), .. } = payload {
                docs.keep_interrupted_base(doc, fingerprint, *change);
            }
        }
    }

    /// For a copy that holds `level`. Rather than the newest, one that has partly arrived, if that reaches `least`.
    fn net_change(
        &self,
        doc: DocId,
        level: &Checkpoint,
        least: Index,
        priority: Priority,
        turn: &mut FeedContext,
    ) -> Option<NetChange> {
        let suits = |fingerprint, change: &NetChange| {
            self.theirs.partial.contains_key(&fingerprint)
                && [Index(0), level.index].contains(&change.since.index)
                && change.at.index >= least
                && (priority != Priority::Low || !change.form.is_preview())
        };
        let interrupted = turn.cx.docs.take_interrupted_base(doc, suits);
        let (Holdings { have, staged, .. }, takes_images) = (&self.theirs, turn.batcher.medium == Medium::Local);
        interrupted.or_else(|| turn.net_change(doc, Recipient { level, have, priority, least, staged, takes_images }))
    }

    /// Sends owed documents while the link has room.
    fn pay_off(&mut self, turn: &mut FeedContext) {
        // A document's replay must not pass its earlier changes.
        turn.batcher.drain_low_priority(turn.cx.now, turn.cx.network);
        let (mut looked_at, batched) = (0, turn.batcher.batch_bytes());
        while self.has_backlog() && looked_at < DOCS_PER_TURN && turn.has_room() && self.leads.offers.is_empty() {
            let urgent = self.transfers[TransferLane::Wanted as usize].is_some() || !self.wanted_queue.is_empty();
            let lane = if urgent { TransferLane::Wanted } else { self.ordinary_lane() };
            let doc = match self.transfers[lane as usize].take() {
                Some(transfer) => {
                    let is_base = matches!(transfer.payload, Payload::Base { .. });
                    let done = self.continue_transfer(lane, transfer, turn);
                    // After its base, a wanted document goes to the back of the queue: the next one's base is likely to
                    // show more edits for its bytes than this one's journal.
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
        if turn.batcher.batch_bytes() > batched {
            turn.batcher.send_batch(turn.cx.now, turn.cx.network);
        }
    }

    /// Markers can take minutes, so a document that falls behind meanwhile passes them in the other lane.
    fn ordinary_lane(&self) -> TransferLane {
        let under_way = self.transfers[TransferLane::Ordinary as usize].as_ref();
        let only_markers =
            under_way.is_some_and(|it| self.theirs.previews.contains_key(&it.doc) || self.leads.is_shown(it.doc));
        if only_markers && !self.queue.is_empty() { TransferLane::Wanted } else { TransferLane::Ordinary }
    }

    /// Of the wanted documents, the one that shows the most edits for its bytes goes first, and then the cheapest.
    fn next_doc(&mut self, turn: &FeedContext) -> Option<DocId> {
        let docs = &turn.cx.docs;
        let rank = |doc| {
            let level = self.level(doc).index;
            let turnover = if level < docs.shown(doc).index { cost::turnover(docs, doc) } else { 0 };
            (Reverse(turnover), cost::bytes_from(docs, doc, level))
        };
        if let Some(at) = (0..self.wanted_queue.len()).min_by_key(|&at| rank(self.wanted_queue[at])) {
            return Some(self.wanted_queue.swap_remove(at));
        }
        // A parent never says which documents it wants. So towards the root the busiest go first, as most people have
        // those open.
        let busiest =
            (0..self.queue.len()).filter(|_| turn.upward).min_by_key(|&at| Reverse(docs.demand.heat(self.queue[at])));
        self.queue.remove(busiest.unwrap_or(0)).or_else(|| self.marker_queue.pop_front())
    }

    fn begin_transfer(&mut self, lane: TransferLane, doc: DocId, turn: &mut FeedContext) -> Option<Transfer> {
        if self.owed.contains_key(&doc) && self.offers_lead(doc, turn) {
            return None;
        }
        let (unhides, docs) = (self.can_unhide(doc, turn), &mut turn.cx.docs);
        if !self.owed.contains_key(&doc) || !(unhides || self.lacks_any_of(doc, docs)) {
            self.owed.remove(&doc);
            self.note_paid(doc, docs);
            return self.begin_markers(lane, doc, turn);
        }
        if self.leads.is_shown(doc) && (lane == TransferLane::Wanted || !self.queue.is_empty()) {
            self.marker_queue.extend((!self.marker_queue.contains(&doc)).then_some(doc));
            return None;
        }
        if self.owes_whole(doc, docs) {
            let least = self.theirs.lost[&doc].max(self.whole_level(doc).index);
            let able = docs.level(doc).index >= least && docs.is_whole(doc);
            let change =
                able.then(|| self.net_change(doc, &Checkpoint::default(), least, Priority::Low, turn)).flatten();
            return self.begin_base(lane, doc, change, turn);
        }
        let level = self.level(doc);
        if unhides {
            docs.counts().bump("preview renewed");
        } else if !cost::needs_base(docs, doc, level.index) {
            let known = |id: Id| self.has(id.into()) || level.cut.contains(id);
            let mut replay = docs.replay(doc, known);
            if replay.is_complete && self.can_journal(doc, docs) {
                docs.replay_lead(doc, known, &mut replay);
            }
            // A net change is hardly smaller than a replay, and has every peer downstream write the whole base again.
            // It pays if someone is waiting and it can be a preview, but a second preview would come whole.
            let is_awaited =
                turn.batcher.is_thin() && turn.wanted.contains(&doc) && !self.theirs.previews.contains_key(&doc);
            let patience = if is_awaited { 1 } else { PATIENCE };
            let most = patience * docs.thresholds().replay_changes;
            if replay.settled <= most || !docs.is_whole(doc) {
                let level = if replay.is_complete { docs.shown(doc) } else { level }.clone();
                return Some(Transfer { doc, payload: Payload::Changes(replay), level });
            }
        }
        let priority = match (turn.batcher.is_thin(), turn.wanted.contains(&doc)) {
            (false, _) => Priority::Low,
            (true, false) => Priority::Normal,
            (true, true) => Priority::High,
        };
        let beaten = self.theirs.previews.get(&doc).filter(|_| unhides).map_or(level.index, |preview| preview.at);
        let change = self.net_change(doc, self.whole_level(doc), Index(beaten.0 + 1), priority, turn);
        // After damage, a preview may be all that is left here, and older than what the neighbour lacks.
        let change = change.filter(|change| !change.form.is_preview() || change.at.index > beaten);
        let is_newcomer = self.theirs.held.index == Index(0);
        let change = change.or_else(|| catch_up::missing(&turn.cx.docs, doc).filter(|_| is_newcomer));
        self.begin_base(lane, doc, change, turn)
    }

    /// The document is live. If that is only thanks to a preview, its markers follow once nothing else is owed.
    fn begin_markers(&mut self, lane: TransferLane, doc: DocId, turn: &mut FeedContext) -> Option<Transfer> {
        let needed = self.theirs.previews.get(&doc)?.at;
        if self.transfers.iter().flatten().any(|transfer| transfer.doc == doc) {
            return None;
        }
        if lane == TransferLane::Wanted || !self.queue.is_empty() {
            self.marker_queue.extend((!self.marker_queue.contains(&doc)).then_some(doc));
            return None;
        }
        let docs = &turn.cx.docs;
        let able = docs.level(doc).index >= needed && docs.is_whole(doc);
        let change = able.then(|| self.net_change(doc, self.whole_level(doc), Index(0), Priority::Low, turn)).flatten();
        self.begin_base(lane, doc, change, turn)
    }

    fn begin_base(
        &mut self,
        lane: TransferLane,
        doc: DocId,
        change: Option<NetChange>,
        turn: &mut FeedContext,
    ) -> Option<Transfer> {
        let Some(change) = change else {
            self.parked.push(doc);
            return None;
        };
        turn.batcher.date(doc, turn.cx);
        let [since, at, purged] =
            [&change.since, &change.at, &change.purged].map(|checkpoint| turn.batcher.mention(checkpoint));
        let name = turn.cx.docs.name(doc).clone();
        let (form, level, len) = (change.form, change.at.clone(), change.bytes.len() as u32);
        let is_long = turn.batcher.is_thin() && change.bytes.len() > turn.cx.docs.thresholds().resumable_bytes;
        let fingerprint = is_long.then(|| Fingerprint::of(&change.bytes));
        let skipped = fingerprint.and_then(|it| self.theirs.partial.remove(&it)).filter(|&it| it < len).unwrap_or(0);
        let resumable = fingerprint.map(|fingerprint| Resumable { fingerprint, skipped });
        turn.send(&Message::Base { lane, doc: &name, since, at, purged, form, len, resumable });
        let payload =
            Payload::Base { change: Box::new(change), fingerprint, sent: skipped as usize, began: turn.cx.now };
        Some(Transfer { doc, payload, level })
    }

    /// Sends one piece. Returns the document if that was the last, since it may have changed in the meantime.
    fn continue_transfer(
        &mut self,
        lane: TransferLane,
        mut transfer: Transfer,
        turn: &mut FeedContext,
    ) -> Option<DocId> {
        let (doc, piece_bytes) = (transfer.doc, turn.cx.docs.thresholds().piece_bytes);
        match &mut transfer.payload {
            Payload::Base { change, sent, .. } => {
                let bytes = &change.bytes;
                let piece = &bytes[*sent..bytes.len().min(*sent + piece_bytes)];
                turn.send(&Message::Piece { lane, bytes: piece });
                *sent += piece.len();
                if *sent == bytes.len() {
                    if let Form::Part(joint) = change.form {
                        self.theirs.staged.retain(|&chain| Some(chain) != joint.follows);
                        self.theirs.staged.extend(joint.through);
                    }
                    if change.form != Form::Missing && !change.form.is_staged() {
                        self.theirs.lost.remove(&doc);
                    }
                    self.note_base(doc, &transfer.level, change.form);
                    return Some(doc);
                }
            }
            Payload::Changes(replay) => {
                turn.batcher.date(doc, turn.cx);
                while turn.batcher.batch_bytes() < piece_bytes
                    && let Some(change) = replay.take()
                {
                    // The other lane may have been at the same document.
                    if !self.has(change.span()) {
                        turn.batcher.push(turn.cx.network, doc, turn.cx.docs.name(doc), &change);
                        self.note_change(change.span());
                    }
                }
                if turn.batcher.batch_bytes() >= piece_bytes {
                    turn.batcher.send_batch(turn.cx.now, turn.cx.network);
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
