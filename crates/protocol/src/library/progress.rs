//! How far the library has come: the ledger that it has read, the checkpoint that it holds, and what it may discard.

use super::Library;
use super::refresh::SILENCE;
use crate::api::Witness;
use crate::change::Index;
use crate::identity::PeerId;
use crate::ledger::{Checkpoint, Ledger, Row, Standing, WriteOff};
use crate::store::{Kind, Store};
use driftline_rules::Rule;
use driftline_text::{Span, Version};
use std::collections::BTreeMap;

const HELD: u32 = 0;
const PURGE: u32 = 1;
const READ: u32 = 2;
pub const DEFERRAL: u32 = 3;
const CAUGHT_UP: u32 = 4;

/// A row that owes more than this would swamp the link that has yet to carry those edits, and cannot count before.
const MAX_OWED_SPANS: usize = 256;

pub struct Progress {
    /// Everything that the ledger had killed by this index has been withdrawn.
    pub read: Index,
    /// This peer's newest admission that it has made its reports for.
    pub admitted: Index,
    pub newest: Checkpoint,
    pub stable: Index,
    pub held: Checkpoint,
    /// The newest checkpoint whose markers may go.
    pub purge: Checkpoint,
    /// The checkpoints of bases that are ahead of `held` or `purge`.
    pub cuts: BTreeMap<Index, Checkpoint>,
    /// Oldest first.
    pub write_offs: Vec<WriteOff>,
    /// A neighbour once had nothing more to send. That need not have made up a checkpoint, if others lost their disks.
    has_caught_up: bool,
    /// What stands between `held` and `newest`.
    lacking: Vec<Span>,
    /// A stable checkpoint, and the one that must be held before its markers go.
    awaited: Option<(Checkpoint, Index)>,
    row_due: bool,
    /// The last row owed too much to be sent, so it is made again at the next reading of the ledger.
    row_held_back: bool,
    purge_due: bool,
}

impl Progress {
    pub fn load(store: &mut Store) -> Progress {
        // The records make sense only together, and one may be damaged or have vanished.
        let is_whole =
            store.numbers(Kind::Progress).into_iter().all(|it| store.try_read(Kind::Progress.slot(it)).is_ok());
        let mut index = |number| store.load::<Checkpoint>(Kind::Progress.slot(number)).unwrap_or_default().index;
        if !is_whole || (index(PURGE) > index(HELD) && Rule::HoldBeforePurge.holds()) {
            Library::forget_progress(store);
        }
        for slot in store.numbers(Kind::Cut).into_iter().map(|number| Kind::Cut.slot(number)) {
            if store.try_read(slot).is_err() {
                store.delete(slot);
            }
        }
        let (read, admitted) = store.load(Kind::Progress.slot(READ)).unwrap_or_default();
        let held = store.load(Kind::Progress.slot(HELD)).unwrap_or_default();
        let purge = store.load(Kind::Progress.slot(PURGE)).unwrap_or_default();
        let cuts = store.numbers(Kind::Cut).into_iter().filter_map(|number| store.load(Kind::Cut.slot(number)));
        let cuts = cuts.map(|checkpoint: Checkpoint| (checkpoint.index, checkpoint)).collect();
        let (newest, stable, lacking, awaited) = (Checkpoint::default(), Index(0), Vec::new(), None);
        Progress {
            read,
            admitted,
            newest,
            stable,
            held,
            purge,
            cuts,
            write_offs: Vec::new(),
            has_caught_up: store.try_load(Kind::Progress.slot(CAUGHT_UP)).is_ok_and(|it| it == Some(true)),
            lacking,
            awaited,
            row_due: true,
            row_held_back: false,
            purge_due: true,
        }
    }

    pub fn keep_cut(&mut self, store: &mut Store, checkpoint: &Checkpoint) {
        if checkpoint.index > self.purge.index && self.cuts.insert(checkpoint.index, checkpoint.clone()).is_none() {
            store.save(Kind::Cut.slot(checkpoint.index.0 as u32), checkpoint);
        }
    }
}

impl Library {
    /// How far the library on this disk has read the ledger.
    pub fn read_on(store: &mut Store) -> Index {
        store.try_load(Kind::Progress.slot(READ)).ok().flatten().unwrap_or_default()
    }

    /// For a disk that can no longer vouch for any checkpoint. The peer then joins again, with all that it still has.
    pub fn forget_progress(store: &mut Store) {
        for kind in [Kind::Progress, Kind::Cut] {
            store.numbers(kind).into_iter().for_each(|number| store.delete(kind.slot(number)));
        }
    }

    pub fn read(&self) -> Index {
        self.progress.read
    }

    /// The newest checkpoint whose markers may go.
    pub fn purged(&self) -> &Checkpoint {
        &self.progress.purge
    }

    /// The invariant: a change with a basis older than stable is dead, unless the newest cut has it.
    pub(super) fn is_late(&self, basis: Index, span: Span) -> bool {
        basis < self.progress.stable && !self.progress.newest.cut.covers(span)
    }

    /// Must follow every change to the ledger, before anything else is sent or received (`ledger-first`).
    pub fn read_ledger(&mut self, ledger: &Ledger, me: Option<PeerId>) {
        self.me = me;
        self.progress.write_offs.extend(ledger.write_offs_after(self.progress.newest.index));
        self.progress.newest = ledger.newest().clone();
        let read_in_full = self.read_stable(ledger);
        let before = (self.progress.read, self.progress.admitted);
        self.claiming.refresh_at = self.now + SILENCE;
        self.outcomes.read(ledger, me);
        self.read_give_ups(ledger);
        self.withdraw_dead(ledger, read_in_full);
        self.read_renames(ledger);
        self.audit_receipts();
        let member = me.and_then(|me| ledger.roster().get(me));
        member.into_iter().for_each(|member| self.read_return(ledger, member));
        if let Some(member) = member.filter(|member| member.admitted > before.1) {
            self.progress.admitted = member.admitted;
            self.progress.row_due = true;
        }
        self.progress.read = ledger.index();
        if before != (self.progress.read, self.progress.admitted) {
            self.store.save(Kind::Progress.slot(READ), &(self.progress.read, self.progress.admitted));
        }
        self.progress.lacking = ledger.newest().cut.without(&self.have).spans().collect();
        self.progress.row_due |= self.progress.row_held_back;
        self.progress.purge_due = true;
        self.stranded_may_move();
    }

    /// Every document holds this checkpoint: a neighbour has sent all of it, or it lies within `have`.
    pub fn hold(&mut self, checkpoint: Checkpoint) {
        if checkpoint.index <= self.progress.held.index || checkpoint.index > self.progress.newest.index {
            return;
        }
        self.drop_written_off_docs(checkpoint.index);
        self.note_held(checkpoint);
    }

    pub fn has_caught_up(&self) -> bool {
        self.progress.has_caught_up || self.progress.held.index > Index(0)
    }

    pub fn note_caught_up(&mut self) {
        if !self.has_caught_up() {
            self.progress.has_caught_up = true;
            self.store.save(Kind::Progress.slot(CAUGHT_UP), &true);
        }
    }

    pub(super) fn note_held(&mut self, checkpoint: Checkpoint) {
        self.have.merge(&checkpoint.cut);
        self.store.save(Kind::Progress.slot(HELD), &checkpoint);
        self.witness(|_| Witness::Acknowledged { checkpoint: checkpoint.index, cut: checkpoint.cut.clone() });
        self.progress.held = checkpoint;
        (self.progress.row_due, self.progress.purge_due) = (true, true);
        self.drop_overtaken_previews();
        self.cool();
        self.forget_cuts();
        self.stranded_may_move();
        self.tidy_after_checkpoint();
    }

    /// Holds the newest checkpoint and purges, as far as that has become possible. Returns a row if one is due.
    pub fn advance_progress(&mut self, ledger: &Ledger) -> Option<Row> {
        let passes_write_off = !self.write_offs(self.progress.held.index, self.progress.newest.index).is_empty();
        let progress = &mut self.progress;
        if progress.held.index < progress.newest.index && !passes_write_off {
            while progress.lacking.pop_if(|span| self.have.covers(*span)).is_some() {}
            if progress.lacking.is_empty() {
                self.hold(self.progress.newest.clone());
            }
        }
        if let Some(me) = self.me.filter(|_| self.owes_reports()).and_then(|me| ledger.roster().get(me)) {
            self.report_unharmed(me);
        }
        self.look_at_stranded();
        if std::mem::take(&mut self.progress.purge_due) && (self.deferral.is_none() || !Rule::DeferPurge.holds()) {
            self.advance_purge(ledger);
        }
        let row = std::mem::take(&mut self.progress.row_due).then(|| self.row(ledger))??;
        self.progress.row_held_back = row.owed.spans().count() > MAX_OWED_SPANS;
        (!self.progress.row_held_back).then_some(row)
    }

    /// A row names the edits that it waits for, so it must be made again when one of them may have died.
    pub fn renew_row(&mut self) {
        self.progress.row_due = true;
    }

    fn row(&self, ledger: &Ledger) -> Option<Row> {
        let is_member = |peer| ledger.roster().get(peer).is_some_and(|member| member.standing == Standing::Member);
        let member = self.me.filter(|&me| is_member(me) && self.progress.held.index > Index(0))?;
        // Nobody else can be counted on to hand these in before they become late.
        let is_ours_to_hand_in = |span: &Span| {
            let author = PeerId::author_of(span.start.stream);
            author == member || !is_member(author)
        };
        let owed = self.have.spans().filter(is_ours_to_hand_in).collect::<Version>().without(&self.progress.newest.cut);
        Some(Row { member, acknowledged: self.progress.held.index, owed })
    }

    fn advance_purge(&mut self, ledger: &Ledger) {
        let progress = &mut self.progress;
        let holds = |by: Index| progress.held.index >= by || !Rule::HoldBeforePurge.holds();
        if progress.awaited.is_none() || holds(ledger.newest().index) {
            progress.awaited = Some((ledger.stable().clone(), ledger.newest().index));
        }
        let Some((stable, _)) = progress.awaited.take_if(|(_, by)| holds(*by)) else { return };
        if stable.index <= progress.purge.index || !ledger.all_acknowledged_stable() {
            return;
        }
        self.store.save(Kind::Progress.slot(PURGE), &stable);
        self.witness(|_| Witness::MayDiscard {
            checkpoint: stable.index,
            cut: stable.cut.clone(),
            epoch: ledger.epoch(),
        });
        self.progress.purge = stable;
        self.forget_cuts();
        self.tidy_after_checkpoint();
    }

    fn forget_cuts(&mut self) {
        let (entries, store, Progress { cuts, held, purge, .. }) = (&self.entries, &mut self.store, &mut self.progress);
        cuts.retain(|&index, _| {
            let mut bases = entries.iter().map(|entry| &entry.base);
            let in_use = bases.any(|base| (base.at == index && index > held.index) || base.purged == index);
            let keep = in_use && index > purge.index;
            if !keep {
                store.delete(Kind::Cut.slot(index.0 as u32));
            }
            keep
        });
    }
}
