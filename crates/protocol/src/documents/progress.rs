//! How far the documents have come: the ledger that they have heeded, the checkpoint that they hold, and the one whose
//! markers they may discard. Each only moves forward, unless damage makes the peer forget them all.

use crate::change::Index;
use crate::identity::{PeerId, PeerSet};
use crate::ledger::{Checkpoint, Ledger, Standing, StoredCheckpoint, WriteOff};
use crate::store::{Damaged, Kind, Room, Slot, Store};
use driftline_rules::Rule;
use driftline_text::Span;
use std::collections::BTreeMap;

const HELD: Slot = Kind::Progress.slot(0);
const PURGED: Slot = Kind::Progress.slot(1);
const READ: Slot = Kind::Progress.slot(2);
pub(super) const DEFERRAL: Slot = Kind::Progress.slot(3);
const CAUGHT_UP: Slot = Kind::Progress.slot(4);

/// The places in the ledger that hold for all documents alike.
pub struct Progress {
    read: Index,
    admitted: Index,
    newest: Checkpoint,
    held: Checkpoint,
    purged: Checkpoint,
    /// A neighbour has sent all of this but the markers of previews, and so many documents were known then. It is not saved.
    pub(super) all_but_markers: (Checkpoint, usize),
    /// The checkpoints of bases that are ahead of `held` or `purged`, and those of old copies.
    cuts: BTreeMap<Index, Checkpoint>,
    /// Oldest first.
    write_offs: Vec<WriteOff>,
    has_caught_up: bool,
    revoked: PeerSet,
    pub(super) readers: PeerSet,
}

impl Progress {
    /// Whether that peer can only read.
    pub fn is_reader(&self, peer: PeerId) -> bool {
        self.readers.contains(peer)
    }

    /// The records make sense only together, so if one is damaged or has vanished, all are forgotten.
    pub(super) fn load(store: &mut Store) -> Progress {
        let numbers = store.numbers(Kind::Progress);
        let is_whole = numbers.into_iter().all(|number| store.try_read(Kind::Progress.slot(number)).is_ok());
        let (held, purged) = match (load_checkpoint(store, HELD), load_checkpoint(store, PURGED)) {
            (Ok(held), Ok(purged)) if is_whole && (purged.index <= held.index || !Rule::HoldBeforePurge.holds()) => {
                (held, purged)
            }
            _ => {
                Progress::forget(store);
                Default::default()
            }
        };
        let mut cuts = BTreeMap::new();
        for slot in store.numbers(Kind::Cut).into_iter().map(|number| Kind::Cut.slot(number)) {
            match load_checkpoint(store, slot) {
                Ok(checkpoint) => _ = cuts.insert(checkpoint.index, checkpoint),
                Err(Damaged) => store.delete(slot),
            }
        }
        let (read, admitted) = store.load(READ).unwrap_or_default();
        let has_caught_up = store.try_load(CAUGHT_UP).is_ok_and(|it| it == Some(true));
        let (newest, all_but_markers, write_offs, revoked, readers) = Default::default();
        Progress {
            read,
            admitted,
            newest,
            held,
            purged,
            all_but_markers,
            cuts,
            write_offs,
            has_caught_up,
            revoked,
            readers,
        }
    }

    /// How far the documents on this disk have heeded the ledger.
    pub fn read_on(store: &mut Store) -> Index {
        store.try_load(READ).ok().flatten().unwrap_or_default()
    }

    /// For a disk that can no longer vouch for any checkpoint. The peer then joins again, with all that it still has.
    pub fn forget(store: &mut Store) {
        for kind in [Kind::Progress, Kind::Cut] {
            store.numbers(kind).into_iter().for_each(|number| store.delete(kind.slot(number)));
        }
    }

    /// Everything that the ledger had killed by this index has been withdrawn.
    pub fn read(&self) -> Index {
        self.read
    }

    /// This peer's newest admission that it has heeded.
    pub fn admitted(&self) -> Index {
        self.admitted
    }

    /// The ledger's newest checkpoint.
    pub fn newest(&self) -> &Checkpoint {
        &self.newest
    }

    /// The newest checkpoint that every document holds in full.
    pub fn held(&self) -> &Checkpoint {
        &self.held
    }

    /// The newest checkpoint of which every document has the text, if not the markers.
    pub fn shown(&self) -> &Checkpoint {
        std::cmp::max_by_key(&self.all_but_markers.0, &self.held, |it| it.index)
    }

    /// Whether more edits would only fill the room that cleanup needs, since no checkpoint lets it drop them yet.
    pub fn is_sated(&self, room: Room) -> bool {
        room == Room::Spent && self.held().index >= self.newest().index
    }

    /// The newest checkpoint whose markers may go.
    pub fn purged(&self) -> &Checkpoint {
        &self.purged
    }

    /// The write-offs that a copy passes on its way from one checkpoint to another, oldest first.
    pub fn write_offs(&self, from: Index, to: Index) -> &[WriteOff] {
        let after = |index| self.write_offs.partition_point(|write_off| write_off.index <= index);
        self.write_offs.get(after(from)..after(to)).unwrap_or_default()
    }

    /// Whether a neighbour once had nothing more to send. That need not have made up a checkpoint, if others lost
    /// their disks.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up || self.held.index > Index(0)
    }

    /// See [`Progress::has_caught_up`].
    pub(super) fn note_caught_up(&mut self, store: &mut Store) {
        if !self.has_caught_up() {
            self.has_caught_up = true;
            store.save(CAUGHT_UP, &true);
        }
    }

    pub(super) fn begin_reading(&mut self, ledger: &Ledger) {
        self.write_offs.extend(ledger.write_offs_after(self.newest.index));
        self.newest = ledger.newest().clone();
        ledger
            .roster()
            .iter()
            .filter(|peer| peer.standing == Standing::Revoked)
            .for_each(|it| self.revoked.insert(it.id));
        ledger.roster().iter().filter(|peer| peer.is_reader()).for_each(|it| self.readers.insert(it.id));
    }

    /// Whether this change's author can only read. No sound peer has such a change, or one that depends on it.
    pub fn is_by_a_reader(&self, ids: Span) -> bool {
        self.readers.contains(PeerId::author_of(ids.start.stream))
    }

    /// Whether this change's author is revoked, and no cut has it. Then none ever will.
    pub fn is_void(&self, ids: Span) -> bool {
        self.revoked.contains(PeerId::author_of(ids.start.stream)) && !self.newest.cut.touches(ids)
    }

    /// Every part of the peer has heeded the ledger up to `read`, where its newest admission is `admitted`.
    pub(super) fn finish_reading(&mut self, store: &mut Store, read: Index, admitted: Index) {
        let now = (read, admitted.max(self.admitted));
        if (self.read, self.admitted) != now {
            (self.read, self.admitted) = now;
            store.save(READ, &now);
        }
    }

    pub(super) fn set_held(&mut self, store: &mut Store, checkpoint: Checkpoint) {
        save_checkpoint(store, HELD, &checkpoint);
        self.held = checkpoint;
    }

    pub(super) fn set_purged(&mut self, store: &mut Store, checkpoint: Checkpoint) {
        assert!(checkpoint.index > self.purged.index, "a purge never goes back");
        save_checkpoint(store, PURGED, &checkpoint);
        self.purged = checkpoint;
    }

    /// A checkpoint that was given to [`Progress::keep_cut`].
    pub(super) fn cut(&self, index: Index) -> Option<&Checkpoint> {
        self.cuts.get(&index)
    }

    /// Keeps the checkpoint of a base that comes ahead of the other documents.
    pub(super) fn keep_cut(&mut self, store: &mut Store, checkpoint: &Checkpoint) {
        if checkpoint.index > self.purged.index {
            self.keep_cut_of_old_copy(store, checkpoint);
        }
    }

    /// The same, however old it is.
    pub(super) fn keep_cut_of_old_copy(&mut self, store: &mut Store, checkpoint: &Checkpoint) {
        if self.cuts.insert(checkpoint.index, checkpoint.clone()).is_none() {
            save_checkpoint(store, Kind::Cut.slot(checkpoint.index.0 as u32), checkpoint);
        }
    }

    pub(super) fn retain_cuts(&mut self, store: &mut Store, is_in_use: impl Fn(Index) -> bool) {
        for (index, _) in self.cuts.extract_if(.., |&index, _| !is_in_use(index)) {
            store.delete(Kind::Cut.slot(index.0 as u32));
        }
    }

    pub(super) fn check_invariants(&self) {
        assert!(self.held.index <= self.newest.index, "it holds a checkpoint that it has not read of");
        assert!(self.purged.index <= self.held.index || !Rule::HoldBeforePurge.holds(), "it purges what it lacks");
    }
}

fn save_checkpoint(store: &mut Store, slot: Slot, checkpoint: &Checkpoint) {
    let stored = StoredCheckpoint::new(store, checkpoint);
    store.save(slot, &stored);
}

/// Checkpoint zero if the slot does not exist.
fn load_checkpoint(store: &mut Store, slot: Slot) -> Result<Checkpoint, Damaged> {
    store.try_load::<StoredCheckpoint>(slot)?.map_or(Ok(Checkpoint::default()), |stored| stored.load(store))
}
