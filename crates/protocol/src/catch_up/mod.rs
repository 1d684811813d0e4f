//! Bringing a document from one peer to another in one piece, when its journal does not reach back far enough or is too
//! long to replay.
//!
//! The sender makes a [`NetChange`] (`encoder`), and the receiver turns it into its new base (`install`). `cost` helps a
//! feed to choose what to send and in which order, and `resume` lets a large one go on after its link has failed.
//! [`replication`](crate::replication) carries the bytes.
//!
//! It guarantees that a base is replaced in one commit, only by one that is newer or mends it, and never so that a
//! journalled change loses a marker that it names. A net change that would is refused as [`Unfit`].

mod chunks;
pub mod cost;
mod encoder;
mod install;
mod kept;
mod neighbours;
mod net_change;
mod parts;
mod recordings;
mod remnant;
mod resume;
mod segments;
mod shared;
mod thin;

pub use chunks::{ChunkName, Chunks, MOST_CHUNKS, cut_into_chunks, name_chunk};
pub use encoder::{absent, delta_at_once, missing, of_segments, segments_must_wait};
pub use install::{Installed, Installing, Unfit, install_base};
pub use kept::What;
pub use net_change::{Form, NetChange, Priority, Recipient, Shipment};
pub use parts::{Brings, Label, NamedPart, PartId};
pub use recordings::{Recording, Recordings};
pub use remnant::{Remnant, Remnants};
pub use resume::{Fingerprint, Prefix};

use crate::change::DocId;
use crate::documents::Documents;
use crate::env::Env;
use crate::ledger::Ledger;
use encoder::Encoder;
use kept::KeptBases;
use parts::Parts;

/// The net changes that outlast a link or a poll.
pub struct NetChanges {
    /// Those that are being made or sent.
    pub encoder: Encoder,
    /// Those that are slow to send, or whose sending was cut short.
    pub kept: KeptBases,
    /// Those of which a part has arrived, and large changes too.
    pub parts: Parts,
    /// Those that were too old to mend their documents.
    pub remnants: Remnants,
    /// What goes in their place while no checkpoint has the changes.
    pub recordings: Recordings,
}

impl NetChanges {
    /// Only what lets a transfer go on survives a restart.
    pub fn open(env: &mut Env) -> NetChanges {
        neighbours::forget_damaged(&mut env.store);
        NetChanges {
            encoder: Encoder::default(),
            kept: KeptBases::load(&mut env.store),
            parts: Parts::load(&mut env.store),
            remnants: Remnants::default(),
            recordings: Recordings::default(),
        }
    }

    /// The ledger has given this document up. No net change that was made before may bring it back.
    pub fn note_given_up(&mut self, env: &mut Env, doc: DocId, name: &str) {
        self.encoder.forget(env, doc);
        self.kept.delete_if(&mut env.store, |kept| kept.doc == name);
        self.parts.delete_if(&mut env.store, |label| label.doc == name);
        self.remnants.take(doc);
    }

    /// A neighbour's base has taken the place of this document's, and may differ from it at the same checkpoint.
    pub fn note_replaced(&mut self, doc: DocId) {
        self.encoder.shared.forget(doc);
    }

    /// Forgets the transfers that the ledger shows will never go on.
    pub fn read_ledger(&mut self, env: &mut Env, ledger: &Ledger) {
        let is_out = |peer| ledger.roster().get(peer).is_none_or(|peer| peer.standing.is_final());
        self.kept.delete_if(&mut env.store, |kept| {
            is_out(kept.to) || (kept.what != What::Repair && ledger.row(kept.to) > kept.at)
        });
        self.parts.delete_if(&mut env.store, |label| is_out(label.from));
        neighbours::forget_expelled(&mut env.store, ledger.roster());
    }

    /// Once a poll: tells the links of the jobs that are done, and forgets what nobody can need any longer.
    pub fn review(&mut self, env: &mut Env, documents: &Documents) {
        self.encoder.review(env);
        self.recordings.trim(env);
        if !documents.holding.selection().is_all() {
            self.recordings = Recordings::default();
        }
        self.remnants.forget_mended(documents);
        self.parts.delete_if(&mut env.store, |label| label.is_overtaken(documents));
    }
}
