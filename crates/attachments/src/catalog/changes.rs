//! What each thing that a person can do to attachments does to the tables.

use super::{Catalog, Contents, Entry, File, Move, Receipt, Stamp, State, TABLE};
use driftline_protocol::api::{Rejection, Rewrite, Table};
use driftline_protocol::check_name;
use driftline_protocol::naming::composed;
use driftline_protocol::selection::folder_of;
use std::collections::BTreeMap;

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
    catalog: &'a Catalog,
    stamp: Stamp,
    by_folder: BTreeMap<String, Rewrite>,
    /// The one that these changes make.
    moving: Option<Move>,
}

fn checked(path: &str) -> Result<String, Refusal> {
    let path = composed(path);
    Ok(check_name(&path).map(|()| path.into())?)
}

impl<'a> Changes<'a> {
    /// None so far.
    pub fn new(catalog: &'a Catalog, stamp: Stamp) -> Changes<'a> {
        Changes { catalog, stamp, by_folder: BTreeMap::new(), moving: None }
    }

    /// A table that only loses lines comes last, so that a file which moves is always in one of them.
    pub fn rewrites(self) -> Vec<Rewrite> {
        let mut all = Vec::from_iter(self.by_folder.into_values());
        all.sort_by_key(|it| it.add.is_empty());
        all
    }

    fn table(&mut self, path: &str) -> &mut Rewrite {
        let rewrite = self.table_unchecked(path);
        rewrite.names.push(path.into());
        rewrite
    }

    /// For a line that changes no file, and so needs no right to a protected folder.
    fn table_unchecked(&mut self, path: &str) -> &mut Rewrite {
        self.by_folder.entry(folder_of(path).into()).or_insert_with_key(|folder| Rewrite {
            table: Table { name: TABLE, folder: Some(folder.clone()) },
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

    fn write(&mut self, entry: &Entry) {
        let moves = self.catalog.moves_near(&entry.path).chain(&self.moving);
        let seen = moves.filter(|it| entry.path.starts_with(&it.from)).map(|it| it.number).max();
        let line = seen.map_or_else(|| entry.line(), |seen| format!("{}\t{seen}", entry.line()));
        self.table(&entry.path).add.push(line);
    }

    /// Tells those who are apart of a folder's rename. Call it before [`Changes::refile_folder`].
    pub fn note_move(&mut self, folder: &str, to: &str) {
        let [from, to] = [folder, to].map(|it| format!("{}/", composed(it.trim_end_matches('/'))));
        let known = self.catalog.moves.values().flatten().map(|it| it.number.saturating_add(1));
        let moving = Move { number: known.fold(self.stamp.at, u64::max), from, to: to.trim_start_matches('/').into() };
        self.table_unchecked(&moving.from).add.push(moving.line());
        self.moving = Some(moving);
    }

    /// Has this peer's [strays](Catalog::has_strays) follow their folders. A new file waits while any of the `documents` is
    /// still in the old folder, since the link to it may be there.
    pub fn follow_moves(&mut self, documents: &[impl AsRef<str>]) {
        let catalog = self.catalog;
        for (file, (first, mut to)) in catalog.strays(self.stamp.by) {
            let mut seen = first.number;
            while let Some((next, further)) = catalog.next_move(&to, seen) {
                (seen, to) = (next.number, further);
            }
            let has_id = |file: &File, id| file.entries().any(|it| it.id == id);
            let is_predecessor = |old: &&File| {
                let Entry { state, path, id, .. } = old.entry();
                (*state, path) == (State::Replaced, &file.entry().path)
                    && catalog.live.get(&to).is_some_and(|moved| has_id(moved, *id))
            };
            let replaced = catalog.trash.values().find(is_predecessor);
            let may_be_linked_here = documents.iter().any(|name| first.apply(name.as_ref()).is_some());
            if check_name(&to).is_err() || replaced.is_none() && may_be_linked_here {
                continue;
            }
            if let Some(replaced) = replaced {
                self.pin_rivals(&to);
                self.refile(&catalog.live[&to], &to, State::Replaced);
                self.refile(replaced, &to, State::Replaced);
            }
            self.refile(file, &to, State::Live);
        }
    }

    /// Leaves this peer's strays where they are, for good.
    pub fn settle_strays(&mut self) {
        for (file, _) in self.catalog.strays(self.stamp.by) {
            self.refile(file, &file.entry().path, State::Live);
        }
    }

    /// Writes each of the file's entries anew, at that path and in that state.
    fn refile(&mut self, file: &File, path: &str, state: State) {
        let mut written = Vec::new();
        for line in &file.lines {
            let stamp = if state == line.entry.state { line.entry.stamp } else { self.stamp };
            self.table(&line.entry.path).remove.push(line.text.clone());
            if !written.contains(&line.entry.id) {
                written.push(line.entry.id);
                self.write(&Entry { path: path.into(), state, stamp, ..line.entry.clone() });
            }
        }
    }

    /// Before the file at `path` leaves it. A rival would otherwise take the path, and change what links to it show.
    fn pin_rivals(&mut self, path: &str) {
        let is_rival = |(listed, file): &(&String, &File)| *listed != path && file.entries().any(|it| it.path == path);
        for (listed, file) in self.catalog.live.iter().filter(is_rival) {
            self.refile(file, listed, State::Live);
        }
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
        let mut path = composed(&path).into_owned();
        if !self.catalog.live.contains_key(&path) {
            check_name(&path)?;
        }
        match (self.catalog.is_taken(&path, contents.file), if_taken) {
            (false, _) => {}
            (true, IfTaken::Refuse) => return Err(Refusal::Taken(path)),
            (true, IfTaken::GoBeside) => path = self.catalog.beside(&path, contents.file),
            (true, IfTaken::Replace(hash)) => {
                let (_, old) = self.expected(&path, Some(hash))?;
                self.pin_rivals(&path);
                self.refile(old, &path, State::Replaced);
            }
        }
        let same = self.catalog.live.get(&path).map(File::entry).filter(|it| it.contents.file == contents.file);
        let lacks_nothing = |it: &&Entry| contents.original.is_none() || it.contents.original == contents.original;
        if let Some(same) =
            same.filter(lacks_nothing).filter(|it| !is_linked && self.catalog.emptying_of(it.id).is_none())
        {
            return Ok(Entry { path, ..same.clone() });
        }
        // The latest line speaks for the file, and has the path, even if this peer's clock is behind.
        let at = same.map_or(self.stamp.at, |it| self.stamp.at.max(it.stamp.at.saturating_add(1)));
        let contents =
            Contents { original: contents.original.or(same.and_then(|it| it.contents.original)), ..contents };
        let entry = Entry { id, state: State::Live, path, contents, stamp: Stamp { at, ..self.stamp } };
        self.write(&entry);
        Ok(entry)
    }

    /// Writes a line again that the fleet has lost. If the path has been taken since, the two are rivals.
    pub fn add_again(&mut self, entry: &Entry) {
        self.write(entry);
    }

    /// Returns the new path. With a `hash`, it fails unless that is still the file's.
    pub fn rename(&mut self, path: &str, hash: Option<blake3::Hash>, to: &str) -> Result<String, Refusal> {
        let ((path, file), to) = (self.expected(path, hash)?, checked(to)?);
        if self.catalog.is_taken(&to, file.entry().contents.file) {
            return Err(Refusal::Taken(to));
        } else if to != path {
            self.pin_rivals(path);
        }
        self.refile(file, &to, State::Live);
        Ok(to)
    }

    /// With a `hash`, it fails unless that is still the file's.
    pub fn trash(&mut self, path: &str, hash: Option<blake3::Hash>) -> Result<(), Refusal> {
        let (path, file) = self.expected(path, hash)?;
        self.pin_rivals(path);
        self.refile(file, path, State::Trashed);
        Ok(())
    }

    /// Moves all that lies under `folder` to the folder `to`, or else to the trash. Returns how many files that is.
    pub fn refile_folder(&mut self, folder: &str, to: Option<&str>) -> Result<usize, Refusal> {
        let prefix = format!("{}/", composed(folder.trim_end_matches('/')));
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
        self.refile(file, &to, State::Live);
        Ok(to)
    }

    /// It counts only if an operator writes it.
    pub fn empty(&mut self, id: u64) -> Result<(), Refusal> {
        let file = self.catalog.trash.get(&id).ok_or(Refusal::NotInTrash)?;
        self.refile(file, &file.entry().path, State::Emptied);
        Ok(())
    }
}
