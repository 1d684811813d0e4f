//! What a peer shows its users, and cannot send: stranded changes are in no feed until they have been issued again.

use crate::change::DocId;
use crate::documents::Documents;
use std::collections::BTreeSet;

/// The word is repeated whenever it changes, and a returning ship can have thousands of such documents.
const MOST_NAMED: usize = 16;

/// The documents in which a peer, or one above it in the tree, shows stranded changes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Withheld {
    Named(BTreeSet<DocId>),
    /// Too many to name, or some that this peer has not heard of.
    Any,
}

impl Default for Withheld {
    fn default() -> Withheld {
        Withheld::Named(BTreeSet::new())
    }
}

impl Withheld {
    /// This peer's own, and those from `above`.
    pub(super) fn of(documents: &Documents, above: Option<&Withheld>) -> Withheld {
        let Withheld::Named(mut docs) = above.cloned().unwrap_or_default() else { return Withheld::Any };
        docs.extend(documents.stranded.docs().filter(|&doc| documents.shows_old_copy(doc)).take(MOST_NAMED + 1));
        if docs.len() > MOST_NAMED { Withheld::Any } else { Withheld::Named(docs) }
    }

    pub(super) fn from_names(names: Option<Vec<String>>, documents: &Documents) -> Withheld {
        let docs = names.and_then(|names| {
            let held = names.iter().filter(|name| documents.holding.selection().covers(name));
            held.map(|name| documents.catalog.find(name)).collect()
        });
        docs.map_or(Withheld::Any, Withheld::Named)
    }

    pub(super) fn names(&self, documents: &Documents) -> Option<Vec<String>> {
        let Withheld::Named(docs) = self else { return None };
        Some(docs.iter().map(|&doc| documents.identity(doc).to_string()).collect())
    }

    /// Whether it may be something of this document, or with None of any.
    pub fn touches(&self, doc: Option<DocId>) -> bool {
        let Withheld::Named(docs) = self else { return true };
        doc.map_or(!docs.is_empty(), |doc| docs.contains(&doc))
    }
}
