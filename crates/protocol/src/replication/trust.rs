//! What may pass over a link, by the standing of its two ends.

use crate::ledger::Standing;

/// From the least to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    /// The neighbour is neither in the roster nor a contact. It may only ask to join.
    Stranger,
    /// It is retired or revoked. It is sent the ledger, so that it learns of that, but whoever has its key now may lie.
    Expelled,
    /// What it says is believed, and ledgers pass both ways. Documents do not, as one end is not in the roster yet, or is expelled.
    LedgerOnly,
    /// The roster lacks the neighbour, but its inviter has vouched for it. Documents pass to it, and none from it.
    VouchedGuest,
    /// The other end of that.
    VouchingHost,
    /// One end is a member, and the other is removed. Documents pass once that one has waited in vain for its admission,
    /// and it then goes by the ledger's stable checkpoint.
    Returning,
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
            (Some(Standing::Member | Standing::Removed), _) => Trust::Returning,
            _ => Trust::LedgerOnly,
        }
    }

    pub fn is_believed(self) -> bool {
        !matches!(self, Trust::Stranger | Trust::Expelled)
    }

    pub fn passes_documents(self) -> bool {
        self.takes_documents() || self == Trust::VouchedGuest
    }

    pub fn takes_documents(self) -> bool {
        matches!(self, Trust::VouchingHost | Trust::Returning | Trust::Crewmate | Trust::Member)
    }
}
