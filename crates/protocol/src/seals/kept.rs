//! This peer's own wordings of the last month, on its disk alone.
//!
//! A prompt edit publishes nothing. If a late one turns out to have crossed it, this is where its side of the conflict
//! comes from. Losing any of it costs only that: the conflict shows all the same.

use super::line;
use super::passage::Run;
use super::published::look_at;
use super::quotes::unquote;
use super::seal::{Demand, Seal};
use crate::change::{DocId, Index};
use crate::documents::Documents;
use crate::env::Env;
use crate::first::First;
use crate::store::{Kind, Store};
use crate::time::Wall;
use driftline_text::Id;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// When a document has twice as many, only the newest of them stay.
const MOST_IN_A_DOCUMENT: usize = 1000;
/// Stands for the checkpoint of an edit that none has yet.
pub const UNCUT: Index = Index(u64::MAX);
/// Stands for that of a conflict whose text was deleted here, in format 11.
const DORMANT: Index = Index(0);

#[derive(Serialize, Deserialize)]
struct Entry {
    /// Only earlier builds went by it.
    at: Wall,
    /// A checkpoint that has its edit.
    cut: Index,
    line: String,
}

/// What is in memory of one document's entries.
struct Summary {
    count: usize,
    oldest_cut: Index,
    newest_cut: Index,
    /// The last edit that no checkpoint had.
    uncut: Option<Id>,
    has_dormant: bool,
}

#[derive(Default)]
pub struct OwnWordings {
    docs: BTreeMap<DocId, Summary>,
    tidied_at: Index,
}

impl OwnWordings {
    pub fn open(store: &mut Store) -> OwnWordings {
        let mut kept = OwnWordings::default();
        for doc in store.numbers(Kind::Wordings).into_iter().map(DocId) {
            entries(store, doc).iter().for_each(|entry| kept.count(doc, entry));
        }
        kept
    }

    /// A log's entries are not kept, since they are many and others may stand beside them. But in a document that this peer also
    /// corrects, several lines at once may be a last section that it had deleted. And one who `has_replaced` some of a new entry
    /// may have a rival who has replaced that too. One that [was typed](Seal::was_typed) may be seen and deleted in mid-word.
    pub fn keep(&mut self, env: &mut Env, doc: DocId, mut seal: Seal, cut: Index, has_replaced: bool) {
        let is_a_section = |run: &Run| run.text.as_ref().is_none_or(|text| text.trim().contains('\n'));
        let is_kept = match seal.demand {
            Demand::Appended => {
                has_replaced
                    || seal.was_typed()
                    || self.docs.contains_key(&doc) && seal.passage.runs.iter().any(is_a_section)
            }
            Demand::Disputed(_) => false,
            _ => true,
        };
        if is_kept {
            seal.is_answer = true;
            self.push(&mut env.store, doc, &Entry { at: env.wall, cut, line: line::write(&seal) });
        }
    }

    /// Whether any is of an edit that this checkpoint may lack.
    pub fn has_after(&self, doc: DocId, checkpoint: Index) -> bool {
        self.docs.get(&doc).is_some_and(|summary| summary.newest_cut > checkpoint)
    }

    /// Those, oldest first, each as the [`line`] of an answer and with a checkpoint that has its edit.
    pub fn after(&self, store: &mut Store, doc: DocId, checkpoint: Index) -> Vec<(Index, String)> {
        let all = if self.has_after(doc, checkpoint) { entries(store, doc) } else { Vec::new() };
        all.into_iter().filter(|it| it.cut > checkpoint).map(|it| (it.cut, it.line)).collect()
    }

    /// These have been published, and must not raise their conflict again once it is settled. They stay, since each says what
    /// became of the wordings before it, and are known by a `seen` of [`UNCUT`].
    pub fn retire(&mut self, store: &mut Store, doc: DocId, published: &[Seal]) {
        let keys = BTreeSet::from_iter(published.iter().map(Seal::key));
        // A swap has the key of its edit's wording, and may still have to say which lines that deleted.
        let swaps = BTreeSet::from_iter(published.iter().filter(|it| it.demand == Demand::Swap).map(Seal::key));
        let is_spent = |seal: &Seal| if seal.demand == Demand::Swap { &swaps } else { &keys }.contains(&seal.key());
        if !keys.is_empty() {
            self.rewrite(store, doc, |entry| {
                if let Some(seal) = line::read(&entry.line).filter(is_spent) {
                    entry.line = line::write(&Seal { seen: UNCUT, ..seal });
                }
                true
            });
        }
    }

    pub fn with_dormant(&self) -> impl Iterator<Item = DocId> {
        self.docs.iter().filter(|(_, it)| it.has_dormant).map(|(&doc, _)| doc)
    }

    /// For `dormant::tidy` to publish.
    pub fn take_dormant(&mut self, store: &mut Store, doc: DocId) -> Vec<Seal> {
        let mut taken = Vec::new();
        if self.docs.get(&doc).is_some_and(|it| it.has_dormant) {
            self.rewrite(store, doc, |entry| {
                taken.extend((entry.cut == DORMANT).then(|| line::read(&entry.line)).flatten());
                entry.cut != DORMANT
            });
        }
        taken
    }

    pub fn forget_all(&mut self, store: &mut Store, doc: DocId) {
        self.docs.remove(&doc).into_iter().for_each(|_| store.delete(Kind::Wordings.slot(doc.0)));
    }

    /// In the wordings that are `chosen` by the checkpoint that this peer had seen, and those that no longer name one.
    pub fn forget_deleted_text(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        doc: DocId,
        chosen: impl Fn(Index) -> bool,
    ) {
        let all = entries(&mut env.store, doc).into_iter().filter_map(|it| Some((line::read(&it.line)?, it.line)));
        let changed = look_at(env, documents, doc, |text| {
            let unquoted = |(mut seal, old): (Seal, _)| {
                ((seal.seen == UNCUT || chosen(seal.seen)) && unquote(&mut seal, text))
                    .then(|| (old, line::write(&seal)))
            };
            BTreeMap::from_iter(all.filter_map(unquoted))
        });
        if let Some(changed) = changed.ok().filter(|it| !it.is_empty()) {
            self.rewrite(&mut env.store, doc, |entry| {
                changed.get(&entry.line).into_iter().for_each(|line| entry.line.clone_from(line));
                true
            });
        }
    }

    /// Once for each checkpoint, notes the edits that it has, and drops what is too much, or was in an `expired` one.
    pub fn tidy(&mut self, env: &mut Env, documents: &Documents, expired: Option<Index>) {
        let newest = documents.progress.newest();
        if std::mem::replace(&mut self.tidied_at, newest.index) == newest.index {
            return;
        }
        let is_cut = |it: &Summary| {
            it.uncut.is_some_and(|edit| newest.cut.covers(documents.renumberings.current(First(edit.into()))))
        };
        let due = self.docs.iter().filter(|(_, it)| is_cut(it) || Some(it.oldest_cut) <= expired);
        for (doc, is_cut) in Vec::from_iter(due.map(|(&doc, summary)| (doc, is_cut(summary)))) {
            self.rewrite(&mut env.store, doc, |entry| {
                entry.cut = if is_cut { entry.cut.min(newest.index) } else { entry.cut };
                Some(entry.cut) > expired
            });
        }
    }

    fn push(&mut self, store: &mut Store, doc: DocId, entry: &Entry) {
        store.push(Kind::Wordings.slot(doc.0), entry);
        self.count(doc, entry);
        if self.docs[&doc].count >= 2 * MOST_IN_A_DOCUMENT {
            self.rewrite(store, doc, |_| true);
        }
    }

    fn count(&mut self, doc: DocId, entry: &Entry) {
        let none = Summary { count: 0, oldest_cut: entry.cut, newest_cut: entry.cut, uncut: None, has_dormant: false };
        let summary = self.docs.entry(doc).or_insert(none);
        (summary.count, summary.newest_cut) = (summary.count + 1, summary.newest_cut.max(entry.cut));
        summary.oldest_cut = summary.oldest_cut.min(entry.cut);
        summary.has_dormant |= entry.cut == DORMANT;
        if entry.cut == UNCUT {
            summary.uncut = line::read(&entry.line).map(|seal| seal.edit);
        }
    }

    fn rewrite(&mut self, store: &mut Store, doc: DocId, stays: impl FnMut(&mut Entry) -> bool) {
        let mut all = entries(store, doc);
        all.retain_mut(stays);
        self.docs.remove(&doc);
        store.delete(Kind::Wordings.slot(doc.0));
        all[all.len().saturating_sub(MOST_IN_A_DOCUMENT)..].iter().for_each(|entry| self.push(store, doc, entry));
    }
}

fn entries(store: &mut Store, doc: DocId) -> Vec<Entry> {
    let slot = Kind::Wordings.slot(doc.0);
    let all = store.load_each(slot);
    if all.iter().any(Result::is_err) {
        let _costs_only_wordings = store.close_holes(slot);
    }
    all.into_iter().flatten().collect()
}
