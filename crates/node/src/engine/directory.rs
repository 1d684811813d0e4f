//! Who is where. It comes from the contacts at first and from the roster later, and keeps the contacts up to date.

use crate::folder::{Contact, Contacts, Disowned, Folder, HexKey, Mates};
use crate::transport::Listing;
use driftline_protocol::change::Index;
use driftline_protocol::identity::{Key, PeerId, Profile};
use driftline_protocol::ledger::{Capture, Ledger, Standing};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);

pub struct Directory {
    pub contacts: Contacts,
    /// From the settings, by name.
    overrides: BTreeMap<String, String>,
    /// Everyone in the roster but the retired and the revoked. Those that may return are not strangers.
    roster: Vec<Contact>,
    /// Those at this site.
    pub mates: Vec<Key>,
    names: FxHashMap<PeerId, String>,
    read: Option<Index>,
    is_unsaved: bool,
    /// When the last save failed.
    failed: Option<Instant>,
}

impl Directory {
    pub fn new(contacts: Contacts, overrides: BTreeMap<String, String>, site: &str) -> Directory {
        Directory {
            mates: contacts.mates.keys(site),
            contacts,
            overrides,
            roster: Vec::new(),
            names: FxHashMap::default(),
            read: None,
            is_unsaved: false,
            failed: None,
        }
    }

    pub fn name(&self, id: PeerId) -> Option<String> {
        self.names.get(&id).cloned()
    }

    pub fn keys(&self) -> Vec<Key> {
        self.contacts.peers.iter().map(|contact| contact.key).collect()
    }

    pub fn contact(&self, key: &Key) -> Option<&Contact> {
        self.roster.iter().chain(&self.contacts.peers).find(|known| known.key == *key)
    }

    /// Each key with what it advertises, and then where it was reached before. Of two entries for a key, the later counts.
    pub fn addresses(&self) -> impl Iterator<Item = (Key, Listing)> {
        let everyone = self.roster.iter().chain(&self.contacts.peers);
        let is_one_network = everyone.clone().all(|it| it.address.is_none());
        let [roster, reached, overridden] =
            [&self.roster, &self.contacts.reached, &self.contacts.overridden].map(|it| by_key(it));
        everyone.map(move |it| {
            let is_mate = self.mates.contains(&it.key);
            let [roster, reached, formerly] =
                [&roster, &reached, &overridden].map(|all| all.get(&it.key).into_iter().flatten().copied());
            let advertised = if is_mate { [&it.local_address, &it.address] } else { [&it.address, &it.local_address] };
            // After `join --find-again`, either of a contact and its entry in the roster may be the newer.
            let rivals = roster.filter(|other| *other != it);
            let others =
                rivals.flat_map(|other| [&other.address, &other.local_address]).filter(|it| !advertised.contains(it));
            let known =
                advertised.into_iter().chain(others).chain(reached.map(|earlier| &earlier.address)).flatten().cloned();
            let overridden = self.override_of(it, formerly);
            // An entry under a former name may be forgotten, and must not hide where the peer is now.
            let is_hidden = self.overrides.contains_key(&it.name);
            let known = known.filter(|_| !is_hidden);
            let addresses = overridden.cloned().into_iter().chain(known).collect();
            let for_other_sites = if is_one_network { &it.local_address } else { &it.address };
            let for_other_sites = for_other_sites.as_ref().filter(|it| !is_hidden && Some(*it) != overridden);
            let fallbacks = overridden.into_iter().chain(for_other_sites).filter(|_| !is_mate).cloned().collect();
            (it.key, Listing { is_mate, addresses, fallbacks })
        })
    }

    /// One under a name that the peer had `formerly` holds until it advertises another address.
    fn override_of<'a>(&self, peer: &Contact, mut formerly: impl Iterator<Item = &'a Contact>) -> Option<&String> {
        let former = formerly.find(|was| was.address == peer.address);
        self.overrides.get(&peer.name).or_else(|| self.overrides.get(&former?.name))
    }

    fn note_who_is_overridden(&mut self) {
        let known = self.roster.iter().chain(&self.contacts.overridden).chain(&self.contacts.peers);
        let first_bearers: FxHashMap<_, _> = known.rev().map(|it| (&it.name, it)).collect();
        let named = self.overrides.keys().filter_map(|name| first_bearers.get(name).copied());
        let overridden = Vec::from_iter(named.cloned());
        self.is_unsaved |= overridden != self.contacts.overridden;
        self.contacts.overridden = overridden;
    }

    /// Even if the settings gave that address: they may cease to hold.
    pub fn note_reached(&mut self, key: Key, address: SocketAddr) {
        if let Some(known) = self.contact(&key) {
            let address = Some(address.to_string());
            self.is_unsaved |= self.contacts.note_reached(Contact { address, local_address: None, ..known.clone() });
        }
    }

    /// What it was last seen to run.
    pub fn wire_format(&self, key: &Key) -> Option<u8> {
        self.contacts.wire_formats.get(&HexKey(*key)).copied()
    }

    pub fn note_wire_format(&mut self, key: Key, wire_format: u8) {
        self.is_unsaved |= self.contacts.wire_formats.insert(HexKey(key), wire_format) != Some(wire_format);
    }

    /// A save that fails is tried again, since a peer that loses its data has only this file to find its fleet by.
    pub fn save(&mut self, folder: &Folder, now: Instant) {
        if self.is_unsaved && self.failed.is_none_or(|then| now >= then + PAUSE_AFTER_FAILURE) {
            self.is_unsaved =
                folder.save_contacts(&self.contacts).inspect_err(|error| tracing::warn!("{error:#}")).is_err();
            self.failed = self.is_unsaved.then_some(now);
        }
    }

    /// The contacts with which to begin again after that capture, which the `witness` has shown.
    pub fn contacts_after(&self, capture: &Capture, witness: &Profile) -> Contacts {
        let mut contacts = Contacts { as_of: 0, ..self.contacts.clone() };
        contacts.peers.retain(|it| it.key != witness.key && !capture.distrusted.contains(&it.key));
        contacts.peers.insert(0, witness.into());
        contacts.disowned.retain(|it| it.seal != capture.seal);
        contacts.disowned.push(Disowned { seal: capture.seal, by: HexKey(capture.thief) });
        contacts
    }

    /// They stand in for a roster until there is one. Says whether they had changed.
    pub fn read_shipmates(&mut self, mates: &[Profile]) -> bool {
        if mates.is_empty() || self.read.is_some() {
            return false;
        }
        self.mates = mates.iter().map(|mate| mate.key).collect();
        std::mem::replace(&mut self.roster, mates.iter().map(Contact::from).collect()) != self.roster
    }

    /// Says whether the roster has changed who is where.
    ///
    /// A removal or a return changes only whom it is best to ask first. That waits for the next change or start, or every peer of
    /// the fleet would stop to write and sync two files at the same moment.
    pub fn read(&mut self, ledger: &Ledger, me: &Profile, folder: &Folder) -> bool {
        let before = self.read.replace(ledger.roster_index());
        if before == self.read {
            return false;
        }
        let roster = ledger.roster();
        self.names = roster.iter().map(|member| (member.id, member.profile.name.clone())).collect();
        let listed = Vec::from_iter(roster.iter().filter(|it| !it.standing.is_final()).map(|it| (&it.profile).into()));
        let mates = Mates::at(&me.site, roster.iter().map(|it| &it.profile));
        let are_contacts_current = before.is_some_and(|before| before.0 >= self.contacts.as_of);
        if are_contacts_current && listed == self.roster && mates == self.contacts.mates {
            return false;
        }
        (self.roster, self.mates) = (listed, mates.keys(&me.site));
        self.note_who_is_overridden();
        let invitation = self.contacts.invitation.filter(|_| roster.by_key(&me.key).is_none());
        let among = |standing| {
            Contacts::among(me, roster.iter().filter(|it| it.standing == standing).map(|it| &it.profile)).peers
        };
        // If this disk is lost, removed ships may be all who have the documents.
        let peers = [Standing::Member, Standing::Removed].map(among).concat();
        let as_of = ledger.roster_index().0;
        let contacts = &mut self.contacts;
        if (&peers, &mates, invitation) != (&contacts.peers, &contacts.mates, contacts.invitation)
            && as_of >= contacts.as_of
        {
            (contacts.peers, contacts.mates, contacts.invitation, contacts.as_of) = (peers, mates, invitation, as_of);
            contacts.reached.retain(|earlier| roster.by_key(&earlier.key).is_some_and(|it| !it.standing.is_final()));
            self.is_unsaved = true;
        }
        self.is_unsaved |= contacts.fleet.replace(ledger.fleet()) != contacts.fleet;
        self.save(folder, Instant::now());
        true
    }
}

fn by_key(contacts: &[Contact]) -> FxHashMap<Key, Vec<&Contact>> {
    let mut by_key = FxHashMap::<_, Vec<_>>::default();
    contacts.iter().for_each(|it| by_key.entry(it.key).or_default().push(it));
    by_key
}

#[cfg(test)]
mod tests {
    use super::*;
    use driftline_protocol::identity::Secret;
    use driftline_protocol::ledger::{Founder, LedgerPast, PastEvent};
    use driftline_protocol::selection::Selection;
    use driftline_protocol::{Founding, Past};

    #[test]
    fn contacts_that_could_not_be_saved_are_saved_later() {
        let home = tempfile::tempdir().unwrap();
        let (folder, now) = (Folder::new(&home.path().join("peer")), Instant::now());
        let mut directory = Directory::new(Contacts { as_of: 7, ..Contacts::default() }, BTreeMap::new(), "base");
        directory.is_unsaved = true;
        directory.save(&folder, now);
        folder.create(&crate::Settings::new("ada", "base")).unwrap();
        directory.save(&folder, now + PAUSE_AFTER_FAILURE);
        assert_eq!(folder.contacts().unwrap().as_of, 7);
    }

    #[test]
    fn a_removal_and_a_return_renew_no_address_and_a_new_shipmate_does() {
        let home = tempfile::tempdir().unwrap();
        let profiles = [1, 2, 3].map(|number| {
            let settings = crate::Settings::new(format!("peer{number}"), "base");
            settings.profile(Secret([number; 32]).key(), ([10, 0, 0, number], 7701).into())
        });
        let (folder, me) = (Folder::new(&home.path().join("peer")), &profiles[0]);
        folder.create(&crate::Settings::new("peer1", "base")).unwrap();
        let ledger_after = |events: &[PastEvent]| {
            let members =
                Vec::from_iter(profiles[..2].iter().map(|it| Founder { profile: it.clone(), operator: true }));
            let ledger = LedgerPast { days: 0, events: events.into(), secret: Secret([1; 32]) };
            let past = Some(Past { cut: Default::default(), text_ids: Vec::new(), ledger });
            let (policy, documents, wall, folders) =
                (Default::default(), Vec::new(), Default::default(), Selection::ALL);
            Founding { fleet: 1, members, policy, documents, folders, wall, storage_id: 0, past }.ledger()
        };
        let events = [PastEvent::Return(PeerId(1), Default::default()), PastEvent::Retirement(profiles[2].clone())];
        let mut directory = Directory::new(Contacts::default(), BTreeMap::new(), "base");
        let renewed = [0, 1, 2].map(|count| directory.read(&ledger_after(&events[..count]), me, &folder));
        assert_eq!(renewed, [true, false, true]);
    }

    #[test]
    fn an_address_from_the_settings_is_still_tried_when_its_peer_is_renamed() {
        let (key, address) = (Key([1; 32]), "10.0.0.1:7701");
        let hub = Contact { key, name: "hub".into(), address: Some("nowhere:7701".into()), local_address: None };
        let contacts = Contacts { peers: vec![hub], ..Contacts::default() };
        let mut directory = Directory::new(contacts, [("hub".into(), address.into())].into(), "base");
        directory.note_reached(key, address.parse().unwrap());
        directory.contacts.peers[0].name = "rothera".into();
        assert_eq!(directory.addresses().last().unwrap().1.addresses, ["nowhere:7701", address]);
    }

    #[test]
    fn an_entry_under_a_former_name_does_not_hide_a_new_local_address() {
        let (old, new) = ("10.0.0.1:7701", "10.0.0.2:7701");
        let hub = Contact { key: Key([1; 32]), name: "hub".into(), address: None, local_address: Some(old.into()) };
        let contacts = Contacts { peers: vec![hub], ..Contacts::default() };
        let mut directory = Directory::new(contacts, [("hub".into(), old.into())].into(), "base");
        directory.note_who_is_overridden();
        let tried = |directory: &Directory| directory.addresses().last().unwrap().1.addresses;
        directory.contacts.peers[0].local_address = Some(new.into());
        assert_eq!(tried(&directory), [old]);
        directory.contacts.peers[0].name = "rothera".into();
        assert_eq!(tried(&directory), [old, new]);
        assert_eq!(directory.addresses().last().unwrap().1.fallbacks, [old, new]);
    }

    #[test]
    #[should_panic(expected = "no tunnel is tried")]
    fn known_issue_shipmates_whose_network_drops_udp_make_no_tunnel() {
        let (key, address) = (Key([1; 32]), "10.0.0.1:7701");
        let mate = Contact { key, name: "mate".into(), address: None, local_address: Some(address.into()) };
        let mut directory =
            Directory::new(Contacts { peers: vec![mate], ..Contacts::default() }, BTreeMap::new(), "ship");
        directory.mates.extend([key]);
        assert_eq!(directory.addresses().last().unwrap().1.fallbacks, [address], "no tunnel is tried");
    }

    #[test]
    fn a_tunnel_goes_to_a_local_address_only_in_a_fleet_that_has_no_public_one() {
        let fallbacks = |public: Option<&str>| {
            let contact = |number, address: Option<&str>| Contact {
                key: Key([number; 32]),
                name: number.to_string(),
                address: address.map(String::from),
                local_address: Some(format!("10.0.0.{number}:7701")),
            };
            let contacts = Contacts { peers: vec![contact(1, public), contact(2, None)], ..Contacts::default() };
            Vec::from_iter(
                Directory::new(contacts, BTreeMap::new(), "base").addresses().flat_map(|(_, it)| it.fallbacks),
            )
        };
        assert_eq!(fallbacks(None), ["10.0.0.1:7701", "10.0.0.2:7701"]);
        assert_eq!(fallbacks(Some("hub:7701")), ["hub:7701"]);
    }
}
