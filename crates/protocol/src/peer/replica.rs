//! This peer's replica of the fleet's text: the parts that keep it, and the order in which they act.
//!
//! No part calls one that stands above it. What several must do about one event is put in order here, and nowhere else.
//! Nothing here needs a network or a council, so a disk can also be founded, examined and tested through it.

use crate::abandoned::{Awaited, Latecomers};
use crate::api::{Lost, Observation};
use crate::catch_up::{Installed, Installing, NetChanges, PartId, Unfit};
use crate::change::{DocId, Index};
use crate::cleanup::{Cleanup, LargeBases};
use crate::config::Config;
use crate::documents::{Documents, Fetch, Loading, OwnChanges, check_base, check_segment, folders};
use crate::env::Env;
use crate::erasures::Eraser;
use crate::identity::PeerId;
use crate::ledger::{Checkpoint, Claim, Ledger, Row, Standing};
use crate::names::Names;
use crate::names::rescue::Rescuer;
use crate::names::trash::Sweeper;
use crate::naming::{FORKS, Identity, seals_of};
use crate::recovery::{Parent, Recovery, read_renumberings};
use crate::repair::{self, Homecoming, Revoked, write_off};
use crate::replication::DocAccess;
use crate::reports::{DroppedList, Reports};
use crate::seals::Seals;
use crate::store::{Kind, is_overgrown};
use crate::time::Time;
use std::time::Duration;

/// Longer than most gaps between two keystrokes.
const TYPING_PAUSE: Duration = Duration::from_millis(500);

pub(super) struct Replica {
    pub(super) documents: Documents,
    pub(super) reports: Reports,
    pub(super) recovery: Recovery,
    pub(super) seals: Seals,
    pub(super) names: Names,
    pub(super) sweeper: Sweeper,
    pub(super) rescuer: Rescuer,
    pub(super) homecoming: Homecoming,
    pub(super) revoked: Revoked,
    latecomers: Latecomers,
    pub(super) awaited: Awaited,
    pub(super) eraser: Eraser,
    pub(super) trash_as_told: crate::names::TrashContents,
    pub(super) cleanup: Cleanup,
    pub(super) net_changes: NetChanges,
    /// The last poll has left the reports and cleanup to the next, which is due at once.
    pub(super) has_put_off_cleanup: bool,
}

impl Replica {
    /// Who this peer is matters only if there is damage to mend.
    pub(super) fn open(env: &mut Env, config: &Config, me: Option<PeerId>) -> Replica {
        let loading = Loading::begin(&mut env.store, me, config.memory_budget_bytes);
        let (mut reports, recovery) = (Reports::open(env), Recovery::open(&mut env.store));
        let net_changes = NetChanges::open(env);
        let mut documents = repair::load(env, loading, &mut reports);
        folders::settle(env, &mut documents, &config.folders);
        // A damaged base is noticed only when it is read, and its repair should go on at once.
        for doc in Vec::from_iter(net_changes.parts.mending().filter_map(|name| documents.catalog.find(name))) {
            if documents.catalog[doc].base.at > Index(0) {
                check_base(env, &mut documents, doc);
            }
        }
        DroppedList::mend(&mut env.store);
        OwnChanges::mend(&mut env.store);
        let ((seals, names, sweeper), mut eraser) = (Default::default(), Eraser::default());
        eraser.traces.mend(&mut env.store);
        Replica {
            cleanup: Cleanup::new(env.now, &documents),
            documents,
            reports,
            recovery,
            seals,
            names,
            sweeper,
            homecoming: Homecoming::open(&mut env.store),
            revoked: Revoked::default(),
            rescuer: Rescuer::open(&mut env.store),
            latecomers: Latecomers::default(),
            awaited: Awaited::new(config.is_bringing_home),
            eraser,
            trash_as_told: Default::default(),
            net_changes,
            has_put_off_cleanup: false,
        }
    }

    /// As much of it as a link may touch.
    pub(super) fn access<'a>(&'a mut self, env: &'a mut Env) -> DocAccess<'a> {
        DocAccess::new(env, &mut self.documents, &mut self.reports, &mut self.net_changes)
    }

    /// The number of the document that a client means, if it has one.
    pub(super) fn find(&self, doc: &str) -> Option<DocId> {
        self.documents.catalog.find(&self.names.resolve(&self.documents.catalog, doc).ok()?)
    }

    /// Brings up to date what only listens to the other parts.
    pub(super) fn settle_listeners(&mut self, env: &mut Env) {
        self.reports.listen(env, &self.documents);
        self.names.refresh(env, &mut self.documents);
    }

    pub(super) fn deadline(&self) -> Time {
        if self.has_put_off_cleanup {
            return Time::default();
        }
        self.cleanup
            .compactor
            .deadline(&self.documents)
            .min(self.recovery.deadline())
            .min(self.documents.views.trim_at())
    }

    /// Must follow every change to the ledger, before anything else is sent or received. That is the rule `ledger-first`
    /// in `docs/protocol.md`.
    pub(super) fn read_ledger(&mut self, env: &mut Env, ledger: &Ledger, me: Option<PeerId>) {
        let read_in_full = self.documents.read_in_full();
        self.documents.begin_reading(env, ledger, me);
        self.read_closings(env, ledger);
        self.net_changes.read_ledger(env, ledger);

        let Replica { documents, reports, recovery, cleanup, .. } = self;
        let has_withdrawn = recovery.read_ledger(env, documents, ledger, read_in_full);
        reports.listen(env, documents);
        read_renumberings(env, documents, ledger);
        repair::audit(env, documents, reports);
        let unheld = ledger.newest().cut.spans_not_in(documents.have());
        unheld.for_each(|ids| reports.note_known_elsewhere(env, documents, ids));
        me.into_iter().for_each(|me| write_off::report_if_expelled(env, documents, reports, ledger, me));
        let me = me.and_then(|me| ledger.roster().get(me));
        me.into_iter().for_each(|me| reports.read_return(env, documents, ledger, me));
        let admitted = me.map(|me| me.admitted).unwrap_or_default();
        if has_withdrawn || admitted > documents.progress.admitted() {
            cleanup.acknowledger.renew_row();
        }
        documents.finish_reading(&mut env.store, ledger.index(), admitted);
        cleanup.read_ledger(documents);
        self.rescuer.put_aside(env, documents, &mut self.names);
    }

    fn read_closings(&mut self, env: &mut Env, ledger: &Ledger) {
        let Replica { documents, seals, reports, names, net_changes, cleanup, .. } = self;
        names.read_ledger(ledger);
        let read = documents.progress.read();
        for (closed, _) in names.closings().iter().filter(|(_, closing)| closing.at <= read) {
            let both = [&**closed, &seals_of(closed)].map(|identity| documents.catalog.find(identity));
            both.into_iter().flatten().for_each(|doc| repair::mend_closed(env, documents, doc));
        }
        for (closed, _) in names.closings().iter().filter(|(_, closing)| closing.at > read) {
            let closed = Identity::recorded(closed.clone());
            for identity in [&closed, &closed.of_seals()] {
                let doc = documents.intern(env, identity);
                net_changes.note_given_up(env, doc, identity);
                seals.forget(&mut env.store, doc);
                repair::close(env, documents, reports, ledger, doc);
                reports.listen(env, documents);
            }
            cleanup.acknowledger.renew_row();
        }
    }

    /// Issues stranded changes again, as far as it may. Returns a claim for the rest, if one is due.
    pub(super) fn advance_recovery(
        &mut self,
        env: &mut Env,
        ledger: &Ledger,
        is_fresh: impl Fn(DocId) -> bool,
        parent: Option<Parent>,
    ) -> Option<Claim> {
        // Recovery must follow, to stop showing the old copy of a document that is mended.
        while let Some((doc, remnant)) = self.net_changes.remnants.next_new() {
            if let Some(installed) = repair::complete(env, &mut self.documents, ledger, doc, remnant) {
                self.note_installed(env, installed);
            }
        }
        // A peer that is shut out calls its edits `unchecked` for good, unless it holds a cut with them.
        let me = self.documents.me().and_then(|me| ledger.roster().get(me));
        if me.is_some_and(|me| me.standing.is_final()) {
            self.hold_if_complete(env);
        }
        let Replica { documents, reports, recovery, .. } = self;
        while recovery.compare_lives(env, documents, &reports.stubs, &is_fresh) {
            reports.listen(env, documents);
        }
        self.rescuer.put_aside(env, documents, &mut self.names);
        self.homecoming.follow_typing(env, documents);
        let advance = recovery.advance(env, documents, ledger, is_fresh, parent);
        // Putting back asks the reports what the changes that were just issued were meant to delete.
        reports.listen(env, documents);
        if std::mem::take(&mut reports.has_dropped) {
            self.revoked.look_soon();
        }
        if let Some(me) = me.filter(|me| me.is_member() && !me.is_reader()) {
            let notes = self.names.closings().current(FORKS);
            self.revoked.advance(env, documents, recovery, &mut self.homecoming, notes, me.id);
            if let Some(notes) = documents.catalog.find(notes) {
                self.awaited.answer(env, documents, recovery, notes, me.id);
            }
        }
        self.homecoming.put_back(env, documents, recovery, &self.names, ledger);
        reports.listen(env, documents);
        for emptied in self.rescuer.take_emptied(env, documents, &mut self.names) {
            env.counts.bump("emptied text handed back");
            if !emptied.is_overruled(documents, &self.names) {
                let is_proof = emptied.was_emptied_as_it_is(documents, &self.names);
                self.homecoming.take_on(env, documents, &emptied, is_proof);
            }
            reports.losses.report_once(env, documents.identity(emptied.doc), Lost::Emptied(emptied.text));
        }
        if me.is_some_and(|me| ledger.voters().contains(&me.id))
            && let Some(notes) = documents.catalog.find(self.names.closings().current(FORKS))
        {
            self.latecomers.expect(env, documents, recovery, notes);
        }
        if advance.has_reissued {
            self.cleanup.acknowledger.renew_row();
        }
        advance.claim
    }

    /// A claim to ids that nobody issues, if one is due.
    pub(super) fn claim_tokens(&mut self, now: Time, ledger: &Ledger) -> Option<Claim> {
        let claim = self.homecoming.claim(now, &self.documents, ledger);
        claim.or_else(|| self.recovery.hand_over_deletes(now, &self.documents))
    }

    /// Holds the newest checkpoint and allows a purge, as far as that has become possible. Returns a row if one is due.
    pub(super) fn advance_cleanup(&mut self, env: &mut Env, ledger: &Ledger) -> Option<Row> {
        self.hold_if_complete(env);
        if env.store.owes_a_flush() && is_overgrown(&env.store) {
            // A return has just written all its edits twice, and their reports would be a third copy in memory.
            self.has_put_off_cleanup = true;
            return None;
        }
        // Reports come before the row, since the markers that they are read from may go once that is sent.
        let Replica { documents, reports, cleanup, .. } = self;
        reports.take_looks(env, documents);
        cleanup.advance_purge(env, documents, ledger);
        cleanup.acknowledger.take_row(documents, ledger)
    }

    fn hold_if_complete(&mut self, env: &mut Env) {
        if let Some(newest) = self.cleanup.acknowledger.completed(&self.documents) {
            self.hold(env, newest);
        }
    }

    /// Every document holds this checkpoint.
    pub(super) fn hold(&mut self, env: &mut Env, checkpoint: Checkpoint) {
        let Replica { documents, reports, .. } = self;
        if documents.progress.held().index < checkpoint.index && checkpoint.index <= documents.progress.newest().index {
            write_off::drop_documents(env, documents, reports, &mut self.homecoming, checkpoint.index);
            reports.listen(env, documents);
            self.note_held(env, checkpoint);
        }
    }

    /// A neighbour says that it has sent all of this checkpoint. It may not know that some of that was dropped here
    /// because a preview seemed to have it.
    pub(super) fn hold_as_told(&mut self, env: &mut Env, checkpoint: Checkpoint) -> Result<(), Unfit> {
        let documents = &self.documents;
        if documents.previews.iter().any(|(doc, it)| it.since.max(documents.level(doc).index) < checkpoint.index) {
            return Err(Unfit);
        }
        self.hold(env, checkpoint);
        Ok(())
    }

    /// This peer proposed the write-off that made `checkpoint`, and so holds it with whatever it has.
    pub(super) fn hold_as_it_is(&mut self, env: &mut Env, checkpoint: Checkpoint) {
        env.counts.bump("cut written off");
        let mut docs = Vec::new();
        for doc in Vec::from_iter(self.documents.catalog.docs()) {
            let Replica { documents, reports, net_changes, .. } = self;
            let remnant = net_changes.remnants.take(doc);
            let (installed, kept) = write_off::keep_as_it_is(env, documents, reports, doc, remnant, &checkpoint);
            docs.push((documents.identity(doc).text(), kept));
            self.note_installed(env, installed);
        }
        env.effects.observe(|| Observation::WrittenOff {
            checkpoint: checkpoint.index,
            cut: checkpoint.cut.clone(),
            docs,
        });
        self.note_held(env, checkpoint);
    }

    fn note_held(&mut self, env: &mut Env, checkpoint: Checkpoint) {
        self.documents.hold(env, checkpoint);
        self.cleanup.note_held(env, &self.documents);
    }

    /// Puts a neighbour's base or preview in place.
    pub(super) fn install(&mut self, env: &mut Env, installing: Installing) -> Result<(), Unfit> {
        let Replica { documents, reports, .. } = self;
        let Some(new) = installing.finish(env, documents)? else { return Ok(()) };
        // Only now are both copies there, to show what the new one lacks.
        reports.losses.compare_across_write_offs(env, documents, new.doc, &new.base.document, new.at.index);
        let has_markers = !new.form.is_preview() && !new.base.document.is_thin();
        let purged = if has_markers { new.purged.index } else { new.at.index };
        self.homecoming.compare(env, documents, new.doc, &new.base.document, new.at.index, purged);
        if !new.form.is_preview() {
            reports.report_own_written_off(env, documents, new.doc, &new.base.document, new.at.index, &new.purged.cut);
            if let Fetch::Replacement(_) = documents.catalog[new.doc].fetch {
                reports.losses.report_difference(env, documents, new.doc);
                self.homecoming.keep_differing(env, documents, new.doc, &new.base.document, &new.at.cut);
            }
        }
        self.net_changes.note_replaced(new.doc);
        let installed = new.install(env, documents)?;
        self.note_installed(env, installed);
        Ok(())
    }

    fn note_installed(&mut self, env: &mut Env, installed: Installed) {
        if installed == Installed::Repaired {
            // No further checkpoint need come to set cleanup going.
            self.cleanup.compactor.review_soon(env, &self.documents);
        }
    }

    /// The background work of one poll.
    pub(super) fn maintain(&mut self, env: &mut Env, standing: Option<Standing>, is_owed: impl Fn(DocId) -> bool) {
        env.store.is_typed_on = self.documents.streams.last_used().is_some_and(|at| env.now < at + TYPING_PAUSE);
        self.mend_scrubbed(env);
        let Replica { documents, reports, recovery, cleanup, net_changes, .. } = self;
        let is_member = standing == Some(Standing::Member);
        if is_member {
            let due = reports.rivalled.take_due(&mut env.store, documents);
            recovery.finish_deletes(env, documents, due);
            reports.listen(env, documents);
        }
        if cleanup.compactor.review(env, documents, standing, is_owed) {
            reports.receipts.put_away();
            if is_member {
                reports.expire_receipts(env, documents);
            }
        }
        let large = if net_changes.encoder.is_busy() { LargeBases::Postponed } else { LargeBases::Allowed };
        cleanup.compactor.step(env, documents, large);
    }

    /// Hands each slot in which the store's slow check has found damage to its owner.
    fn mend_scrubbed(&mut self, env: &mut Env) {
        for slot in env.store.take_damaged() {
            let (doc, catalog) = (DocId(slot.number), &self.documents.catalog);
            match slot.kind {
                Kind::Base | Kind::Segments if catalog.is_listed(doc) => _ = check_base(env, &mut self.documents, doc),
                Kind::Segment => check_segment(env, &mut self.documents, slot),
                Kind::Dates => self.documents.mend_dates(&mut env.store, slot.number as usize),
                Kind::Partial => self.net_changes.parts.delete(&mut env.store, PartId(slot.number)),
                Kind::Correspondence | Kind::ParcelBytes | Kind::Bulletin => env.store.delete(slot),
                Kind::LedgerChunks | Kind::SubscriptionChunks | Kind::Erased | Kind::Calendar => env.store.delete(slot),
                Kind::Seals | Kind::Wordings => self.seals.author.mend(&mut env.store, slot),
                Kind::Kept => self.net_changes.kept.note_damaged(&mut env.store, slot.number),
                // That fails the commit, and the start that follows mends it.
                _ => _ = env.store.read(slot),
            }
        }
    }

    pub(super) fn check_invariants(&self) {
        self.documents.check_invariants();
        self.names.check_invariants(&self.documents.catalog);
        self.recovery.check_invariants(&self.documents);
        self.seals.author.check_invariants(&self.documents);
        self.cleanup.check_invariants(&self.documents);
    }
}
