//! Bringing a document from one peer to another in one piece, when its journal does not reach back far enough or is too
//! long to replay.
//!
//! The sender makes a [`NetChange`] (`encoder`), and the receiver turns it into its new base (`install`). `cost` helps a
//! feed to choose what to send and in which order, and `resume` lets a large one go on after its link has failed.
//! [`replication`](crate::replication) carries the bytes.
//!
//! It guarantees that a base is replaced in one commit, only by one that is newer or mends it, and never so that a
//! journalled change loses a marker that it names. A net change that would is refused as [`Unfit`].

pub mod cost;
mod encoder;
mod install;
mod net_change;
mod remnant;
mod resume;
mod thin;

pub use encoder::missing;
pub use install::{Installed, Installing, Unfit, install_base, raise_level};
pub use net_change::{Form, NetChange, Priority, Recipient};
pub use remnant::Remnant;
pub use resume::Fingerprint;

use crate::change::{DocId, Index};
use crate::documents::Documents;
use crate::env::Env;
use encoder::Encoder;
use remnant::Remnants;
use resume::{InterruptedBases, PartialBases};

/// The net changes that outlast a link or a poll.
pub struct NetChanges {
    /// Those that are being made or sent.
    pub encoder: Encoder,
    /// Those whose sending was cut short.
    pub interrupted: InterruptedBases,
    /// Those of which a part has arrived.
    pub partial: PartialBases,
    /// Those that were too old to mend their documents.
    pub remnants: Remnants,
}

impl NetChanges {
    /// Only the partial bases survive a restart.
    pub fn open(env: &mut Env) -> NetChanges {
        NetChanges {
            encoder: Encoder::default(),
            interrupted: InterruptedBases::default(),
            partial: PartialBases::load(env),
            remnants: Remnants::default(),
        }
    }

    /// The ledger has given this document up `at` that index. No net change that was made before may bring it back.
    pub fn note_given_up(&mut self, env: &mut Env, doc: DocId, at: Index) {
        self.encoder.forget(env, doc);
        self.interrupted.note_given_up(at);
        self.remnants.take(doc);
    }

    /// Once a poll: tells the links of the jobs that are done, and forgets what nobody can need any longer.
    pub fn review(&mut self, env: &mut Env, documents: &Documents) {
        let stable = documents.stability.stable();
        self.encoder.review(env);
        self.remnants.forget_mended(documents);
        self.interrupted.expire(env.now, stable);
        self.partial.expire(&mut env.store, stable);
    }
}
