//! A checksummed spare beside each of the small files that a peer cannot do without.
//!
//! People edit these files, so a difference alone is no damage. It is if the file is unreadable, is empty, is no longer
//! text, or has changed although nobody has written to it.

use super::{CONTACTS, Contacts, Folder, KEY, LAN, LINK_RULES, ORDERS, PEOPLE, SETTINGS, Settings, TOKEN};
use crate::bill::Files;
use crate::platform::{ChangeTime, change_time_at};
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::fs;
use std::io::{self, ErrorKind};

const FILES: [&str; 8] = [KEY, SETTINGS, TOKEN, CONTACTS, LINK_RULES, ORDERS, PEOPLE, LAN];
/// People have no reason to write to these.
const NOT_EDITED: [&str; 6] = [KEY, CONTACTS, LINK_RULES, ORDERS, PEOPLE, LAN];
/// Another key differs in about 60 of its 64 digits.
const MOST_DAMAGED_DIGITS: usize = 16;

#[derive(PartialEq, Serialize, Deserialize)]
struct Spare {
    text: String,
    /// When the original's inode last changed, which no tool can set.
    changed: ChangeTime,
}

/// A small file that is damaged, or a key that is missing.
pub struct DamagedFile {
    /// Inside the folder.
    pub name: &'static str,
    /// What it should say, if that is known.
    pub spare: Option<String>,
}

impl Folder {
    /// Changes nothing.
    pub fn damaged_files(&self) -> Vec<DamagedFile> {
        FILES.into_iter().filter_map(|name| self.damage_to(name)).collect()
    }

    /// Puts back the files that are damaged, and renews the spares of the others.
    pub fn restore_from_spares(&self) -> Result<()> {
        for DamagedFile { name, spare } in self.damaged_files() {
            let Some(text) = spare else { continue };
            tracing::warn!(file = name, "this file is damaged, and is put back from its spare");
            if let Err(error) = self.write(name, &text) {
                tracing::warn!("{error:#}; this run goes by the spare");
                self.stand_ins().insert(name, text);
            }
        }
        self.renew_spares();
        Ok(())
    }

    /// Of the files that are sound. A person may have edited one since the start.
    pub(crate) fn renew_spares(&self) {
        let is_sound = |name| !self.stand_ins().contains_key(name);
        for name in
            FILES.into_iter().filter(|&name| is_sound(name) && self.damage_to(name).is_none() && self.makes_sense(name))
        {
            // A full disk must not keep the peer from starting.
            self.renew_spare(name).unwrap_or_else(|error| tracing::warn!("{error:#}"));
        }
    }

    /// The settings that the next start will run with, which are the spare's if the file is damaged.
    pub fn next_settings(&self) -> Result<Settings> {
        self.damage_to(SETTINGS).and_then(|it| it.spare).map_or_else(|| self.settings(), |text| Settings::parse(&text))
    }

    /// The contacts, for a command that adds to them. Of deleted ones, all that stays is which fleet they were of.
    pub fn contacts_or_none(&self) -> Result<Contacts> {
        self.contacts().or_else(|error| {
            let spare = self.spare(CONTACTS).and_then(|spare| serde_json::from_str::<Contacts>(&spare.text).ok());
            match self.path.join(CONTACTS).try_exists() {
                Ok(false) => Ok(Contacts { fleet: spare.and_then(|it| it.fleet), ..Contacts::default() }),
                _ => spare.ok_or(error),
            }
        })
    }

    /// An older spare would make any later damage look like an edit.
    pub(crate) fn write_with_spare(&self, name: &str, text: &str) -> Result<()> {
        self.write(name, text).and_then(|()| self.renew_spare(name))
    }

    fn renew_spare(&self, name: &str) -> Result<()> {
        let Some(now) = self.as_spare(name).ok().filter(|now| self.spare(name).as_ref() != Some(now)) else {
            return Ok(());
        };
        self.write_spare(name, &now)
    }

    fn write_spare(&self, name: &str, spare: &Spare) -> Result<()> {
        let json = serde_json::to_string(spare)?;
        self.write(&spare_of(name), &format!("{} {json}", checksum(&json)))
    }

    fn damage_to(&self, name: &'static str) -> Option<DamagedFile> {
        let mut spare = self.spare(name);
        let is_damaged = match self.as_spare(name) {
            Ok(now) => self.is_damaged(name, &now, spare.as_ref()),
            Err(error) => match error.kind() {
                // Deleting any of the others is a way to start it afresh.
                ErrorKind::NotFound => name == KEY,
                ErrorKind::PermissionDenied => false,
                ErrorKind::InvalidData => true,
                _ => {
                    // The error may pass, and the file may have an edit that its spare lacks.
                    spare =
                        spare.filter(|it| NOT_EDITED.contains(&name) || self.changed(name).ok() == Some(it.changed));
                    true
                }
            },
        };
        is_damaged.then(|| DamagedFile { name, spare: spare.map(|spare| spare.text) })
    }

    fn is_damaged(&self, name: &str, now: &Spare, spare: Option<&Spare>) -> bool {
        let is_garbled_key = |text: &str| {
            let wrong_digits = text.bytes().zip(now.text.bytes()).filter(|(ours, found)| ours != found).count();
            name == KEY && wrong_digits <= MOST_DAMAGED_DIGITS
        };
        let has_rotted = |it: &Spare| it.text != now.text && (it.changed == now.changed || is_garbled_key(&it.text));
        // In the others, it may be a person's mistake, which must not be undone behind their back.
        let is_nonsense = NOT_EDITED.contains(&name) && !self.makes_sense(name);
        now.text.is_empty() || is_nonsense || spare.is_some_and(has_rotted)
    }

    fn makes_sense(&self, name: &str) -> bool {
        match name {
            KEY => self.secret().is_ok(),
            SETTINGS => self.settings().is_ok(),
            TOKEN => self.token().is_ok(),
            LINK_RULES => self.read(name).is_ok_and(|text| Files::are_rules(&text)),
            CONTACTS => self.contacts().is_ok(),
            _ => self.read(name).is_ok_and(|text| serde_json::from_str::<serde::de::IgnoredAny>(&text).is_ok()),
        }
    }

    /// The original as it is now. `InvalidData` if that is not text.
    fn as_spare(&self, name: &str) -> io::Result<Spare> {
        let (text, changed) = (fs::read_to_string(self.path.join(name))?, self.changed(name)?);
        if text.contains('\0') { Err(ErrorKind::InvalidData.into()) } else { Ok(Spare { text, changed }) }
    }

    fn changed(&self, name: &str) -> io::Result<ChangeTime> {
        change_time_at(&self.path.join(name))
    }

    fn spare(&self, name: &str) -> Option<Spare> {
        let line = fs::read_to_string(self.path.join(spare_of(name))).ok()?;
        let (_, json) = line.split_once(' ').filter(|(sum, json)| *sum == checksum(json))?;
        serde_json::from_str(json).ok()
    }
}

/// They hold secrets too.
pub fn spares() -> [String; FILES.len()] {
    FILES.map(spare_of)
}

pub(super) fn spare_of(name: &str) -> String {
    format!("{name}.spare")
}

fn checksum(json: &str) -> String {
    format!("{:08x}", crc32fast::hash(json.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::folder::Settings;

    fn started() -> (tempfile::TempDir, Folder) {
        let home = tempfile::tempdir().unwrap();
        let folder = Folder::new(&home.path().join("peer"));
        folder.create(&Settings::new("ada", "base")).unwrap();
        folder.restore_from_spares().unwrap();
        (home, folder)
    }

    #[test]
    fn a_key_outlives_any_flipped_bit_in_itself_or_its_spare_and_its_own_deletion() {
        let (_home, folder) = started();
        let key = folder.secret().unwrap().key();
        for (name, at) in [KEY, "key.spare"].into_iter().flat_map(|name| (0..65).map(move |at| (name, at))) {
            let mut bytes = fs::read(folder.path.join(name)).unwrap();
            bytes[at] ^= 1 << (at % 8);
            fs::write(folder.path.join(name), bytes).unwrap();
            folder.restore_from_spares().unwrap();
            assert_eq!(folder.secret().unwrap().key(), key, "{name} at {at}");
        }
        fs::remove_file(folder.path.join(KEY)).unwrap();
        folder.restore_from_spares().unwrap();
        assert_eq!(folder.secret().unwrap().key(), key);
    }

    #[test]
    fn orders_people_and_the_certificate_outlive_a_flipped_bit() {
        let (_home, folder) = started();
        [Folder::save_orders, Folder::save_people, Folder::save_lan]
            .iter()
            .for_each(|save| save(&folder, "[1]").unwrap());
        [ORDERS, PEOPLE, LAN].iter().for_each(|name| fs::write(folder.path.join(name), "Z1]").unwrap());
        assert_eq!(folder.damaged_files().len(), 3);
        folder.restore_from_spares().unwrap();
        for read in [Folder::orders, Folder::people, Folder::lan] {
            assert_eq!(read(&folder).unwrap().unwrap(), "[1]");
        }
    }

    #[test]
    fn a_file_that_cannot_be_put_right_is_read_from_its_spare_until_it_can() {
        let (_home, folder) = started();
        folder.save_contacts(&Contacts { as_of: 7, ..Contacts::default() }).unwrap();
        fs::write(folder.path.join(CONTACTS), "garbled").unwrap();
        let obstacle = folder.path.join(format!("{CONTACTS}.new"));
        fs::create_dir(&obstacle).unwrap();
        folder.restore_from_spares().unwrap();
        assert_eq!(folder.contacts().unwrap().as_of, 7);
        fs::remove_dir(obstacle).unwrap();
        Folder::new(&folder.path).restore_from_spares().unwrap();
        assert_eq!(Folder::new(&folder.path).contacts().unwrap().as_of, 7);
    }

    #[test]
    fn contacts_come_back_as_the_peer_last_saved_them() {
        let (_home, folder) = started();
        let contacts = Contacts { as_of: 7, ..Contacts::default() };
        folder.save_contacts(&contacts).unwrap();
        let text = folder.read(CONTACTS).unwrap();
        for damaged in [text.replacen('{', "z", 1), "\0".repeat(512)] {
            fs::write(folder.path.join(CONTACTS), damaged).unwrap();
            folder.restore_from_spares().unwrap();
            assert_eq!(folder.contacts().unwrap(), contacts);
        }
    }

    #[test]
    fn a_file_that_is_left_empty_is_put_back_and_a_mistake_does_not_replace_its_spare() {
        let (_home, folder) = started();
        for name in [SETTINGS, TOKEN] {
            let text = folder.read(name).unwrap();
            for found in ["oops", ""] {
                fs::write(folder.path.join(name), found).unwrap();
                folder.restore_from_spares().unwrap();
            }
            assert_eq!(folder.read(name).unwrap(), text);
        }
    }

    #[test]
    fn a_read_error_does_not_undo_an_edit() {
        for name in [SETTINGS, TOKEN] {
            let (home, folder) = started();
            // Reads fail for as long as this is a folder.
            let edited = home.path().join("edited");
            fs::create_dir(&edited).unwrap();
            fs::remove_file(folder.path.join(name)).unwrap();
            std::os::unix::fs::symlink(&edited, folder.path.join(name)).unwrap();
            // However coarse the clock is, it is not of the spare's time.
            let spare = Spare { changed: (0, 0), ..folder.spare(name).unwrap() };
            folder.write_spare(name, &spare).unwrap();
            folder.restore_from_spares().unwrap();
            assert!(folder.read(name).is_err(), "{name} was replaced");

            let spare = Spare { changed: change_time_at(&edited).unwrap(), ..spare };
            folder.write_spare(name, &spare).unwrap();
            folder.restore_from_spares().unwrap();
            assert_eq!(folder.read(name).unwrap(), spare.text);
        }
    }

    #[test]
    fn settings_are_put_back_if_they_are_damaged_and_kept_if_they_were_edited() {
        let (_home, folder) = started();
        let (path, edited) = (folder.path.join(SETTINGS), Settings::new("ada", "basd"));
        fs::write(&path, edited.commented()).unwrap();
        folder.restore_from_spares().unwrap();
        fs::write(&path, [0; 512]).unwrap();
        folder.restore_from_spares().unwrap();
        assert_eq!(folder.settings().unwrap(), edited);

        // No test can change a file behind its inode's back, so the spare is changed instead.
        let spare = Spare { text: Settings::new("ada", "base").commented(), ..folder.as_spare(SETTINGS).unwrap() };
        folder.write_spare(SETTINGS, &spare).unwrap();
        folder.restore_from_spares().unwrap();
        assert_eq!(folder.settings().unwrap().site, "base");
    }
}
