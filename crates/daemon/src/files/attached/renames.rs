//! Files whose attachments have been renamed. An attachment has no identity but its path, so they are found by their hashes.

use super::records::Record;
use super::{Attached, Attachment};
use crate::files::folders;
use crate::platform::rename_to_new;
use std::collections::{HashMap, HashSet};
use std::io;
use std::path::Path;

impl Attached<'_> {
    /// The attachments of which no file has a record, by their hashes.
    fn without_a_file(&self, records: &[Record]) -> HashMap<&str, Vec<&Attachment>> {
        let filed = HashSet::<_>::from_iter(records.iter().filter(|it| self.root.exists(&it.file)).map(|it| &it.name));
        let mut all = HashMap::<_, Vec<_>>::new();
        for it in self.listed.values().rev().filter(|it| !filed.contains(&it.path)) {
            all.entry(&*it.hash).or_default().push(it);
        }
        all
    }

    /// What the attachment of this `record` is called now, if it has left its path and just one other can be meant.
    pub(super) fn new_name_of(&self, record: &Record) -> Option<&String> {
        let is_deleted = |hash: &String| self.trashed.contains(&(record.name.clone(), hash.clone()));
        let is_there = self.listed.get(&record.name).is_some_and(|it| record.hashes.contains(&it.hash));
        if is_there || record.hashes.iter().any(is_deleted) {
            return None;
        }
        let unfiled = self.without_a_file(&self.records.all());
        let mut found = record.hashes.iter().filter_map(|hash| unfiled.get(&**hash)).flatten();
        found.next().filter(|_| found.next().is_none()).map(|it| &it.path)
    }

    /// Moves the files that have no changes, so that they keep their modes and need no room. It is only a short cut: one
    /// that cannot be moved is written anew, and then tidied away.
    pub async fn follow_renames(&self) {
        let records = self.records.all();
        let (mut unfiled, mut moving) = (self.without_a_file(&records), HashMap::new());
        for record in records.iter().filter(|it| !self.listed.contains_key(&it.name)) {
            if let [hash] = &record.hashes[..]
                && let Some(waiting) = unfiled.get_mut(&**hash).filter(|it| !it.is_empty())
                && self.is_untouched(&record.file).await
                // Its old name may differ from the new one only in case, and would then make that be spelt otherwise.
                && let Ok(aside) = self.step_aside(&record.file)
            {
                moving.extend(waiting.pop().map(|it| (&it.path, (record, aside))));
            }
        }
        if moving.is_empty() {
            return;
        }
        for (attachment, place) in self.lay_out() {
            if let Some((record, aside)) = moving.get(&attachment.path)
                && place.and_then(|place| self.move_file(record, aside, attachment, &place)).is_err()
            {
                let _or_it_has_moved = rename_to_new(self.root, aside, &record.file);
            }
        }
        moving.values().for_each(|(record, _)| folders::remove_empty(self.root, &record.file, |_| false));
    }

    fn move_file(&self, old: &Record, aside: &Path, attachment: &Attachment, place: &Path) -> io::Result<()> {
        folders::create_like(self.root, place, &old.file)?;
        rename_to_new(self.root, aside, place)?;
        self.records.forget(&old.file)?;
        self.records.write(place, &attachment.path, &[&attachment.hash], true)
    }
}
