//! Who may sign in at this peer, and with which devices. It is kept in `people.json`, which has only hashes of tokens.
//!
//! A change is on disk before it takes effect, so no crash undoes a removal that was confirmed. A backup that is put back would,
//! and nothing can say who was removed since it was made. So a device is good only in the era of the disk in which it was paired.

use super::pairing::{Codes, Pairings};
use crate::cli::words::list;
use crate::http::roles::{Caller, Role, SignedIn};
use crate::http::warnings::{Topic, Warning};
use driftline_node::problem::{Code, Problem};
use driftline_node::{Folder, hex, random};
use driftline_protocol::naming::composed;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tokio_util::sync::CancellationToken;

const MOST_PEOPLE: usize = 1000;
const MOST_DEVICES: usize = 32;
const LONGEST_NAME: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Entry {
    pub name: Arc<str>,
    pub read_only: bool,
    pub devices: Vec<Paired>,
    /// Their devices went with an era, and they have not been added again since.
    #[serde(default)]
    was_signed_out: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Paired {
    pub id: String,
    pub name: String,
    pub since: u64,
    token_hash: String,
    #[serde(default)]
    era: u64,
    /// Cancelled when the device loses the rights that it has now. That ends its requests and sockets.
    #[serde(skip)]
    ended: CancellationToken,
}

impl Entry {
    pub fn role(&self) -> Role {
        if self.read_only { Role::Read } else { Role::Write }
    }

    fn is_called(&self, name: &str) -> bool {
        self.name.to_lowercase() == composed(name.trim()).to_lowercase()
    }
}

#[derive(Default)]
pub(in crate::http) struct Register {
    /// None for a server that is no peer, where nobody can be added.
    folder: Option<Folder>,
    entries: Vec<Entry>,
    pairings: Pairings,
    /// None until the disk has been read.
    era: Option<u64>,
}

impl Register {
    pub fn load(folder: &Folder) -> Register {
        let read = folder.people().and_then(|json| Ok(json.as_deref().map(serde_json::from_str).transpose()?));
        let entries = read.unwrap_or_else(|error| {
            tracing::warn!("people.json cannot be read, so everyone must be added again: {error:#}");
            None
        });
        Register { folder: Some(folder.clone()), entries: entries.unwrap_or_default(), ..Register::default() }
    }

    /// Signs out the devices of any other era.
    pub fn enter_era(&mut self, era: Option<u64>) {
        let is_stale = |it: &Paired| era.is_some_and(|era| it.era != era);
        if std::mem::replace(&mut self.era, era) == era || !self.entries.iter().flat_map(|it| &it.devices).any(is_stale)
        {
            return;
        }
        for entry in &mut self.entries {
            for device in entry.devices.extract_if(.., |it| is_stale(it)) {
                device.ended.cancel();
                entry.was_signed_out = true;
            }
        }
        // If this fails, the next start finds the same devices stale.
        let _ = self.change(|_| Ok(()));
    }

    fn known_era(&self) -> Result<u64, Problem> {
        self.era.ok_or_else(|| Code::Busy.because("this peer has yet to read its disk; ask again"))
    }

    pub fn warning(&self) -> Option<Warning> {
        let names = Vec::from_iter(self.entries.iter().filter(|it| it.was_signed_out).map(|it| it.name.to_string()));
        let text = format!(
            "This peer's folder may be from a backup, which would not know who has been removed since. So the devices of {} \
             are signed out. Check each person's rights, and then run `driftline people add NAME` or `driftline people remove NAME`.",
            list(&names)
        );
        (!names.is_empty()).then_some(Warning { topic: Topic::People, text })
    }

    pub(super) fn entries(&self) -> &[Entry] {
        &self.entries
    }

    pub fn has_digits(&self, person: &str) -> bool {
        self.pairings.has_digits(person)
    }

    /// Whether nobody but the owner can use this peer.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// It compares hashes, so its timing says nothing about any token.
    pub fn identify(&self, token: &str) -> Option<Result<Caller, Problem>> {
        let hash = hash_of(token);
        self.entries.iter().find_map(|entry| {
            let device = entry.devices.iter().find(|it| it.token_hash == hash)?;
            let person = SignedIn { name: entry.name.clone(), device: device.id.clone() };
            Some(self.known_era().map(|_| Caller {
                role: entry.role(),
                person: Some(person),
                ended: device.ended.clone(),
            }))
        })
    }

    /// Adds the person if need be, and lets one more device pair. Without `read_only` they keep the role that they have.
    pub(super) fn add(&mut self, name: &str, read_only: Option<bool>) -> Result<(Entry, Codes), Problem> {
        let name = checked(name)?;
        let entry = self.change(|entries| {
            let at = entries.iter().position(|it| it.is_called(&name)).unwrap_or_else(|| {
                entries.push(Entry { name: name.into(), read_only: false, devices: Vec::new(), was_signed_out: false });
                entries.len() - 1
            });
            if entries.len() > MOST_PEOPLE || entries[at].devices.len() >= MOST_DEVICES {
                let limits = format!("a peer takes {MOST_PEOPLE} people, with {MOST_DEVICES} devices each; remove one");
                return Err(Code::TooLarge.because(limits));
            }
            let entry = &mut entries[at];
            entry.was_signed_out = false;
            if read_only.is_some_and(|it| it != entry.read_only) {
                entry.read_only = !entry.read_only;
                entry.devices.iter_mut().for_each(|it| it.ended = CancellationToken::new());
            }
            Ok(entry.clone())
        })?;
        let codes = self.pairings.begin(entry.name.clone());
        Ok((entry, codes))
    }

    /// Trades a link's code, or its digits, for the person's name and the new device's token.
    pub fn pair(&mut self, code: &str, device: Option<&str>, now: u64) -> Result<(Arc<str>, String), Problem> {
        let name = device.map_or(Ok("a device".into()), checked)?;
        let (person, token) = (self.pairings.whose(code)?, hex(&random::<24>()));
        let (id, token_hash, era) = (hex(&random::<4>()), hash_of(&token), self.known_era()?);
        self.change(|entries| {
            find(entries, &person)?.devices.push(Paired {
                id,
                name,
                since: now,
                token_hash,
                era,
                ended: Default::default(),
            });
            Ok(())
        })?;
        self.pairings.end(&person);
        Ok((person, token))
    }

    pub(super) fn remove(&mut self, name: &str) -> Result<(), Problem> {
        let name = self.change(|entries| {
            let name = find(entries, name)?.name.clone();
            entries.retain(|it| it.name != name);
            Ok(name)
        })?;
        self.pairings.end(&name);
        Ok(())
    }

    pub(super) fn remove_device(&mut self, name: &str, id: &str) -> Result<(), Problem> {
        self.change(|entries| {
            let removed = find(entries, name)?.devices.extract_if(.., |it| it.id == id).next();
            removed.map(drop).ok_or_else(|| Code::NoSuchPerson.because(format!("{name} has no device {id}")))
        })
    }

    fn change<T>(&mut self, change: impl FnOnce(&mut Vec<Entry>) -> Result<T, Problem>) -> Result<T, Problem> {
        let mut next = self.entries.clone();
        let result = change(&mut next)?;
        let folder = self.folder.as_ref().expect("only a peer has the routes that add people");
        let saved = folder.save_people(&serde_json::to_string_pretty(&next).expect("this is plain data"));
        saved.map_err(|error| Code::DiskFailed.because(format!("nothing was changed: {error:#}")))?;
        for before in std::mem::replace(&mut self.entries, next) {
            let now = self.entries.iter().find(|it| it.name == before.name && it.read_only == before.read_only);
            let stays = |device: &Paired| now.is_some_and(|now| now.devices.iter().any(|it| it.id == device.id));
            before.devices.iter().filter(|it| !stays(it)).for_each(|it| it.ended.cancel());
        }
        Ok(result)
    }
}

fn find<'a>(entries: &'a mut [Entry], name: &str) -> Result<&'a mut Entry, Problem> {
    let entry = entries.iter_mut().find(|it| it.is_called(name));
    entry.ok_or_else(|| Code::NoSuchPerson.because(format!("nobody here is called {name:?}; see `driftline people`")))
}

/// A token is random and long, so a quick hash hides it.
fn hash_of(token: &str) -> String {
    blake3::hash(token.as_bytes()).to_string()
}

/// A browser would take a name of dots alone for a part of the path.
pub(super) fn is_name(name: &str) -> bool {
    name.chars().count() <= LONGEST_NAME && name.contains(|it| it != '.') && !name.contains(char::is_control)
}

fn checked(name: &str) -> Result<String, Problem> {
    let name = composed(name.trim());
    match is_name(&name) {
        true => Ok(name.into()),
        false => Err(Code::BadName.because(format!("a name has 1 to {LONGEST_NAME} characters, on one line"))),
    }
}
