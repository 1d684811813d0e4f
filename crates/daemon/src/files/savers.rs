//! What the process that made a save had done to its file before.
//!
//! One open editor beside a `grep` leaves the same reads, writes and bytes as two editors. Only the [`Contacts`] of each
//! process tell them apart. To look at those empties their record, so several records run side by side, and the oldest is
//! spent on each save that is in doubt.
//!
//! That a new process has read the file proves nothing: `vim -r` does so, and then saves the buffer of one that has died.

use super::probe;
use super::versions::Saver;
use crate::platform::{Contact, Contacts};
use cap_std::fs::Dir;
use std::collections::HashMap;
use std::path::{Path, PathBuf};

/// Each takes one of the 128 queues that a user has.
const RECORDS: usize = 4;

#[derive(Default)]
pub struct Savers {
    /// The oldest comes first. There are none if the system tells nothing.
    records: Vec<Record>,
    has_tried: bool,
}

struct Record {
    contacts: Contacts,
    /// For each file that has been read or written since the record began.
    trails: HashMap<PathBuf, Trail>,
    /// The files that had contacts before it began, and how many bases each has got since.
    bases_since: HashMap<PathBuf, u32>,
    /// Any other file may have had some too.
    has_missed_some: bool,
}

#[derive(Clone, Copy, Default)]
struct Trail {
    /// Whoever comes at this place in the record, or behind it, has not touched the file before it had its base's text.
    base: u64,
    /// The same for a newer text.
    later: Option<u64>,
    loads: usize,
}

impl Savers {
    pub fn watch(&mut self, root: &Dir, folder: &Path) {
        if !std::mem::replace(&mut self.has_tried, true)
            && probe::attached().is_none_or(|it| it.may_tell_processes_apart())
        {
            let record = |contacts| {
                let (trails, bases_since, has_missed_some) = Default::default();
                Record { contacts, trails, bases_since, has_missed_some }
            };
            self.records = (0..RECORDS).map_while(|_| Contacts::open().ok()).map(record).collect();
        }
        for record in &mut self.records {
            let _or_no_saver_is_known_there = record.contacts.watch(root, folder);
        }
    }

    /// For each look, after it has heard that others have `loaded` or `written` some files, and the mirror `updated` some.
    pub fn follow(&mut self, loaded: &[PathBuf], written: &[PathBuf], updated: &[PathBuf]) {
        for record in &mut self.records {
            if record.contacts.length() > Contacts::MAX_LENGTH / 2 {
                record.take();
            }
            let now = record.contacts.length();
            loaded.iter().for_each(|file| record.trails.entry(file.clone()).or_default().loads += 1);
            updated.iter().for_each(|file| record.trails.entry(file.clone()).or_default().base = now);
            written.iter().for_each(|file| record.trails.entry(file.clone()).or_default().later = Some(now));
        }
    }

    /// What was written to it has been imported. Unless that changed nothing, it has a new base.
    pub fn catch_up(&mut self, file: &Path, has_a_new_base: bool) {
        for record in &mut self.records {
            record.trails.get_mut(file).into_iter().for_each(|it| it.base = it.later.take().unwrap_or(it.base));
            if record.has_missed_some {
                record.bases_since.entry(file.into()).or_default();
            }
            record.bases_since.get_mut(file).into_iter().for_each(|it| *it += u32::from(has_a_new_base));
        }
    }

    pub fn retain(&mut self, is_there: impl Fn(&PathBuf) -> bool) {
        for record in &mut self.records {
            record.trails.retain(|file, _| is_there(file));
            record.bases_since.retain(|file, _| is_there(file));
        }
    }

    /// Of the one save that `file` has had since its base.
    pub fn ask(&mut self, file: &Path) -> Option<Saver> {
        let record = self.records.first_mut()?;
        let Trail { base, later, loads } = record.trails.get(file).copied().unwrap_or_default();
        let bases_since = record.bases_since.get(file).copied().or(record.has_missed_some.then_some(0));
        // The first of those may have been written, and loaded, before the record began.
        let versions_heard = bases_since.map_or(u32::MAX, |bases| bases.saturating_sub(1));
        let contacts = record.take();
        self.records.rotate_left(1);
        let contacts = Vec::from_iter(contacts?.into_iter().filter(|it| it.file == file));
        let writers = Vec::from_iter(contacts.iter().filter(|it| it.has_written));
        let readers = contacts.iter().filter(|it| it.has_read && Some(it.place) < later).count();
        let [only] = writers[..] else { return None };
        // A server has a buffer for each of its users, but then it has loaded the file for each.
        (only.place < base && (!only.has_read || loads <= readers))
            .then_some(Saver { has_read: only.has_read, versions_heard })
    }
}

impl Record {
    /// Begins it anew.
    fn take(&mut self) -> Option<Vec<Contact>> {
        let contacts = self.contacts.take();
        match &contacts {
            Some(all) => self.bases_since.extend(all.iter().map(|it| (it.file.clone(), 0))),
            None => (self.bases_since, self.has_missed_some) = (HashMap::new(), true),
        }
        self.trails.clear();
        contacts
    }
}
