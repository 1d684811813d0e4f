//! Keeping memory and disk near the size of the live text.
//!
//! 1. `acknowledge`: once the peer holds all of a checkpoint, it says so to the council with a row.
//! 2. `purge`: when every member has, the checkpoint is stable, and its markers may go.
//! 3. `compaction`: they then leave the views, and each base when its journal is next compacted into it.
//!
//! It guarantees that no marker goes before every member of the current epoch has acknowledged its delete, and that once
//! the fleet is quiet none is left in memory or on disk. Nothing that it does changes any text.

mod acknowledge;
mod compaction;
mod purge;

pub use compaction::LargeBases;

use crate::documents::Documents;
use crate::env::Env;
use crate::ledger::Ledger;
use crate::time::Time;
use acknowledge::Acknowledger;
use compaction::Compactor;
use purge::PurgeGate;

/// The three steps, each with its own state. None of it is saved.
pub struct Cleanup {
    /// Says when a checkpoint is held, and makes rows.
    pub acknowledger: Acknowledger,
    gate: PurgeGate,
    /// Compacts journals and purges views, a little at a time.
    pub compactor: Compactor,
}

impl Cleanup {
    /// For a peer that starts `now`.
    pub fn new(now: Time, documents: &Documents) -> Cleanup {
        Cleanup { acknowledger: Acknowledger::new(), gate: PurgeGate::new(), compactor: Compactor::new(now, documents) }
    }

    /// Follows a reading of the ledger, once the dead are withdrawn.
    pub fn read_ledger(&mut self, documents: &Documents) {
        self.acknowledger.read_ledger(documents);
        self.compactor.read_ledger(documents);
        self.gate.recheck();
    }

    /// The documents have come to hold a newer checkpoint.
    pub fn note_held(&mut self, env: &mut Env, documents: &Documents) {
        self.acknowledger.renew_row();
        self.gate.recheck();
        self.compactor.review_soon(env, documents);
    }

    /// Lets the markers of a newer stable checkpoint go, if that has become safe.
    pub fn advance_purge(&mut self, env: &mut Env, documents: &mut Documents, ledger: &Ledger) {
        if self.gate.advance(env, documents, ledger) {
            self.compactor.review_soon(env, documents);
        }
    }

    /// Panics if it contradicts the documents. It is slow, and reads no disk.
    pub fn check_invariants(&self, documents: &Documents) {
        self.acknowledger.check_invariants(documents);
        self.compactor.check_invariants(documents);
    }
}
