//! What an author does when a document's published seals change: it answers conflicts, and removes its seals once they
//! have served.
//!
//! An intact seal may go five minutes after a checkpoint has its edit. Any rival that comes after that is late, and brings a
//! seal of its own. Removing one leaves markers, so it waits for a moment at which people are editing anyway: a fleet that has
//! come to rest stays so. The seal of a settlement or a restore also waits until every member has its edit, since it is the proof
//! by which a second copy may go.
//!
//! With no checkpoint for days, seals must still follow the text. So one whose characters have all been deleted goes without
//! waiting for any.

use super::author::Author;
use super::budget::Budget;
use super::kept::UNCUT;
use super::published::{self, Editor, LONGEST_REST, Published, look_at};
use super::reader::sealed_docs;
use super::retyping::Gone;
use super::routine::Routine;
use super::seal::{Demand, Key, Seal, Verdict};
use super::sealing::NEAR;
use super::text::{Text, covers};
use super::{answers, conflicts, copies, dormant, entering, fences, line, put_back};
use crate::api::Revision;
use crate::change::{DocId, Index};
use crate::documents::{Documents, shows};
use crate::env::Env;
use crate::first::First;
use crate::identity::PeerId;
use crate::naming::Identity;
use crate::time::Time;
use driftline_text::Id;
use rand::Rng;
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

/// Lets an edit that follows its seal arrive, and a burst of seals share one review.
const SOON: Duration = Duration::from_secs(1);
const LATER: Duration = Duration::from_secs(30);
const JUST_NOW: Duration = Duration::from_secs(5);
/// Out of contact nothing has served, and only shipmates can be waiting for an answer. So a rest lasts so many times as long.
const RESTS_APART: u32 = 10;
/// Once people have stopped editing there is time to spare, and cleanup cannot end while answers follow each other.
const QUICKER_AFTER_EDITS: u32 = 8;
/// No checkpoint shortens a journal then, and to load the document replays all of it.
const JOURNAL_BYTES_FOR_A_SECOND_APART: u64 = 100;
/// In a companion, roughly.
const SEAL_BYTES: u64 = 100;
const SERVED_AFTER: Duration = Duration::from_secs(300);

struct Review {
    due: Time,
    /// When the companion last changed.
    changed: Time,
    /// This peer's lines whose edits a checkpoint has, and since when it has known that.
    cut: BTreeMap<Id, Time>,
    /// Some of those could go.
    has_served: bool,
    /// Unless the last review found the document fresh, or an edit yet to come.
    apart: Option<Apart>,
    /// How many of this peer's own it has just read.
    wordings: usize,
    /// If it has been through only some of those: when it began, and the wording with which it goes on.
    unfinished: Option<(Time, Key)>,
}

/// A review that only waits for contact, or for more seals.
struct Apart {
    at: Time,
    rests_until: Time,
}

#[derive(Default)]
pub struct Reviews {
    docs: BTreeMap<DocId, Review>,
    rests_until: BTreeMap<DocId, Time>,
    /// The same, by the budget.
    yields_until: BTreeMap<DocId, Time>,
    /// Once it is spent, each document rests for longer while people are editing, but never until a rival's seal has gone.
    budget: Budget,
    routine: Routine,
    /// When anything but seals last changed.
    pub last_edit: Option<Time>,
    /// Some review waits for the next such change, to remove seals that have served.
    awaits_an_edit: bool,
    /// The fleet's notes of text that was typed again, as they last were.
    retyped: Option<(DocId, Revision)>,
    /// No review is due before this.
    next: Time,
    /// Nor may one begin before this, for as long as there is a `pause` after each.
    goes_on: Time,
    pause: Duration,
}

impl Reviews {
    /// A start falls at some point of each document's rest. Otherwise one that soon stops again would do little but review.
    pub fn note_start(&mut self, env: &mut Env, documents: &Documents, doc: DocId, first: Time) {
        let companion = published::companion(documents, doc).map(|it| &documents.catalog[it]);
        let seals = companion.map_or(0, |it| it.base.live_bytes + it.journal.bytes) / SEAL_BYTES;
        let rest = published::rest_after(documents, doc, seals as usize);
        self.rests_until.insert(doc, first + env.rng.random_range(Duration::ZERO..=rest));
        self.note(doc, first);
    }

    /// The seals of `doc` have changed.
    pub fn note(&mut self, doc: DocId, now: Time) {
        let due = self.rests_until.get(&doc).map_or(now + SOON, |&until| until.max(now + SOON));
        let review = self.docs.entry(doc).or_insert(Review {
            due: Time::NEVER,
            changed: now,
            cut: BTreeMap::new(),
            has_served: false,
            apart: None,
            wordings: 0,
            unfinished: None,
        });
        (review.due, review.changed) = (review.due.min(due), now);
        self.next = self.next.min(review.due);
    }

    /// The same, by a [routine](super::routine) change.
    pub fn note_routine(&mut self, doc: DocId, now: Time) {
        if !self.routine.puts_off(doc, now) {
            self.note(doc, now);
        }
    }

    /// `notes` is the document that says which text was typed again. Any seal may be about that.
    pub fn note_retyped(&mut self, documents: &Documents, notes: Option<DocId>, now: Time) {
        let retyped = notes.map(|notes| (notes, documents.catalog[notes].revision));
        if std::mem::replace(&mut self.retyped, retyped) != retyped {
            sealed_docs(documents).into_iter().for_each(|doc| self.note(doc, now));
        }
    }

    /// Somebody has edited some document.
    pub fn note_edit(&mut self, now: Time) {
        self.last_edit = Some(now);
        if std::mem::take(&mut self.awaits_an_edit) {
            self.docs.values_mut().filter(|review| review.due == Time::NEVER).for_each(|review| review.due = now);
            self.next = now;
        }
    }

    pub fn forget(&mut self, doc: DocId) {
        self.routine.forget(doc);
        self.docs.remove(&doc);
    }

    pub fn deadline(&self) -> Time {
        self.next.max(self.goes_on).min(self.routine.deadline(self.last_edit.unwrap_or_default()))
    }

    /// How long to wait after each review. Zero ends a wait at once.
    pub fn set_pause(&mut self, pause: Duration) {
        self.pause = pause;
        if pause.is_zero() {
            self.goes_on = Time::default();
        }
    }

    /// Does one review if any is due, since each may load a document.
    pub fn advance(
        &mut self,
        editor: &mut Editor,
        author: &mut Author,
        is_crew: impl Fn(PeerId) -> bool,
        is_fresh: impl Fn(DocId) -> bool,
        renamer: impl Fn(&Identity) -> Option<PeerId>,
    ) {
        let now = editor.env.now;
        if let Some(doc) = self.routine.take_due(now, self.last_edit.unwrap_or_default()) {
            editor.env.counts.bump("routine review put off");
            self.note(doc, now);
            // It has waited already, and the next one waits for what this one takes.
            let due = self.rests_until.get(&doc).map_or(now, |&until| until.max(now));
            self.docs.entry(doc).and_modify(|review| review.due = review.due.min(due));
            self.next = self.next.min(due);
        }
        if self.next.max(self.goes_on) > now {
            return;
        }
        let busy_until = self.last_edit.map_or(now, |at| at + JUST_NOW);
        self.yields_until.retain(|_, until| *until > now);
        for (doc, &until) in &self.yields_until {
            let due = self.docs.get_mut(doc).into_iter().filter(|it| it.due <= now);
            due.for_each(|it| it.due = until.min(busy_until));
        }
        let mut due = self.docs.iter_mut().filter(|(_, review)| review.due <= now);
        if let Some((doc, review)) =
            due.find_map(|(&doc, it)| (!it.put_off(now, || is_fresh(doc))).then_some((doc, it)))
        {
            self.goes_on = now + self.pause;
            editor.env.counts.bump("seals reviewed");
            if is_fresh(doc) && review.unfinished.is_none() {
                self.routine.forget(doc);
            }
            let mut published = Published::read(editor.env, editor.documents, doc);
            dormant::tidy(editor, &mut author.kept, &author.calendar, doc, &published.notes);
            let awaits_text = self.retyped.is_some_and(|(notes, _)| put_back::follow(editor, doc, &published, notes));
            published.refresh(editor.env, editor.documents, doc);
            let is_renamed = renamer(editor.documents.identity(doc)).is_some_and(|it| !is_crew(it));
            let due =
                review.run(editor, author, doc, &published, [is_fresh(doc), now < busy_until, is_renamed], is_crew);
            let judged = published.seals.len() + std::mem::take(&mut review.wordings);
            if review.unfinished.is_some() {
                // It must have ended before the rivals' seals have served.
                review.due = now + SOON;
                return self.next = self.docs.values().map(|review| review.due).min().unwrap_or(Time::NEVER);
            }
            let rest = published::rest_after(editor.documents, doc, judged);
            self.budget.spend(now, rest);
            let wait = self.budget.wait(now).min(LONGEST_REST);
            self.yields_until.insert(doc, now + wait);
            self.routine.note_review(doc, now, rest, wait);
            let is_quiet = self.last_edit.is_some() && now >= busy_until && is_fresh(doc);
            let rests_until = now + if is_quiet { rest / QUICKER_AFTER_EDITS } else { rest };
            self.rests_until.retain(|_, until| *until > now);
            self.rests_until.insert(doc, rests_until);
            let again =
                if awaits_text && now < review.changed + SERVED_AFTER { review.again_at(now) } else { Time::NEVER };
            review.due = due.min(again).max(rests_until);
            self.awaits_an_edit |= review.has_served;
            if review.due == Time::NEVER && !review.has_served {
                self.docs.remove(&doc);
            }
        }
        self.next = self.docs.values().map(|review| review.due).min().unwrap_or(Time::NEVER);
    }
}

impl Review {
    /// Looks again later, if there is nothing to do until the document is fresh. Reading the seals would be most of the cost.
    fn put_off(&mut self, now: Time, is_fresh: impl Fn() -> bool) -> bool {
        let can_wait = self.apart.as_ref().is_some_and(|it| self.changed < it.at || now < it.rests_until)
            && self.unfinished.is_none()
            && !is_fresh();
        if can_wait {
            self.due = self.again_at(now);
        }
        can_wait
    }

    fn again_at(&self, now: Time) -> Time {
        now + (now - self.changed).clamp(SOON, LATER)
    }

    /// Returns when the next is due.
    fn run(
        &mut self,
        editor: &mut Editor,
        author: &mut Author,
        doc: DocId,
        published: &Published,
        [is_fresh, is_busy, is_renamed]: [bool; 3],
        is_crew: impl Fn(PeerId) -> bool,
    ) -> Time {
        self.has_served = false;
        let (began, from) = self.unfinished.take().unzip();
        let Editor { env, documents, recovery } = editor;
        let (now, me) = (env.now, documents.me());
        let (mut lines, mut seals) = published.counting(documents, doc);
        let is_own = |seal: &Seal| Some(seal.author()) == me;
        let concerns_us = |seal: &Seal| is_own(seal) || author.kept.has_after(doc, seal.seen);

        let cut = &documents.progress.newest().cut;
        let own = Vec::from_iter(published.seals.iter().filter(|(_, seal)| is_own(seal)));
        let edit_of = |seal: &Seal| documents.renumberings.current(First(seal.edit.into()));
        let in_cut = own.iter().filter(|(_, seal)| is_fresh && cut.covers(edit_of(seal)));
        let is_needed =
            |seal: &Seal| seal.demand == Demand::Settled && !documents.progress.purged().cut.covers(edit_of(seal));
        let records = BTreeSet::from_iter(own.iter().filter(|(_, seal)| is_needed(seal)).map(|(line, _)| *line));
        let had_returned = !self.cut.is_empty();
        self.cut = in_cut.map(|&&(line, _)| (line, self.cut.get(&line).copied().unwrap_or(now))).collect();
        let is_awaited = |(_, seal): &(Id, Seal)| concerns_us(seal) && !shows(documents, doc, First(seal.edit.into()));
        let awaits_an_edit = published.seals.iter().any(is_awaited);
        let mut next = if self.cut.len() < own.len() || awaits_an_edit || !(is_fresh || seals.is_empty()) {
            self.again_at(now)
        } else {
            Time::NEVER
        };
        let has_news = now < self.changed + LATER || self.apart.is_some();
        let rests_until = now + rest_apart(documents, doc, seals.len());
        self.apart = (!is_fresh && !awaits_an_edit).then_some(Apart { at: now, rests_until });
        // Out of contact, only a shipmate's seal can call for anything.
        let calls = seals.iter().filter(|seal| concerns_us(seal) && (is_fresh || !is_own(seal) && has_news));
        let Some(seen) = calls.map(|seal| seal.seen).min() else { return next };

        let wordings = author.kept.after(&mut env.store, doc, seen);
        self.wordings = wordings.len();
        let newest = documents.progress.newest().index;
        let judged = seals.len() + wordings.len();
        let judge = |text: Text| {
            let counts = |(_, it): &(Id, &Seal)| !it.bounds.is_early || matches!(it.judge(text), Verdict::Broken(_));
            let (counting, early): (Vec<_>, Vec<_>) =
                lines.iter().copied().zip(seals.iter().copied()).partition(counts);
            (lines, seals) = counting.into_iter().unzip();
            let writers = seals.iter().zip(lines.iter().map(|line| PeerId::author_of(line.stream)));
            let mended = writers.filter(|(it, writer)| it.author() != *writer);
            let mended = BTreeMap::from_iter(mended.map(|(it, writer)| (it.key(), writer)));
            let clashes = conflicts::find(text, &seals);
            let parties = || clashes.iter().flat_map(|clash| &clash.seals);
            // An early copy stays for as long as its full seal does.
            let keys = LazyCell::new(|| BTreeSet::from_iter(parties().map(|&at| seals[at].key())));
            let copies = early.iter().filter(|(_, it)| keys.contains(&it.key()));
            // A fence marks all that the seals well inside it do, and needs no wordings.
            let fenced = fences::standing(text, &seals);
            let is_fenced = |seal: &Seal| {
                let is_inside = |it: Range<usize>| {
                    let wide = it.start.saturating_sub(NEAR)..text.len().min(it.end + NEAR);
                    fenced.touching(&it).iter().any(|fence| covers(fence, &wide))
                };
                !fenced.0.is_empty() && seal.judge(text).extent().is_some_and(is_inside)
            };
            let needed = parties().filter(|&&at| is_own(seals[at]) && !is_fenced(seals[at])).copied();
            let needed = needed.chain((0..seals.len()).filter(|&at| seals[at].is_fence()));
            let in_conflict = BTreeSet::from_iter(needed.map(|at| lines[at]).chain(copies.map(|it| it.0)));
            let is_gone = |seal: &Seal| is_own(seal) && seal.is_gone_from(text);
            // It may be gone because a rival has typed its text anew, and is then the only sign of that.
            let rivals = || seals.iter().filter(|seal| !is_crew(seal.author()) && !seal.demand.only_adds());
            let has_a_rival = rivals().next().is_some();
            let placed = LazyCell::new(|| {
                (
                    Vec::from_iter(rivals().filter_map(|&it| Some((it, it.place(text)?)))),
                    text.steps() + answers::MOST_STEPS,
                )
            });
            let may_be_undone = |own: &Seal| has_a_rival && answers::may_have_undone(text, &placed.0, own, placed.1);
            let is_at_odds =
                !clashes.is_empty() || has_a_rival && seals.iter().any(|it| is_gone(it) && may_be_undone(it));
            let respond = |with_uncut: bool| {
                let matters = |(cut, _): &&(Index, _)| *cut != UNCUT || with_uncut;
                let wordings = wordings.iter().filter(matters).filter_map(|(cut, it)| Some((*cut, line::read(it)?)));
                let wordings = Vec::from_iter(wordings.chain(author.pending_wordings(doc)));
                let mut response = answers::respond(text, &seals, &clashes, &wordings, &mended, from, &is_crew);
                response
                    .spent
                    .extend(wordings.into_iter().map(|it| it.1).filter(|it| it.seen != UNCUT && is_fenced(it)));
                response
            };
            let mut response = respond(is_at_odds);
            // A wording that no checkpoint has calls for nothing by itself, but it may have outdated one that does.
            if !is_at_odds && !response.new.is_empty() {
                response = respond(true);
            }
            if is_renamed && !had_returned && seals.iter().all(|it| it.demand != Demand::FirstText) {
                let own = seals.iter().filter(|it| is_own(it));
                response.new.extend(own.filter_map(|it| entering::as_a_first_text(text, it, &is_crew)));
            }
            // A rival whose edit has come with a new checkpoint may have no seal, and must find this one.
            let may_be_wanted = |own: &Seal| own.seen < newest && Gone::of(text, own).is_some() || may_be_undone(own);
            let gone = BTreeSet::from_iter(
                lines
                    .iter()
                    .zip(&seals)
                    .filter(|(_, it)| !is_fresh && is_gone(it) && !may_be_wanted(it))
                    .map(|(&line, _)| line),
            );
            let repeated = copies::spare(text, &seals, is_own);
            (in_conflict, response, repeated, gone)
        };
        let found = look_at(env, documents, doc, |text| text.for_judging(judged, judge));
        let Ok((in_conflict, response, repeated, mut served)) = found else { return now + LATER };
        if !repeated.is_empty() {
            env.counts.bump("settled alike");
            let is_done = recovery.issue(env, documents, doc, repeated.into(), None).is_ok();
            return if is_done { now } else { now + LATER };
        }
        for (&line, &since) in self.cut.iter().filter(|(line, _)| !in_conflict.contains(line)) {
            match since + SERVED_AFTER <= now {
                true if records.contains(&line) => next = next.min(now + SERVED_AFTER),
                true if is_busy => _ = served.insert(line),
                true => self.has_served = true,
                false => next = next.min(since + SERVED_AFTER),
            }
        }
        self.unfinished = response.rest.map(|rest| (began.unwrap_or(now), rest));
        if began.is_some_and(|began| began <= self.changed) {
            next = next.min(now + SOON);
        }
        author.kept.retire(&mut env.store, doc, &response.spent);
        let count = if response.replaced.is_empty() { "conflict answered" } else { "seal mended" };
        response.new.iter().for_each(|_| env.counts.bump(count));
        served.extend(response.replaced.iter().map(|&at| lines[at]));
        if published::rewrite(editor, doc, served, &response.new).is_ok() { next } else { now + LATER }
    }
}

fn rest_apart(documents: &Documents, doc: DocId, seals: usize) -> Duration {
    let unviewed =
        [doc].into_iter().chain(published::companion(documents, doc)).filter(|_| documents.views.get(doc).is_none());
    let replayed_bytes: u64 = unviewed.map(|it| documents.catalog[it].journal.bytes).sum();
    RESTS_APART * published::rest_after(documents, doc, seals)
        + Duration::from_secs(replayed_bytes / JOURNAL_BYTES_FOR_A_SECOND_APART)
}
