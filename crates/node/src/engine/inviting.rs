//! What goes into a ticket: besides the invitation, the members that its holder is likeliest to reach.

use super::NodeView;
use crate::folder::Contact;
use crate::problem::{Code, Problem};
use crate::ticket::Ticket;
use driftline_protocol::identity::{Invitation, Profile, misspelt_site};
use driftline_protocol::ledger::Roster;
use std::cmp::Reverse;

/// A ticket names the inviter and this many more, in case the inviter cannot be reached.
const SPARE_CONTACTS: usize = 2;
/// And as many sites as fit in this.
const SITE_NAME_BYTES: usize = 200;

impl NodeView<'_> {
    /// It is only good if the motion for `invitation` has been answered by now.
    pub fn ticket(&self, invitation: Invitation) -> Result<Ticket, Problem> {
        let ledger = self.ledger()?;
        let mut others: Vec<_> = ledger.roster().members().collect();
        let has_address = |profile: &Profile| profile.address.is_some() || profile.local_address.is_some();
        others.retain(|other| other.profile.key != self.profile.key && has_address(&other.profile));
        others.sort_by_key(|other| {
            let is_in_contact = self.peer.network().contact().contains(other.id);
            Reverse((other.profile.address.is_some(), is_in_contact, other.profile.up_kbit))
        });
        // While the network is down, it is only the roster that has this peer's address.
        let in_roster = ledger.roster().by_key(&self.profile.key).filter(|_| self.guesses_address);
        let me = [self.profile].into_iter().chain(in_roster.map(|me| &me.profile)).find(|me| has_address(me));
        let hosts = me.into_iter().chain(others.into_iter().take(SPARE_CONTACTS).map(|other| &other.profile));

        let contacts: Vec<_> = hosts.map(Contact::from).collect();
        if contacts.is_empty() {
            let why = "no member has an address to dial; connect this machine to a network, or set `advertise`";
            return Err(Code::Denied.because(why));
        }
        Ok(Ticket {
            fleet: ledger.fleet(),
            invitation,
            issued: ledger.index().0,
            contacts,
            sites: self.sites(ledger.roster()),
            inviter: self.peer.me().filter(|_| self.peer.keeps_ticket(invitation.into())),
        })
    }

    /// This peer's site, and then those of the newest members, since a newcomer is likeliest to be at one of them.
    fn sites(&self, roster: &Roster) -> Vec<String> {
        let mut peers: Vec<_> = roster.iter().filter(|peer| !peer.standing.is_final()).collect();
        peers.sort_by_key(|peer| Reverse((peer.profile.site == self.profile.site, peer.id)));
        let mut sites = Vec::new();
        for site in peers.iter().map(|peer| &peer.profile.site) {
            // All spellings of a site go in together, or `join` would take a true one for a mistake.
            let has_room = sites.iter().chain([site]).map(String::len).sum::<usize>() <= SITE_NAME_BYTES;
            if !sites.contains(site) && (has_room || misspelt_site(site, sites.iter().map(String::as_str)).is_some()) {
                sites.push(site.clone());
            }
        }
        sites
    }
}
