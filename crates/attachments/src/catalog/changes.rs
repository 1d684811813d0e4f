//! What each thing that a person can do to attachments does to the tables.

use super::departures::Mark;
use super::emptyings::{copy_line, order_line, replacement_line};
use super::lineage::Lineage;
use super::moves::{Move, Moves, Seen};
use super::{Catalog, Contents, Entry, File, Line, Receipt, Stamp, State, TABLE, number_of};
use crate::Blob;
use driftline_protocol::api::{Rejection, Rewrite, Table};
use driftline_protocol::check_name;
use driftline_protocol::naming::composed;
use driftline_protocol::selection::folder_of;
use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

/// Why nothing is to change.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// No file is listed at this path.
    #[error("there is no attachment called {0}")]
    NoSuchFile(String),
    /// The trash has no file with that number.
    #[error("that is not in the trash")]
    NotInTrash,
    /// This path holds other bytes than the request expects.
    #[error("another file is called {0}; to replace it, name its hash")]
    Taken(String),
    /// A document could not have that name either.
    #[error(transparent)]
    BadPath(#[from] Rejection),
}

/// What to do if other bytes are at the path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IfTaken {
    /// Nothing.
    Refuse,
    /// Send them to the trash, if they have this hash.
    Replace(blake3::Hash),
    /// Take a free path nearby.
    GoBeside,
}

/// A file that is to be added.
#[derive(Clone, Debug)]
pub struct Addition {
    /// Where.
    pub path: String,
    /// Its bytes.
    pub contents: Contents,
    /// If the path is not free.
    pub if_taken: IfTaken,
    /// A new link to it is being written. So it gets a new entry even if it is there already, and outlives an emptying that
    /// this peer has not heard of.
    pub is_linked: bool,
    /// For the new entry, at random.
    pub id: u64,
}

/// Gathers changes to one catalog. Each is judged by the catalog alone, and not by the others.
pub struct Changes<'a> {
    pub(super) catalog: &'a Catalog,
    stamp: Stamp,
    by_folder: BTreeMap<Option<String>, Rewrite>,
    /// The folder's rename that these changes make.
    moving: Option<Move>,
    /// When the last file of each path went to the trash, once that has been needed.
    last_deletions: OnceCell<HashMap<&'a str, u64>>,
}

fn checked(path: &str) -> Result<String, Refusal> {
    let path = composed(path);
    Ok(check_name(&path).map(|()| path.into())?)
}

impl<'a> Changes<'a> {
    /// None so far.
    pub fn new(catalog: &'a Catalog, stamp: Stamp) -> Changes<'a> {
        Changes { catalog, stamp, by_folder: BTreeMap::new(), moving: None, last_deletions: OnceCell::new() }
    }

    /// For one commit.
    pub fn rewrites(self) -> Vec<Rewrite> {
        let mut all = Vec::from_iter(self.by_folder.into_values());
        // A large one crosses in pieces, and a line whose mark came after the rename's would pass for a stray.
        all.iter_mut().for_each(|it| it.add.sort_by_key(|line| Move::parse(line).is_some()));
        all
    }

    pub(super) fn table(&mut self, path: &str) -> &mut Rewrite {
        let rewrite = self.table_unchecked(path);
        rewrite.names.push(path.into());
        rewrite
    }

    /// For a line that changes no file, and so needs no right to a protected folder.
    pub(super) fn table_unchecked(&mut self, path: &str) -> &mut Rewrite {
        self.table_of(Some(folder_of(path).into()))
    }

    pub(super) fn fleets_table(&mut self) -> &mut Rewrite {
        self.table_of(None)
    }

    fn table_of(&mut self, folder: Option<String>) -> &mut Rewrite {
        self.by_folder.entry(folder).or_insert_with_key(|folder| Rewrite {
            table: Table { name: TABLE, folder: folder.clone() },
            remove: Vec::new(),
            add: Vec::new(),
            names: Vec::new(),
        })
    }

    /// Leaves a receipt for a `request` that has taken so many of a folder's attachments, and clears that table's old ones.
    pub fn note_request(&mut self, folder: &str, request: &str, count: usize) {
        let (catalog, stamp, path) = (self.catalog, self.stamp, format!("{folder}/"));
        let expired = catalog.receipts.get(&*folder_of(&path)).into_iter().flatten().filter(|it| it.has_expired(stamp));
        let table = self.table_unchecked(&path);
        table.remove.extend(expired.map(Receipt::line));
        table.add.push(Receipt { key: Receipt::key_of(request, stamp), at: stamp.at, count }.line());
    }

    pub(super) fn add_unchecked(&mut self, entry: &Entry, lineage: &Lineage) {
        let text = self.line_of(entry, lineage.clone());
        self.table_unchecked(&entry.path).add.push(text);
    }

    fn line_of(&mut self, entry: &Entry, mut lineage: Lineage) -> String {
        let shed = lineage.shed_steps();
        if !shed.is_empty() {
            self.table_unchecked(&entry.path).add.push(Mark::line(0, entry.id, &entry.path, &shed));
        }
        entry.line() + &lineage.ending()
    }

    pub(super) fn remove_unchecked(&mut self, line: &Line) {
        self.table_unchecked(&line.entry.path).remove.push(line.text.clone());
    }

    pub(super) fn mark(&mut self, line: &Line, to: &str) {
        self.table_unchecked(&line.entry.path).add.push(Mark::line(
            line.number,
            line.entry.id,
            to,
            &line.lineage.past_steps,
        ));
    }

    /// Ends a line whose heir is at that path. It goes at once only if the heir is in the same table.
    pub(super) fn leave(&mut self, line: &Line, to: &str) {
        if folder_of(to) != folder_of(&line.entry.path) { self.mark(line, to) } else { self.remove_unchecked(line) }
    }

    /// As a person's doing, which crosses no rename that is known here.
    fn write(&mut self, entry: &Entry, lineage: Lineage) {
        let moving = self.moving.iter().filter(|it| entry.path.starts_with(&it.from));
        let known = self.catalog.moves_around(&entry.path).into_iter().chain(moving).map(|it| it.number);
        let lineage = Lineage { seen: Seen::default().and(known), step: None, ..lineage };
        let text = self.line_of(entry, lineage);
        if entry.state == State::Emptied {
            self.fleets_table().add.push(order_line(number_of(&text), entry.id, entry.contents.blobs()));
        }
        self.table(&entry.path).add.push(text);
    }

    /// Tells those who are apart of a rename.
    pub(super) fn note_move(&mut self, paths: [String; 2], family: Option<u64>) -> Move {
        let seen = Seen::default().and(self.catalog.moves.values().flat_map(Moves::numbers));
        let moving = Move::new(self.stamp, seen, paths, family);
        self.table_unchecked(&moving.from).add.push(moving.line());
        moving
    }

    /// Lists the file, which may be in the trash, at that path. A replacement of it that is made meanwhile will follow.
    fn list_at(&mut self, file: &File, to: &str) {
        let moved = file.lines.iter().filter(|line| line.entry.path != to);
        for (from, family) in BTreeSet::from_iter(moved.map(|line| (&line.entry.path, line.family()))) {
            // If another version stays at that path, the file has not left it.
            let mut others = self.catalog.live.values().filter(|it| !std::ptr::eq(*it, file)).flat_map(|it| &it.lines);
            if !others.any(|line| (&line.entry.path, line.family()) == (from, family)) {
                self.note_move([from.clone(), to.into()], Some(family));
            }
        }
        let catalog = self.catalog;
        let is_same = |it: &&Line| it.entry.state == State::Replaced && file.entries().any(|of| of.id == it.entry.id);
        let others = catalog.trash.values().filter(|it| !std::ptr::eq(*it, file)).flat_map(|it| &it.lines);
        let may_follow = |it: &&Line| catalog.crossed_by(it).iter().any(|(it, _)| it.family.is_none());
        self.keep_in_place(others.map(|it| &**it).filter(is_same).filter(may_follow).map(|it| &it.entry).collect());
        self.refile(file, to, State::Live);
    }

    /// For replaced versions that somebody lists in spite of that. They must not follow a rename, and void the listed line there.
    fn keep_in_place(&mut self, replaced: Vec<&Entry>) {
        for id in BTreeSet::from_iter(replaced.into_iter().map(super::trash_id)) {
            let file = &self.catalog.trash[&id];
            self.refile(file, &file.entry().path, State::Replaced);
        }
    }

    /// It is the last of that path in the trash, even if this peer's clock is behind.
    fn stamp_of_a_deletion(&self, path: &str) -> Stamp {
        let last = self.last_deletions.get_or_init(|| {
            let mut all = Vec::from_iter(self.catalog.trash.values().flat_map(File::entries));
            all.sort_by_key(|it| it.stamp.at);
            all.into_iter().map(|it| (it.path.as_str(), it.stamp.at)).collect()
        });
        Stamp { at: last.get(path).map_or(self.stamp.at, |&at| at.max(self.stamp.at)), ..self.stamp }
    }

    /// Writes each of the file's entries anew, at that path and in that state.
    fn refile(&mut self, file: &File, path: &str, state: State) {
        let catalog = self.catalog;
        let mut written = BTreeMap::<u64, (Entry, Lineage)>::new();
        for line in &file.lines {
            self.table(&line.entry.path);
            self.leave(line, path);
            let stamp = match state {
                _ if state == line.entry.state => line.entry.stamp,
                State::Trashed | State::Replaced => self.stamp_of_a_deletion(path),
                _ => self.stamp,
            };
            let (_, Lineage { past_steps, .. }) = written.entry(line.entry.id).or_insert_with(|| {
                let entry = Entry { path: path.into(), state, stamp, ..line.entry.clone() };
                let added = line.lineage.added.or(Some(line.entry.stamp).filter(|it| *it != stamp));
                (entry, Lineage { family: line.lineage.family, added, ..Lineage::default() })
            });
            for step in line.lineage.steps().chain(catalog.steps_ahead_of(line)).chain([line.number]) {
                past_steps.extend((!past_steps.contains(&step)).then_some(step));
            }
        }
        // Such a line may be void only because of one that goes now.
        let is_hidden_by_it =
            |it: &&Arc<Line>| file.entries().any(|of| (of.id, &of.path) == (it.entry.id, &it.entry.path));
        catalog.void.iter().map(|it| &it.line).filter(is_hidden_by_it).for_each(|line| self.remove_unchecked(line));
        written.into_values().for_each(|(entry, lineage)| self.write(&entry, lineage));
    }

    fn expected(&self, path: &str, hash: Option<blake3::Hash>) -> Result<(&'a str, &'a File), Refusal> {
        match self.catalog.live.get_key_value(&*composed(path)) {
            None => Err(Refusal::NoSuchFile(path.into())),
            Some((_, file)) if hash.is_some_and(|it| it != file.entry().contents.file.hash()) => {
                Err(Refusal::Taken(path.into()))
            }
            Some((path, file)) => Ok((path, file)),
        }
    }

    /// Returns the entry that then stands for it, under the path at which it is listed.
    pub fn add(&mut self, Addition { path, contents, if_taken, is_linked, id }: Addition) -> Result<Entry, Refusal> {
        let (mut path, mut family) = (composed(&path).into_owned(), None);
        if !self.catalog.live.contains_key(&path) {
            check_name(&path)?;
        }
        match (self.catalog.is_taken(&path, contents.file), if_taken) {
            (false, _) => {}
            (true, IfTaken::Refuse) => return Err(Refusal::Taken(path)),
            (true, IfTaken::GoBeside) => path = self.catalog.beside(&path, contents.file),
            (true, IfTaken::Replace(hash)) => {
                let (_, old) = self.expected(&path, Some(hash))?;
                self.refile(old, &path, State::Replaced);
                family = old.lines.last().map(|line| line.family());
            }
        }
        let there = self.catalog.live.get(&path).map(|file| &*file.lines[0]);
        let same = there.map(|line| &line.entry).filter(|it| it.contents.file == contents.file);
        // A step's line may yet prove void, and a stray is about to leave.
        let will_stay = there.is_some_and(|it| it.lineage.step.is_none() && self.catalog.crossed_by(it).is_empty());
        let lacks_nothing = |it: &&Entry| contents.original.is_none() || it.contents.original == contents.original;
        if let Some(same) =
            same.filter(lacks_nothing).filter(|it| will_stay && !is_linked && self.catalog.emptying_of(it.id).is_none())
        {
            return Ok(Entry { path, ..same.clone() });
        }
        // The latest line speaks for the file, and has the path, even if this peer's clock is behind.
        let has_rivals = self.catalog.rivals.iter().any(|it| self.catalog.live[it].entries().any(|it| it.path == path));
        let earlier = there.map(|line| &line.entry).filter(|_| same.is_some() || has_rivals);
        let at = earlier.map_or(self.stamp.at, |it| self.stamp.at.max(it.stamp.at.saturating_add(1)));
        let contents =
            Contents { original: contents.original.or(same.and_then(|it| it.contents.original)), ..contents };
        let entry = Entry { id, state: State::Live, path, contents, stamp: Stamp { at, ..self.stamp } };
        self.write(&entry, Lineage { family, ..Lineage::default() });
        Ok(entry)
    }

    /// Writes a line again that the fleet has lost. If the path has been taken since, the two are rivals.
    pub fn add_again(&mut self, entry: &Entry) {
        self.write(entry, Lineage::default());
    }

    /// Returns the new path. With a `hash`, it fails unless that is still the file's.
    pub fn rename(&mut self, path: &str, hash: Option<blake3::Hash>, to: &str) -> Result<String, Refusal> {
        let ((_, file), to) = (self.expected(path, hash)?, checked(to)?);
        if self.catalog.is_taken(&to, file.entry().contents.file) {
            return Err(Refusal::Taken(to));
        }
        self.list_at(file, &to);
        Ok(to)
    }

    /// With a `hash`, it fails unless that is still the file's.
    pub fn trash(&mut self, path: &str, hash: Option<blake3::Hash>) -> Result<(), Refusal> {
        let (path, file) = self.expected(path, hash)?;
        self.refile(file, path, State::Trashed);
        Ok(())
    }

    /// Moves all that lies under `folder` to the folder `to`, or else to the trash. Returns how many files that is.
    pub fn refile_folder(&mut self, folder: &str, to: Option<&str>) -> Result<usize, Refusal> {
        let prefix = format!("{}/", composed(folder.trim_end_matches('/')));
        if let Some(to) = to.map(|to| format!("{}/", composed(to.trim_end_matches('/')))).filter(|to| *to != prefix) {
            self.moving = Some(self.note_move([prefix.clone(), to.trim_start_matches('/').into()], None));
        }
        let both = self.catalog.replaced_and_listed().map(|(line, _)| &line.entry);
        self.keep_in_place(Vec::from_iter(both.filter(|it| self.moving.is_some() && it.path.starts_with(&prefix))));
        let files = Vec::from_iter(self.catalog.live.iter().filter(|(path, _)| path.starts_with(&prefix)));
        for &(path, file) in &files {
            let Some(to) = to.map(|to| to.trim_end_matches('/')) else {
                self.refile(file, path, State::Trashed);
                continue;
            };
            let to = checked(format!("{to}/{}", &path[prefix.len()..]).trim_start_matches('/'))?;
            if !to.starts_with(&prefix) && self.catalog.is_taken(&to, file.entry().contents.file) {
                return Err(Refusal::Taken(to));
            }
            self.refile(file, &to, State::Live);
        }
        Ok(files.len())
    }

    /// Returns the path at which it is then listed. Unless that is given, it is its old one, or a free one nearby.
    pub fn restore(&mut self, id: u64, to: Option<&str>) -> Result<String, Refusal> {
        let file = self.catalog.trash.get(&id).ok_or(Refusal::NotInTrash)?;
        let Entry { path, contents: Contents { file: blob, .. }, .. } = file.entry();
        let to = match to.map(checked).transpose()? {
            Some(to) if self.catalog.is_taken(&to, *blob) => return Err(Refusal::Taken(to)),
            Some(to) => to,
            None if self.catalog.is_taken(path, *blob) => self.catalog.beside(path, *blob),
            None => path.clone(),
        };
        self.list_at(file, &to);
        Ok(to)
    }

    /// Says that this peer runs on the copy of its folder that has this number, and may lack what the earlier one had. The ledger
    /// will say so too, but only if the council works.
    pub fn note_replacement(&mut self, folder: u64) {
        let by = self.stamp.by;
        if !self.catalog.replacements().contains(&(by, folder)) {
            self.fleets_table().add.push(replacement_line(by, folder));
        }
    }

    /// Tells its sender that a parcel has brought it here. Of what is known to be only a preview, nobody need hear.
    /// The word lasts until this peer's folder has had more `replacements`.
    pub fn note_copy(&mut self, blob: Blob, replacements: usize) {
        let by = self.stamp.by;
        if !self.catalog.is_only_a_preview(blob) && self.catalog.unpackers(blob).all(|it| it != (by, replacements)) {
            self.fleets_table().add.push(copy_line(by, blob, replacements));
        }
    }

    /// The same with no path given, on a peer that has documents whose names pass `is_a_document`.
    pub fn restore_among(&mut self, id: u64, is_a_document: impl Fn(&str) -> bool) -> Result<String, Refusal> {
        let Entry { path, contents, .. } = self.catalog.trash.get(&id).ok_or(Refusal::NotInTrash)?.entry();
        self.restore(id, is_a_document(path).then(|| self.catalog.beside(path, contents.file)).as_deref())
    }

    /// It counts only if an operator writes it.
    pub fn empty(&mut self, id: u64) -> Result<(), Refusal> {
        let file = self.catalog.trash.get(&id).ok_or(Refusal::NotInTrash)?;
        self.refile(file, &file.entry().path, State::Emptied);
        Ok(())
    }
}
