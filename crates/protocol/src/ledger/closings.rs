//! The documents that operators have given up. Each is closed for ever, and its name has gone to a successor.

use super::state::Ledger;
use crate::change::Index;
use crate::naming::successor_at;
use std::collections::BTreeMap;
use std::sync::Arc;

/// The end of one document.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Closing {
    /// Where it stands in the ledger.
    pub at: Index,
    /// The identity of the document that takes its place.
    pub successor: Arc<str>,
}

/// All that a ledger has, by the identity that each closes. Successors never form a circle.
#[derive(Clone, Debug, Default)]
pub struct Closings {
    all: BTreeMap<Arc<str>, Closing>,
    read: Index,
}

impl Closings {
    /// Takes in those that are new. Returns whether there were any.
    pub fn read(&mut self, ledger: &Ledger) -> bool {
        let before = self.all.len();
        for (at, claim) in ledger.claims_after(self.read) {
            let (doc, successor): (Arc<str>, Arc<str>) = match claim.closes() {
                Some((doc, Some(successor))) => (doc.into(), successor.into()),
                Some((name, None)) => (self.current(name).into(), successor_at(name, at).into()),
                None => continue,
            };
            if doc != successor && !self.is_closed(&doc) && !self.is_closed(&successor) {
                self.all.insert(doc, Closing { at, successor });
            }
        }
        self.read = ledger.index();
        self.all.len() > before
    }

    /// In order of the closed identities.
    pub fn iter(&self) -> impl Iterator<Item = (&Arc<str>, &Closing)> {
        self.all.iter()
    }

    /// Whether this document has been given up.
    pub fn is_closed(&self, identity: &str) -> bool {
        self.all.contains_key(identity)
    }

    /// The document itself, or else its last successor.
    pub fn current<'a>(&'a self, mut identity: &'a str) -> &'a str {
        while let Some(closing) = self.all.get(identity) {
            identity = &closing.successor;
        }
        identity
    }

    /// The closed documents whose place this one has.
    pub fn forebears<'a>(&'a self, identity: &str) -> impl Iterator<Item = (&'a Arc<str>, &'a Closing)> {
        self.iter().filter(move |(closed, _)| self.current(closed) == identity)
    }
}
