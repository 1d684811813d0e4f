//! Deletes whose targets a damaged disk has lost.
//!
//! A delete that is issued again names only what the fleet's copy has, or a cut covers. If a target is missing and no cut covers it, it
//! was not purged: it was lost here, and may yet come from a peer that is away. The rest of the change cannot wait for
//! that, so this peer remembers the target, and deletes it if it ever arrives. It forgets a target only once a cut has deleted
//! that, since another peer's delete of it may yet die. The same goes for the targets that a write-off may have brought back.
//!
//! A reader can make no edit. So it claims a token for each target, with the hash of their document as the nonce, and every peer that
//! reads this takes the targets on.

use super::claims::Claims;
use super::redo::Redo;
use super::strand::issue;
use crate::api::{Rejection, Revision};
use crate::change::{Change, DocId, Index};
use crate::documents::{Documents, thin_copy_at};
use crate::env::Env;
use crate::first::First;
use crate::ledger::Claim;
use crate::naming::hash_of;
use crate::store::{Kind, Slot, Store};
use crate::time::Time;
use driftline_text::{Renumbering, Span, Splice, Version};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

const SLOT: Slot = Kind::Losses.slot(2);
/// The bits in which a token's stream differs from its target's.
const TOKEN_BITS: u64 = 0x27d4_eb2f_1656;
/// After a fork, thousands may have targets that never arrive.
const REST_FOR_TEN_DOCUMENTS: Duration = Duration::from_millis(20);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(600);

/// The tokens of these targets, or the other way round.
fn flipped(ids: &Version) -> Version {
    Renumbering::new(ids.clone(), TOKEN_BITS).version(ids)
}

/// How a document stood when its targets were last looked for.
#[derive(PartialEq)]
struct Search {
    revision: Revision,
    level: Index,
    arrived: Version,
}

pub(super) struct UnfinishedDeletes {
    /// Under their first ids, by the name of their document. More damage may erase that document here, and it then comes
    /// back under another number.
    targets: BTreeMap<String, First<Version>>,
    searches: BTreeMap<DocId, Search>,
    /// What a write-off may have brought back, until its document can show which of that is due. Each start finds it anew.
    in_doubt: BTreeMap<String, Vec<Redo>>,
    /// On a reader: targets that stand in the text, by the hash of their document, and when it may next ask for each.
    to_hand_over: BTreeMap<u64, (Version, Time)>,
    is_unsaved: bool,
    rests_until: Time,
}

impl UnfinishedDeletes {
    pub(super) fn load(store: &mut Store) -> UnfinishedDeletes {
        let targets = store.try_load(SLOT).inspect_err(|_| store.delete(SLOT)).ok().flatten().unwrap_or_default();
        UnfinishedDeletes {
            targets,
            searches: BTreeMap::new(),
            in_doubt: BTreeMap::new(),
            to_hand_over: BTreeMap::new(),
            is_unsaved: false,
            rests_until: Time::default(),
        }
    }

    pub(super) fn add(&mut self, documents: &Documents, doc: DocId, targets: Version) {
        if !targets.is_empty() {
            let of_doc = self.targets.entry(documents.identity(doc).to_string()).or_default();
            of_doc.merge(&documents.renumberings.all_first(targets));
            self.is_unsaved = true;
        }
    }

    pub(super) fn save(&mut self, store: &mut Store) {
        if std::mem::take(&mut self.is_unsaved) {
            store.save(SLOT, &self.targets);
        }
    }

    /// A reader's claim, if one is due.
    pub(super) fn hand_over(&mut self, now: Time, documents: &Documents) -> Option<Claim> {
        let (&doc, (targets, at)) =
            self.to_hand_over.iter_mut().find(|(_, (ids, at))| !ids.is_empty() && now >= *at)?;
        *at = now + ASK_AGAIN_AFTER;
        let ids = flipped(&std::mem::take(targets));
        Some(Claim { ids, ..Claim::of_nothing(documents.me()?, doc, documents.progress.read()) })
    }

    /// For each claim in the ledger.
    pub(super) fn take_over(&mut self, store: &mut Store, documents: &Documents, claim: &Claim) {
        let is_reader = |peer| documents.progress.is_reader(peer);
        if !is_reader(claim.by) || documents.me().is_none_or(is_reader) {
            return;
        }
        for doc in documents.catalog.docs_where(|it| it.exists() && hash_of(it.identity.as_bytes()) == claim.nonce) {
            self.add(documents, doc, flipped(&claim.ids));
            self.save(store);
        }
    }

    /// Takes on the targets of plain deletes, and of replacements whose new text has outlasted the write-off.
    fn settle_doubts(&mut self, env: &mut Env, documents: &mut Documents) {
        self.in_doubt.retain(|name, all| {
            let Some(doc) = documents.catalog.find(name) else { return true };
            let to_pass = documents.progress.write_offs(documents.level(doc).index, documents.progress.newest().index);
            let has_passed = to_pass.is_empty() && documents.is_current(doc);
            let is_ready = has_passed && documents.catalog[doc].exists() && !documents.stranded.contains(doc);
            let Some(copy) = is_ready.then(|| documents.fleet_copy(env, doc)).flatten() else { return true };
            let is_there = |ids: Span| copy.position_of(ids.start).is_some() || !copy.stretches_of(ids).is_empty();
            for Redo { targets, new_text, .. } in all.drain(..) {
                if new_text.is_empty() || documents.renumberings.all_current(First(new_text)).spans().any(is_there) {
                    self.targets.entry(name.clone()).or_default().merge(&documents.renumberings.all_first(targets));
                }
            }
            false
        });
    }

    /// For changes, as they were made, that have just been issued again.
    pub(super) fn note(&mut self, env: &mut Env, documents: &Documents, doc: DocId, changes: &[Change]) {
        let targets: Version = changes.iter().flat_map(Change::targets).collect();
        let missing = targets.without(&documents.shown_ids(doc));
        if !missing.is_empty() {
            env.counts.bump("delete left unfinished");
            self.add(documents, doc, missing);
            self.save(&mut env.store);
        }
    }

    /// Deletes the targets that have arrived.
    pub(super) fn finish(&mut self, env: &mut Env, documents: &mut Documents, due: Vec<Redo>, claims: &mut Claims) {
        for redo in due {
            self.in_doubt.entry(redo.doc.clone()).or_default().push(redo);
        }
        self.settle_doubts(env, documents);
        if env.now < self.rests_until {
            return;
        }
        self.rests_until = env.now + REST_FOR_TEN_DOCUMENTS * (self.targets.len() / 10) as u32;
        for name in Vec::from_iter(self.targets.keys().cloned()) {
            let Some(doc) = documents.catalog.find(&name).filter(|&doc| documents.catalog[doc].exists()) else {
                continue;
            };
            let targets = documents.renumberings.all_current(self.targets[&name].clone());
            let missing = targets.without(documents.have()).without(&documents.level(doc).cut);
            let arrived = targets.without(&missing);
            if arrived.is_empty() || !documents.is_current(doc) || documents.stranded.contains(doc) {
                continue;
            }
            let search =
                Search { revision: documents.catalog[doc].revision, level: documents.level(doc).index, arrived };
            if self.searches.get(&doc) == Some(&search) {
                continue;
            }
            let Ok(view) = documents.view(env, doc) else { continue };
            let live = Vec::from_iter(search.arrived.spans().flat_map(|ids| view.document.stretches_of(ids)));
            let standing = Vec::from_iter(live.iter().flat_map(|it| view.document.runs(it.clone()))).into();
            if documents.me().is_some_and(|me| documents.progress.is_reader(me)) {
                self.to_hand_over.entry(hash_of(name.as_bytes())).or_default().0 = standing;
            }
            env.counts.add("delete finished", u64::from(!live.is_empty()));
            if delete_each(live, |splice| issue(env, documents, claims, doc, vec![splice].into(), None)).is_err() {
                continue;
            }
            let level = search.level;
            if self.searches.insert(doc, search).is_none_or(|earlier| earlier.level != level) {
                self.forget_deleted(env, documents, doc, &targets);
            }
        }
    }

    /// Forgets those of the document's `targets` that the cut which it holds has deleted.
    fn forget_deleted(&mut self, env: &mut Env, documents: &mut Documents, doc: DocId, targets: &Version) {
        let (level, name) = (documents.level(doc).clone(), documents.identity(doc).to_string());
        let Some(copy) = thin_copy_at(env, documents, doc, &level, &Version::default()) else { return };
        let is_gone = |&ids: &Span| copy.stretches_of(ids).is_empty();
        let gone = Version::from_iter(targets.intersection(&level.cut).spans().filter(is_gone));
        match documents.renumberings.all_first(targets.without(&gone)) {
            rest if rest.0.is_empty() => _ = (self.targets.remove(&name), self.searches.remove(&doc)),
            rest => _ = self.targets.insert(name, rest),
        }
        env.store.save(SLOT, &self.targets);
    }
}

/// Deletes these stretches of a text. They gather from many deletes, so even one of them may be too large for a change.
pub fn delete_each<T>(
    mut stretches: Vec<Range<usize>>,
    mut issue: impl FnMut(Splice) -> Result<T, Rejection>,
) -> Result<(), Rejection> {
    stretches.sort_by_key(|stretch| stretch.start);
    while let Some(Range { start, end }) = stretches.pop() {
        let middle = start.midpoint(end);
        match issue(Splice { position: start, deleted: end - start, inserted: "".into() }) {
            Err(Rejection::TooLarge) if middle > start => stretches.extend([start..middle, middle..end]),
            result => _ = result?,
        }
    }
    Ok(())
}
