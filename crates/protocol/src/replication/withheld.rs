//! What a peer shows its users, and cannot send: stranded changes are in no feed until they have been issued again.

use crate::documents::Documents;
use crate::identity::PeerId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The word is repeated whenever it changes, and a returning ship can have thousands of such documents.
const MOST_NAMED: usize = 16;

/// The documents in which some peers show stranded changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withheld(Option<Shown>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Shown {
    /// None if they are too many to name.
    identities: Option<BTreeSet<String>>,
    /// One of those peers, for `status` to name. A guest has no number.
    by: Option<PeerId>,
}

impl Withheld {
    /// This peer's own.
    pub(super) fn of(documents: &Documents) -> Withheld {
        let docs = documents.stranded.docs().filter(|&doc| documents.shows_old_copy(doc)).take(MOST_NAMED + 1);
        Withheld::new(Some(docs.map(|doc| documents.identity(doc).to_string()).collect()), documents.me())
    }

    fn new(identities: Option<BTreeSet<String>>, by: Option<PeerId>) -> Withheld {
        let identities = identities.filter(|it| it.len() <= MOST_NAMED);
        Withheld(identities.as_ref().is_none_or(|it| !it.is_empty()).then_some(Shown { identities, by }))
    }

    /// Those of both.
    pub(super) fn with(self, other: &Withheld) -> Withheld {
        let Some(ours) = self.0 else { return other.clone() };
        let Some(theirs) = &other.0 else { return Withheld(Some(ours)) };
        let identities = ours.identities.zip(theirs.identities.as_ref()).map(|(ours, theirs)| &ours | theirs);
        Withheld::new(identities, ours.by.max(theirs.by))
    }

    /// Only those that pass the test, if they are named.
    pub(super) fn only(self, passes: impl Fn(&str) -> bool) -> Withheld {
        let Some(Shown { identities, by }) = self.0 else { return self };
        Withheld::new(identities.map(|all| all.into_iter().filter(|it| passes(it)).collect()), by)
    }

    /// Those that were among the `earlier` ones too.
    pub fn still_of(self, earlier: &Withheld) -> Withheld {
        match (self.0, &earlier.0) {
            (None, _) | (_, None) => Withheld(None),
            (Some(Shown { identities: None, by }), Some(earlier)) => Withheld::new(earlier.identities.clone(), by),
            (now, _) => Withheld(now).only(|identity| earlier.touches(Some(identity))),
        }
    }

    /// Whether it may be something of the document with this identity, or with None of any.
    pub fn touches(&self, identity: Option<&str>) -> bool {
        let names_it = |it: &Shown| it.identities.as_ref().zip(identity).is_none_or(|(all, one)| all.contains(one));
        self.0.as_ref().is_some_and(names_it)
    }

    /// A peer that shows some.
    pub fn holder(&self) -> Option<PeerId> {
        self.0.as_ref()?.by
    }
}

/// What one neighbour says of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withholding {
    /// By the sender, or a peer above it in the tree. Those documents are not fresh.
    pub near: Withheld,
    /// By any peer on the sender's side of the link. Those are not confirmed after a start.
    pub anywhere: Withheld,
}
