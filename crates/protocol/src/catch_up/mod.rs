//! Bringing a document from one peer to another in one piece, when its journal does not reach back far enough or is too
//! long to replay.
//!
//! The sender makes a [`NetChange`] (`encoder`), and the receiver turns it into its new base (`install`). A base with
//! segments goes as a `chain` of them, and a thin link may get a preview first (`thin`). `cost` helps a feed
//! to choose what to send and in which order, and `resume` lets a large one go on after its link has failed.
//! [`replication`](crate::replication) carries the bytes.
//!
//! It guarantees that a base is replaced in one commit, only by one that is newer or mends it, and never so that a
//! journalled change loses a marker that it names. A net change that would is refused as [`Unfit`].

mod chain;
pub mod cost;
mod encoder;
mod install;
mod net_change;
mod resume;
mod thin;

#[cfg(test)]
pub use chain::next_part;
pub use encoder::missing;
pub use install::{Installed, Unfit, install, install_base};
pub use net_change::{Fingerprint, Form, NetChange, Priority, Recipient};

use crate::documents::Documents;
use crate::env::Env;
use chain::StagedChains;
use encoder::Encoder;
use resume::{InterruptedBases, PartialBases};

/// The net changes that outlast a link or a poll.
pub struct NetChanges {
    /// Those that are being made or sent.
    pub encoder: Encoder,
    /// Those whose sending was cut short.
    pub interrupted: InterruptedBases,
    /// Those of which a part has arrived.
    pub partial: PartialBases,
    /// Those that are whole parts of a chain.
    pub chains: StagedChains,
}

impl NetChanges {
    /// Only the partial bases survive a restart.
    pub fn open(env: &mut Env) -> NetChanges {
        NetChanges {
            encoder: Encoder::default(),
            interrupted: InterruptedBases::default(),
            partial: PartialBases::load(env),
            chains: StagedChains::default(),
        }
    }

    /// Once a poll: forgets what nobody can need any longer.
    pub fn review(&mut self, env: &mut Env, documents: &Documents) {
        let stable = documents.stability.stable();
        self.chains.expire(env);
        self.interrupted.expire(env.now, stable);
        self.partial.expire(&mut env.store, stable);
    }
}
