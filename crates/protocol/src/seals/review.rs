//! What an author does when a document's published seals change: it answers conflicts, and removes its seals once they
//! have served.
//!
//! An intact seal may go five minutes after a checkpoint has its edit. Any rival that comes after that is late, and brings a
//! seal of its own. Removing one leaves markers, so it waits for a moment at which people are editing anyway: a fleet that has
//! come to rest stays so.
//!
//! With no checkpoint for days, seals must still follow the text. So one whose characters have all been deleted goes without
//! waiting for any.

use super::kept::OwnWordings;
use super::published::{self, Editor, Published, look_at};
use super::seal::Seal;
use super::text::Text;
use super::{answers, conflicts};
use crate::change::DocId;
use crate::documents::shows;
use crate::first::First;
use crate::time::Time;
use driftline_text::Id;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Lets an edit that follows its seal arrive, and a burst of seals share one review.
const SOON: Duration = Duration::from_secs(1);
const LATER: Duration = Duration::from_secs(30);
const JUST_NOW: Duration = Duration::from_secs(5);
const SERVED_AFTER: Duration = Duration::from_secs(300);

struct Review {
    due: Time,
    /// When the companion last changed.
    changed: Time,
    /// This peer's lines whose edits a checkpoint has, and since when it has known that.
    cut: BTreeMap<Id, Time>,
    /// Some of those could go.
    has_served: bool,
}

#[derive(Default)]
pub struct Reviews {
    docs: BTreeMap<DocId, Review>,
    rests_until: BTreeMap<DocId, Time>,
    /// When anything but seals last changed.
    pub last_edit: Option<Time>,
    /// Some review waits for the next such change, to remove seals that have served.
    awaits_an_edit: bool,
    /// No review is due before this.
    next: Time,
}

impl Reviews {
    /// The seals of `doc` have changed.
    pub fn note(&mut self, doc: DocId, now: Time) {
        let due = self.rests_until.get(&doc).map_or(now + SOON, |&until| until.max(now + SOON));
        let review = self.docs.entry(doc).or_insert(Review {
            due: Time::NEVER,
            changed: now,
            cut: BTreeMap::new(),
            has_served: false,
        });
        (review.due, review.changed) = (review.due.min(due), now);
        self.next = self.next.min(review.due);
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
        self.docs.remove(&doc);
    }

    pub fn deadline(&self) -> Time {
        self.next
    }

    /// Does one review if any is due, since each may load a document.
    pub fn advance(&mut self, editor: &mut Editor, kept: &mut OwnWordings, is_fresh: impl Fn(DocId) -> bool) {
        let now = editor.env.now;
        if self.next > now {
            return;
        }
        if let Some((&doc, review)) = self.docs.iter_mut().find(|(_, review)| review.due <= now) {
            let published = Published::read(editor.env, editor.documents, doc);
            let rests_until = now + published::rest_after(editor.documents, doc, published.seals.len());
            self.rests_until.retain(|_, until| *until > now);
            self.rests_until.insert(doc, rests_until);
            let is_busy = self.last_edit.is_some_and(|at| now < at + JUST_NOW);
            review.due = review.run(editor, kept, doc, &published, is_fresh(doc), is_busy).max(rests_until);
            self.awaits_an_edit |= review.has_served;
            if review.due == Time::NEVER && !review.has_served {
                self.docs.remove(&doc);
            }
        }
        self.next = self.docs.values().map(|review| review.due).min().unwrap_or(Time::NEVER);
    }
}

impl Review {
    /// Returns when the next is due.
    fn run(
        &mut self,
        editor: &mut Editor,
        kept: &mut OwnWordings,
        doc: DocId,
        published: &Published,
        is_fresh: bool,
        is_busy: bool,
    ) -> Time {
        self.has_served = false;
        let Editor { env, documents, recovery } = editor;
        let (now, me) = (env.now, documents.me());
        let (lines, seals) = published.counting(documents, doc);
        let is_own = |seal: &Seal| Some(seal.author()) == me;
        let concerns_us = |seal: &Seal| is_own(seal) || kept.has_after(doc, seal.seen);

        let cut = &documents.progress.newest().cut;
        let own = Vec::from_iter(published.seals.iter().filter(|(_, seal)| is_own(seal)));
        let in_cut = own
            .iter()
            .filter(|(_, seal)| is_fresh && cut.covers(documents.renumberings.current(First(seal.edit.into()))));
        self.cut = in_cut.map(|&&(line, _)| (line, self.cut.get(&line).copied().unwrap_or(now))).collect();
        let is_awaited = |(_, seal): &(Id, Seal)| concerns_us(seal) && !shows(documents, doc, First(seal.edit.into()));
        let mut next = match self.cut.len() < own.len() || published.seals.iter().any(is_awaited) {
            true => now + (now - self.changed).clamp(SOON, LATER),
            false => Time::NEVER,
        };
        // Out of contact, only a shipmate's seal can call for anything.
        let calls =
            seals.iter().filter(|seal| concerns_us(seal) && (is_fresh || !is_own(seal) && now < self.changed + LATER));
        let Some(seen) = calls.map(|seal| seal.seen).min() else { return next };

        let wordings = kept.after(&mut env.store, doc, seen);
        let judge = |text: Text| {
            let clashes = conflicts::find(text, &seals);
            let in_conflict = BTreeSet::from_iter(clashes.iter().flat_map(|clash| &clash.seals).map(|&at| lines[at]));
            let answers = answers::due(text, &seals, &clashes, &wordings);
            let is_gone = |seal: &Seal| !is_fresh && is_own(seal) && seal.is_gone_from(text);
            let gone =
                BTreeSet::from_iter(lines.iter().zip(&seals).filter(|(_, it)| is_gone(it)).map(|(&line, _)| line));
            let repeated =
                seals.iter().filter(|seal| is_own(seal)).find_map(|it| answers::repeated_settlement(text, it));
            (in_conflict, answers, repeated, gone)
        };
        let found = look_at(env, documents, doc, |text| text.for_judging(seals.len() + wordings.len(), judge));
        let Ok((in_conflict, answers, repeated, mut served)) = found else { return now + LATER };
        if let Some(splice) = repeated {
            env.counts.bump("settled alike");
            let is_done = recovery.issue(env, documents, doc, vec![splice].into(), None).is_ok();
            return if is_done { now } else { now + LATER };
        }
        for (&line, &since) in self.cut.iter().filter(|(line, _)| !in_conflict.contains(line)) {
            match since + SERVED_AFTER <= now {
                true if is_busy => _ = served.insert(line),
                true => self.has_served = true,
                false => next = next.min(since + SERVED_AFTER),
            }
        }
        kept.forget(&mut env.store, doc, &answers);
        answers.iter().for_each(|_| env.counts.bump("conflict answered"));
        if published::rewrite(editor, doc, served, &answers).is_ok() { next } else { now + LATER }
    }
}
