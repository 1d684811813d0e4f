//! Who is where. It comes from the contacts at first and from the roster later, and keeps the contacts up to date.

use crate::folder::{Contact, Contacts, Folder};
use driftline_protocol::change::Index;
use driftline_protocol::identity::{Key, PeerId, Profile};
use driftline_protocol::ledger::Ledger;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

pub struct Directory {
    pub contacts: Contacts,
    /// From the settings, by name.
    overrides: BTreeMap<String, String>,
    /// Everyone in the roster but the retired and the revoked. Those that may return are not strangers.
    roster: Vec<Contact>,
    names: FxHashMap<PeerId, String>,
    read: Option<Index>,
}

impl Directory {
    pub fn new(contacts: Contacts, overrides: BTreeMap<String, String>) -> Directory {
        Directory { contacts, overrides, roster: Vec::new(), names: FxHashMap::default(), read: None }
    }

    pub fn name(&self, id: PeerId) -> Option<String> {
        self.names.get(&id).cloned()
    }

    pub fn keys(&self) -> Vec<Key> {
        self.contacts.peers.iter().map(|contact| contact.key).collect()
    }

    /// Of two entries for a key, the later counts.
    pub fn book(&self) -> impl Iterator<Item = (Key, Option<String>)> {
        let known = self.roster.iter().chain(&self.contacts.peers);
        known.map(|it| (it.key, self.overrides.get(&it.name).or(it.address.as_ref()).cloned()))
    }

    /// Says whether the roster had changed.
    pub fn read(&mut self, ledger: &Ledger, me: &Profile, folder: &Folder) -> bool {
        if self.read.replace(ledger.roster_index()) == self.read {
            return false;
        }
        let roster = ledger.roster();
        self.names = roster.iter().map(|member| (member.id, member.profile.name.clone())).collect();
        self.roster = roster.iter().filter(|it| !it.standing.is_final()).map(|it| (&it.profile).into()).collect();
        let invitation = self.contacts.invitation.filter(|_| roster.by_key(&me.key).is_none());
        let members = roster.members().map(|member| &member.profile);
        let contacts = Contacts { invitation, as_of: ledger.roster_index().0, ..Contacts::among(me, members) };
        let is_news = (&contacts.peers, invitation) != (&self.contacts.peers, self.contacts.invitation);
        if is_news && contacts.as_of >= self.contacts.as_of {
            self.contacts = contacts;
            if let Err(error) = folder.save_contacts(&self.contacts) {
                tracing::warn!("{error:#}");
            }
        }
        true
    }
}
