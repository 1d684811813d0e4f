//! What may pass over a link, by the standing of its two ends.

use crate::ledger::Standing;

/// Each state allows all that those before it do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    /// The neighbour is neither in the roster nor a contact. It may only ask to join.
    Stranger,
    /// It is retired or revoked. It is sent the ledger, so that it learns of that, but whoever has its key now may lie.
    Expelled,
    /// What it says is believed, and ledgers pass both ways. Documents do not, as one end is not a member yet, or again.
    LedgerOnly,
    /// Both ends are removed. Documents pass, which keeps a crew in step until it returns.
    Crewmate,
    /// Both ends are members, so each can also tell the other that it has caught up.
    Member,
}

impl Trust {
    /// `ours` and `theirs` are by this peer's roster. A contact that it lacks counts as [`Trust::LedgerOnly`].
    pub fn between(ours: Option<Standing>, theirs: Standing) -> Trust {
        match (ours, theirs) {
            (_, Standing::Retired | Standing::Revoked) => Trust::Expelled,
            (Some(Standing::Member), Standing::Member) => Trust::Member,
            (Some(Standing::Removed), Standing::Removed) => Trust::Crewmate,
            _ => Trust::LedgerOnly,
        }
    }

    pub fn is_believed(self) -> bool {
        !matches!(self, Trust::Stranger | Trust::Expelled)
    }

    pub fn passes_documents(self) -> bool {
        matches!(self, Trust::Crewmate | Trust::Member)
    }
}
