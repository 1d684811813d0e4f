//! What goes into a ticket: besides the invitation, the members that its holder is likeliest to reach.

use super::NodeView;
use crate::folder::Contact;
use crate::problem::{Code, Problem};
use crate::ticket::Ticket;
use driftline_protocol::identity::Invitation;
use std::cmp::Reverse;

/// A ticket names the inviter and this many more, in case the inviter cannot be reached.
const SPARE_CONTACTS: usize = 2;

impl NodeView<'_> {
    /// It is only good if the council has agreed to `invitation` by now.
    pub fn ticket(&self, invitation: Invitation) -> Result<Ticket, Problem> {
        let ledger = self.ledger()?;
        let mut others: Vec<_> = ledger.roster().members().collect();
        others.retain(|other| other.profile.key != self.profile.key && other.profile.address.is_some());
        others.sort_by_key(|other| Reverse((self.peer.network().contact().contains(other.id), other.profile.up_kbit)));
        // While the network is down, it is only the roster that has this peer's address.
        let in_roster = ledger.roster().by_key(&self.profile.key).filter(|_| self.guesses_address);
        let me = [self.profile].into_iter().chain(in_roster.map(|me| &me.profile)).find(|me| me.address.is_some());
        let hosts = me.into_iter().chain(others.into_iter().take(SPARE_CONTACTS).map(|other| &other.profile));

        let contacts: Vec<_> = hosts.map(Contact::from).collect();
        if contacts.is_empty() {
            let why = "no member has an address to dial; connect this machine to a network, or set `advertise`";
            return Err(Code::Denied.because(why));
        }
        Ok(Ticket { fleet: ledger.fleet(), invitation, issued: ledger.index().0, contacts })
    }
}
