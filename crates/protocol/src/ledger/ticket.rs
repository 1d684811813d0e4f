//! Tickets: an operator's leave for some newcomers to join.

use super::epoch::digest;
use crate::identity::{Invitation, PeerId};
use crate::time::Wall;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Ticket {
    /// Every peer holds the ledger, so it must not hold the ticket itself.
    pub(super) hash: [u8; 16],
    pub(super) by: PeerId,
    pub(super) uses: u32,
    pub(super) expires: Wall,
    pub(super) operator: bool,
}

/// The tickets that are still good, for telling a newcomer from a stranger.
#[derive(Default)]
pub struct Tickets(pub(super) Vec<[u8; 16]>);

impl Tickets {
    /// Whether the council would admit a newcomer that shows this.
    pub(crate) fn honour(&self, invitation: &Invitation) -> bool {
        self.0.contains(&digest(&invitation.0))
    }
}
