//! The part of the documents that passes on one link, while a peer [catches up through several](super::stripes).

use crate::naming::{is_hidden, sealed_by};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// So many wanted documents are dealt out by name. A hash would often give one link most of a few.
pub const MOST_NAMED: usize = 32;

/// The documents that pass on one link. The parent's is the first stripe.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stripe {
    pub number: u8,
    pub count: u8,
    /// The wanted documents, each with its stripe.
    pub named: BTreeMap<String, u8>,
}

impl Stripe {
    /// Seals go with their document, and the other hidden documents by the parent.
    pub fn has(&self, identity: &str) -> bool {
        let identity = sealed_by(identity).unwrap_or(identity);
        let by_hash =
            || if is_hidden(identity) { 0 } else { blake3::hash(identity.as_bytes()).as_bytes()[0] % self.count };
        self.number == self.named.get(identity).copied().unwrap_or_else(by_hash)
    }
}

/// What a link knows of its stripe.
pub struct Striped {
    pub stripe: Stripe,
    /// The neighbour has said that it has sent all that it has of the stripe.
    pub is_paid: bool,
    /// This peer has said so.
    pub has_paid: bool,
}
