//! Stranded changes: withdrawn, and kept with the old copy of their document until the fleet has them again.
//!
//! They are let go once this peer holds a live version of each, whoever issued it. Should that version die too, it is
//! stranded afresh from the journal, so a saved change is always in one of the two places.

use super::Library;
use super::base::apply;
use super::patchwork::patched;
use super::unreported::Conflicts;
use crate::change::{Change, DocId, Index};
use crate::identity::PeerId;
use crate::store::{self, Damaged, Entries, Kind};
use crate::time::Time;
use driftline_text::{Carrying, Document, Id, Outcome, Renaming, Span, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What stays in memory about one document's stranded changes.
#[derive(Default)]
pub struct Stranded {
    pub ids: Version,
    pub changes: usize,
    pub past: Past,
    pub copied_at: Time,
}

/// What is known of how they came to be as they are. It is kept on disk with the old copy.
#[derive(Default, Serialize, Deserialize)]
pub struct Past {
    /// Those that lost their place when two old copies were made one, or in a re-issue that has died since.
    pub moved: Version,
    /// What this peer's own had run into when it caught up after its return.
    pub conflicts: Conflicts,
    /// Those that the fleet was showing, as opposed to a vessel on its own.
    seen: Version,
    /// Each insert's right neighbour from before that.
    neighbours: BTreeMap<Id, Option<Id>>,
    pub fidelity: Fidelity,
    /// Others' changes that a patchwork leaves out, since they name what is missing.
    pub left_out: Version,
    /// Some of the user's own stand at a guess in it.
    pub has_guesses: bool,
    /// Some were given up alive. Those may live on elsewhere and come back unreported, so they must not vanish meanwhile.
    pub has_living: bool,
    /// The other edits that the old copy holds, and perhaps edits to other documents.
    others: Version,
    /// The checkpoint that it holds in full.
    pub level: Index,
}

/// How true the old copy is to what the stranded changes were made on.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fidelity {
    #[default]
    Exact,
    /// It was pieced together after damage, and changes may be missing from among them.
    Patchwork,
    /// The same, but there was nothing to put them on. It is empty, and is never shown.
    Missing,
}

impl Past {
    /// The old copy has been made afresh, from the fleet's copy with these edits and this checkpoint.
    pub fn rest_on(&mut self, others: Version, level: Index) {
        (self.others, self.level) = (others, level);
    }

    pub fn rename(&mut self, renaming: &Renaming) {
        let Conflicts { moved, gone } = &mut self.conflicts;
        for ids in [moved, gone, &mut self.moved, &mut self.seen, &mut self.others, &mut self.left_out] {
            *ids = renaming.version(ids);
        }
        let rename = |(id, right): (&Id, &Option<Id>)| (renaming.id(*id), right.map(|right| renaming.id(right)));
        self.neighbours = self.neighbours.iter().map(rename).collect();
    }
}

impl Stranded {
    pub fn shows(&self, ids: Span) -> bool {
        self.past.fidelity != Fidelity::Missing
            && !self.past.left_out.touches(ids)
            && (self.ids.touches(ids) || self.past.others.touches(ids))
    }
}

#[derive(Serialize, Deserialize)]
struct OldCopy {
    snapshot: Vec<u8>,
    /// How many of the stranded changes it holds. The later ones were made on it.
    changes: usize,
    past: Past,
}

/// How changes came to be stranded.
pub enum Cause {
    /// Nothing has died: a change was stranded from birth, or the old copy is being refreshed.
    Private,
    Withdrawn {
        seen: Version,
        /// Those that had lost their place already, in an earlier re-issue.
        moved: Version,
        has_living: bool,
    },
}

/// A change as it was issued again, and what that did to it.
pub struct Reanchored {
    pub change: Change,
    pub outcome: Outcome,
}

impl Library {
    /// A user's own edits never vanish from before their eyes. Someone else's dead ones may, until issued again.
    pub fn shows_old_copy(&self, doc: DocId) -> bool {
        self.stranded.get(&doc).is_some_and(|stranded| stranded.past.has_living) || self.has_stranded_own(doc)
    }

    pub(super) fn has_stranded_own(&self, doc: DocId) -> bool {
        let is_ours = |&stream| Some(PeerId::author_of(stream)) == self.me;
        self.stranded.get(&doc).is_some_and(|stranded| stranded.ids.streams().iter().any(is_ours))
    }

    /// Given what could be read of the changes. Fails if any of it is damaged, and then keeps what it can.
    pub(super) fn load_stranded(&mut self, doc: DocId, changes: &[Result<Change, Damaged>]) -> Result<(), Damaged> {
        let Some(old) = self.store.try_load::<OldCopy>(Kind::OldCopy.slot(doc.0))? else {
            return if changes.is_empty() { Ok(()) } else { Err(Damaged) };
        };
        let sound = Vec::from_iter(changes.iter().flatten().cloned());
        self.set_stranded(doc, &sound, old.past);
        if sound.len() == changes.len() && sound.len() >= old.changes { Ok(()) } else { Err(Damaged) }
    }

    /// The old copy as it was saved, without the changes that were made on it since. None if there is none to be read.
    pub(super) fn sound_old_copy(&mut self, doc: DocId) -> Option<Document> {
        let old = self.store.try_load::<OldCopy>(Kind::OldCopy.slot(doc.0)).ok()??;
        Document::from_own_snapshot(&old.snapshot).ok().filter(|_| old.past.fidelity != Fidelity::Missing)
    }

    pub(super) fn stranded_changes(&mut self, doc: DocId) -> Vec<Change> {
        self.store.load_all(Kind::Stranded.slot(doc.0))
    }

    pub(super) fn old_copy(&mut self, doc: DocId) -> Document {
        let slot = Kind::OldCopy.slot(doc.0);
        let old = self.store.load::<OldCopy>(slot);
        let Some((Ok(mut document), held)) = old.map(|old| (Document::from_own_snapshot(&old.snapshot), old.changes))
        else {
            return self.store.fail(store::damaged(slot));
        };
        self.stranded_changes(doc).iter().skip(held).for_each(|change| apply(&mut document, change));
        document
    }

    /// Keeps `dead` with `copy`, which is the fleet's copy with them applied.
    pub(super) fn strand(&mut self, doc: DocId, mut copy: Document, mut dead: Vec<Change>, cause: Cause) {
        let (mut seen, mut moved, mut has_living) = match cause {
            Cause::Withdrawn { seen, moved, has_living } => (seen, moved, has_living),
            Cause::Private => Default::default(),
        };
        let (mut neighbours, mut fidelity, mut conflicts) = (BTreeMap::new(), Fidelity::Exact, Conflicts::default());
        if let Some(Stranded { past: earlier, .. }) = self.stranded.get(&doc) {
            // A document has one old copy, so what was stranded before moves onto this one.
            self.counts.bump("stranded twice");
            moved.merge(&earlier.moved);
            seen.merge(&earlier.seen);
            conflicts = earlier.conflicts.clone();
            has_living |= earlier.has_living;
            if earlier.fidelity != Fidelity::Exact {
                fidelity = Fidelity::Patchwork;
            }
            let changes = self.stranded_changes(doc);
            let is_back = |span| self.holds(doc, span) && !self.is_hidden(doc, span);
            let (held, waiting): (_, Vec<_>) = changes.into_iter().partition(|change| is_back(change.span()));
            let mut carrying = Carrying { is_private: true, ..self.carrying(doc) };
            let (reanchored, reordered) = self.reanchor(doc, &mut copy, &waiting, &mut carrying);
            neighbours = carrying.neighbours;
            moved.extend(reanchored.iter().filter(|it| it.outcome == Outcome::Moved).map(|it| it.change.span()));
            // The copy says where they stand now. They keep their first anchors, by which their outcome is judged.
            dead.extend(waiting);
            self.report_carried(doc, held, &copy, &reordered);
        }
        let mut others = self.have.clone();
        others.merge(&self.shown(doc).cut);
        let past = Past {
            moved,
            conflicts,
            neighbours,
            seen,
            fidelity,
            left_out: Version::default(),
            has_guesses: false,
            has_living,
            others,
            level: self.shown(doc).index,
        };
        self.save_stranded(doc, &copy, &dead, past);
    }

    /// `copy` holds all of `changes`.
    pub(super) fn save_stranded(&mut self, doc: DocId, copy: &Document, changes: &[Change], past: Past) {
        let (old, mut entries) =
            (OldCopy { snapshot: copy.snapshot_fast(), changes: changes.len(), past }, Entries::default());
        changes.iter().for_each(|change| entries.push(&store::encode(change)));
        self.store.save(Kind::OldCopy.slot(doc.0), &old);
        self.store.put_entries(Kind::Stranded.slot(doc.0), entries);
        self.set_stranded(doc, changes, old.past);
    }

    pub(super) fn save_conflicts(&mut self, doc: DocId, conflicts: Conflicts) {
        let slot = Kind::OldCopy.slot(doc.0);
        let (Some(stranded), Some(mut old)) = (self.stranded.get_mut(&doc), self.store.load::<OldCopy>(slot)) else {
            return;
        };
        (stranded.past.conflicts, old.past.conflicts) = (conflicts.clone(), conflicts);
        self.store.save(slot, &old);
    }

    /// Keeps a change that was just made on the view, and must not be sent as it is.
    pub(super) fn strand_from_birth(&mut self, doc: DocId, change: Change) {
        self.counts.bump("stranded from birth");
        self.may_issue.insert(change.span());
        if !self.shows_old_copy(doc) {
            self.ensure_exists(doc);
            let copy = self.entry(doc).view.as_ref().expect("the change was made on it").document.clone();
            self.strand(doc, copy, vec![change], Cause::Private);
            return self.replace_view(doc, None);
        }
        self.store.push(Kind::Stranded.slot(doc.0), &change);
        let stranded = self.stranded.entry(doc).or_default();
        stranded.ids.insert(change.span());
        stranded.changes += 1;
        self.claiming.waiting.remove(&doc);
    }

    pub(super) fn unstrand(&mut self, doc: DocId) {
        self.store.delete(Kind::Stranded.slot(doc.0));
        self.store.delete(Kind::OldCopy.slot(doc.0));
        self.stranded.remove(&doc);
        self.claiming.waiting.remove(&doc);
    }

    /// Has a few stranded documents fetched first, the smallest ones. To hurry hundreds would hold up the open ones.
    pub(super) fn hurry_stranded(&mut self) {
        let (mut hurried, done): (Vec<_>, Vec<_>) =
            self.claiming.hurried.iter().partition(|&doc| self.stranded.contains_key(doc));
        done.into_iter().for_each(|doc| self.want(doc, false));
        while hurried.len() < self.thresholds.hurried_docs.min(self.stranded.len()) {
            let others = self.stranded.keys().copied().filter(|doc| !hurried.contains(doc));
            let doc = others.min_by_key(|&doc| self.entry(doc).base.bytes).expect("fewer are hurried than stranded");
            self.want(doc, true);
            hurried.push(doc);
        }
        self.claiming.hurried = hurried;
    }

    pub(super) fn carrying(&mut self, doc: DocId) -> Carrying {
        let arrivals = self.stranded_changes(doc).iter().map(Change::span).collect();
        let (Stranded { ids, past, .. }, settled) = (&self.stranded[&doc], Version::clone(&self.level(doc).cut));
        Carrying {
            settled,
            carried: ids.clone(),
            arrivals,
            seen: past.seen.clone(),
            neighbours: past.neighbours.clone(),
            is_private: false,
        }
    }

    /// Issues `changes` again on `copy`, each where it stood in the old copy. One that moved before stays moved.
    /// One that cannot be issued is left out.
    ///
    /// Also returns what now stands in another order than it did there, which only another carrier can have caused.
    pub(super) fn reanchor(
        &mut self,
        doc: DocId,
        copy: &mut Document,
        changes: &[Change],
        carrying: &mut Carrying,
    ) -> (Vec<Reanchored>, Version) {
        let (mut old, level, mut changes) = (self.old_copy(doc), self.level(doc).clone(), Vec::from_iter(changes));
        let mut issue = |old: &Document, changes: &[&Change], copy: &mut Document| {
            copy.reanchor(
                old,
                &Vec::from_iter(changes.iter().flat_map(|change| change.edits.iter().cloned())),
                carrying,
            )
        };
        let is_exact = self.stranded[&doc].past.fidelity == Fidelity::Exact;
        let reissued = is_exact.then(|| issue(&old, &changes, copy).ok()).flatten().or_else(|| {
            old = patched(copy, &mut changes, &old);
            issue(&old, &changes, copy).ok()
        });
        let Some(reissued) = reissued else { return Default::default() };
        let reordered = copy.reordered(&old);
        let mut reissued = reissued.into_iter();
        let one = |change: &Change| {
            let (edits, outcomes): (_, Vec<_>) = reissued.by_ref().take(change.edits.len()).unzip();
            let has_moved = [&reordered, &self.stranded[&doc].past.moved].iter().any(|ids| ids.touches(change.span()));
            let outcome = if has_moved { Outcome::Moved } else { Outcome::of_all(&outcomes) };
            Reanchored { change: Change { basis: level.index, edits }, outcome }
        };
        (changes.into_iter().map(one).collect(), reordered)
    }

    fn set_stranded(&mut self, doc: DocId, changes: &[Change], past: Past) {
        let ids = changes.iter().map(Change::span).collect();
        self.stranded.insert(doc, Stranded { ids, changes: changes.len(), past, copied_at: self.now });
        self.stranded_may_move_in(doc);
    }
}
