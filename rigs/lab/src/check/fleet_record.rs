//! What is recorded once for the whole fleet. Any thread may add to it, and the result is the same in any order.

use super::write_off::{WriteOff, void_in};
use driftline_protocol::Founding;
use driftline_protocol::change::Index;
use driftline_protocol::identity::PeerId;
use driftline_protocol::ledger::Checkpoint;
use driftline_protocol::time::Time;
use driftline_text::{Edit, Span, Version};
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::sync::{Arc, Mutex, MutexGuard};

const SHARDS: usize = 64;

type Discards = FxHashMap<Arc<str>, BTreeMap<Index, Time>>;

#[derive(Default)]
pub struct FleetRecord {
    /// The edits that wrote each document's first text.
    pub(super) founding: BTreeMap<Arc<str>, Vec<Edit>>,
    /// Every founding member holds it without saying so. All that the ledger has up to it is from before the run.
    pub first_checkpoint: Index,
    pub first_epoch: u64,
    pub first_cut: Arc<Version>,
    pub first_voters: Vec<PeerId>,
    agreed: Mutex<Agreed>,
    /// For each document and checkpoint, when any peer first discarded its markers.
    discards: Vec<Mutex<Discards>>,
}

#[derive(Default)]
pub(super) struct Agreed {
    pub cuts: BTreeMap<Index, Arc<Version>>,
    /// The members of each epoch, and when each was last admitted.
    pub epochs: BTreeMap<u64, Vec<(usize, Index)>>,
    /// For each checkpoint and epoch, the first peer to allow itself to discard, and when.
    pub discard_permits: BTreeMap<(Index, u64), (Time, usize)>,
    pub retired: BTreeSet<usize>,
    pub revoked: BTreeSet<usize>,
    pub write_offs: BTreeMap<Index, WriteOff>,
    /// For each document that was given up, where in the ledger, and all its edits.
    pub give_ups: BTreeMap<Arc<str>, (Index, Version)>,
    /// The first names of the documents whose history an operator may have had erased.
    pub erased: BTreeSet<String>,
    /// The documents that the trash may have been emptied of.
    emptied: BTreeSet<Arc<str>>,
    disagreements: BTreeSet<String>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
}

impl FleetRecord {
    pub fn new(founding: &Founding) -> FleetRecord {
        let texts = founding.first_texts().map(|it| it.expect("a first text can be written"));
        let ledger = founding.ledger();
        // Its groups keep their digests, which spares comparing them with each peer's.
        ledger.newest().cut.digest();
        FleetRecord {
            founding: texts.map(|(name, _, edits)| (name.into(), edits)).collect(),
            first_checkpoint: ledger.newest().index,
            first_epoch: ledger.epoch(),
            first_cut: ledger.newest().cut.clone(),
            first_voters: ledger.voters().to_vec(),
            agreed: Mutex::default(),
            discards: (0..SHARDS).map(|_| Mutex::default()).collect(),
        }
    }

    /// Each document's first text.
    pub fn founding_edits(&self) -> impl Iterator<Item = (&Arc<str>, &Vec<Edit>)> {
        self.founding.iter()
    }

    /// A peer has read that these are the members of `epoch`, each with its newest admission.
    pub fn epoch(&self, epoch: u64, mut members: Vec<(usize, Index)>) {
        members.sort_unstable();
        let agreed = &mut *self.agreed();
        if *agreed.epochs.entry(epoch).or_insert_with(|| members.clone()) != members {
            agreed.disagreements.insert(format!("peers have read different members for epoch {epoch}"));
        }
    }

    pub fn lacks_epoch(&self, epoch: u64) -> bool {
        !self.agreed().epochs.contains_key(&epoch)
    }

    /// A peer has read that this one is retired.
    pub fn retired(&self, peer: usize) {
        self.agreed().retired.insert(peer);
    }

    /// A peer has read that this one is revoked.
    pub fn revoked(&self, peer: usize) {
        self.agreed().revoked.insert(peer);
    }

    /// Whether any peer has ever read of its retirement or revocation.
    pub fn is_expelled(&self, peer: usize) -> bool {
        let agreed = lock(&self.agreed);
        agreed.retired.contains(&peer) || agreed.revoked.contains(&peer)
    }

    /// A peer has read that this is the cut of `checkpoint`.
    pub fn cut(&self, checkpoint: Index, cut: &Version) {
        let like = self.agreed().cuts.values().next_back().unwrap_or(&self.first_cut).clone();
        let first = self.agreed().cuts.entry(checkpoint).or_insert_with(|| Arc::new(cut.copy_like(&like))).clone();
        if *first != *cut {
            self.agreed().disagreements.insert(format!("peers have different cuts for checkpoint {}", checkpoint.0));
        }
    }

    /// Of the checkpoints whose cut some peer has told. No marker beyond it can have gone on account of `checkpoint`.
    pub fn newest_up_to(&self, checkpoint: Index) -> Checkpoint {
        let known = |(&index, cut): (&Index, &Arc<Version>)| Checkpoint { index, cut: cut.clone() };
        self.agreed().cuts.range(..=checkpoint).next_back().map(known).unwrap_or_default()
    }

    /// Whether a write-off or a give-up, up to this place in the ledger, gave up that change.
    pub fn is_void(&self, doc: &str, ids: Span, checkpoint: Index) -> bool {
        void_in(doc, checkpoint, &self.agreed()).covers(ids)
    }

    /// All the ids that [are void](FleetRecord::is_void) there.
    pub fn void(&self, doc: &str, checkpoint: Index) -> Version {
        void_in(doc, checkpoint, &self.agreed())
    }

    pub fn is_in_a_write_off(&self, ids: Span) -> bool {
        self.agreed().write_offs.values().any(|it| it.cut.covers(ids))
    }

    /// Whether a write-off has left `doc` without markers that no peer's purge level accounts for.
    pub fn lacks_markers(&self, doc: &str) -> bool {
        let agreed = self.agreed();
        agreed.write_offs.values().filter_map(|it| it.docs.get(doc)).any(|it| it.was_preview || it.was_purged_further)
    }

    /// None until some peer has told it.
    pub fn cut_of(&self, checkpoint: Index) -> Option<Arc<Version>> {
        self.agreed().cuts.get(&checkpoint).cloned()
    }

    /// The ledger closes this document `at` that index, and these are among its edits.
    pub fn give_up(&self, doc: &Arc<str>, at: Index, ids: impl IntoIterator<Item = Span>) {
        self.agreed().give_ups.entry(doc.clone()).or_insert((at, Version::default())).1.extend(ids);
    }

    /// Where the ledger closes this document, if any peer has read that it does.
    pub fn closed_at(&self, doc: &str) -> Option<Index> {
        self.agreed().give_ups.get(doc).map(|&(at, _)| at)
    }

    /// An operator has asked to empty a trash that had this document.
    pub fn empty(&self, doc: &str) {
        self.agreed().emptied.insert(doc.into());
        self.note_erasure(doc);
    }

    pub fn is_emptied(&self, doc: &str) -> bool {
        self.agreed().emptied.contains(doc)
    }

    pub(super) fn is_given_up(&self, doc: &str) -> bool {
        self.agreed().give_ups.contains_key(doc)
    }

    pub(super) fn write_off(&self, checkpoint: Index, mut write_off: WriteOff) {
        let agreed = &mut *self.agreed();
        for kept in write_off.docs.values_mut() {
            // No peer need have acknowledged the founding.
            let founded = (kept.checkpoint == self.first_checkpoint).then_some(&self.first_cut);
            agreed.cuts.get(&kept.checkpoint).or(founded).into_iter().for_each(|cut| kept.ids.merge(cut));
        }
        if agreed.write_offs.insert(checkpoint, write_off).is_some() {
            agreed.disagreements.insert(format!("checkpoint {} was written off twice", checkpoint.0));
        }
    }

    pub(super) fn permit_discard(&self, checkpoint: Index, epoch: u64, at: Time, peer: usize) {
        let agreed = &mut *self.agreed();
        let first = agreed.discard_permits.entry((checkpoint, epoch)).or_insert((at, peer));
        *first = (at, peer).min(*first);
    }

    pub(super) fn discard(&self, doc: &str, checkpoint: Index, at: Time) {
        let mut shard = self.shard(doc);
        match shard.get_mut(doc) {
            Some(firsts) => _ = firsts.entry(checkpoint).and_modify(|first| *first = at.min(*first)).or_insert(at),
            None => _ = shard.insert(doc.into(), BTreeMap::from([(checkpoint, at)])),
        }
    }

    pub(super) fn discards(&self, doc: &str) -> BTreeMap<Index, Time> {
        self.shard(doc).get(doc).cloned().unwrap_or_default()
    }

    pub(super) fn disagreements(&self) -> BTreeSet<String> {
        self.agreed().disagreements.clone()
    }

    /// An order covers the documents whose place this one has taken.
    pub fn note_erasure(&self, identity: &str) {
        self.agreed().erased.insert(driftline_protocol::naming::parts_of(identity).0.into());
    }

    pub(super) fn agreed(&self) -> MutexGuard<'_, Agreed> {
        lock(&self.agreed)
    }

    fn shard(&self, doc: &str) -> MutexGuard<'_, Discards> {
        lock(&self.discards[FxBuildHasher.hash_one(doc) as usize % SHARDS])
    }
}
