//! Which file each path holds, and what is in the trash: a pure function of the tables' lines.
//!
//! Every change removes the lines that its author saw and adds others. So whatever peers do while apart, each file that one of
//! them kept still has a line. If several then claim one path, the latest has it, and the *rivals* are listed beside it.

mod changes;
mod entry;
mod moves;
mod receipts;

pub use changes::{Addition, Changes, IfTaken, Refusal};
pub use entry::{Contents, Entry, Stamp, State};

use crate::Blob;
use driftline_protocol::change::MAX_NAME_BYTES;
use driftline_protocol::identity::PeerId;
use driftline_protocol::naming::{ATTACHMENTS, BROUGHT_BACK};
use driftline_protocol::selection::folder_of;
use moves::Move;
use receipts::Receipt;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// What each folder's table is called.
pub const TABLE: &str = ATTACHMENTS;

/// An entry, with its line as the table has it.
#[derive(Debug)]
struct Line {
    text: String,
    entry: Entry,
}

/// A file at a path, or in the trash. It has several lines if peers did the same while apart.
#[derive(Clone, Debug)]
pub struct File {
    /// The latest first.
    lines: Vec<Arc<Line>>,
}

impl File {
    /// A rival's has the path that it lost.
    pub fn entry(&self) -> &Entry {
        &self.lines[0].entry
    }

    /// Those of all its lines.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.lines.iter().map(|line| &line.entry)
    }
}

/// All the attachments that a peer knows of.
#[derive(Default)]
pub struct Catalog {
    tables: BTreeMap<String, Vec<Arc<Line>>>,
    /// By folder, as the tables are.
    receipts: BTreeMap<String, Vec<Receipt>>,
    moves: BTreeMap<String, Vec<Move>>,
    live: BTreeMap<String, File>,
    trash: BTreeMap<u64, File>,
    /// By id.
    emptied: BTreeMap<u64, Arc<Line>>,
    /// The blobs of all that is live or in the trash.
    kept: BTreeSet<Blob>,
    ids: BTreeSet<u64>,
}

/// A folder's lines, each with whether an operator wrote it. None if its table is no longer held.
pub type Reading = (String, Option<Vec<(String, bool)>>);

impl Catalog {
    /// Takes in the tables that have changed.
    pub fn read(&mut self, tables: Vec<Reading>) {
        for (folder, lines) in tables {
            let texts = lines.iter().flatten().map(|(text, _)| text.as_str());
            let moves = texts.clone().filter_map(Move::parse).filter(|it| folder_of(&it.from) == folder);
            self.moves.insert(folder.clone(), moves.collect());
            self.receipts.insert(folder.clone(), texts.filter_map(Receipt::parse).collect());
            let parse = |(text, is_operators): (String, bool)| {
                let mut entry = Entry::parse(&text).filter(|it| folder_of(&it.path) == folder)?;
                // A revoked peer's emptying must not count on the authority of whoever has brought it back.
                if entry.state == State::Emptied && text.ends_with(BROUGHT_BACK) {
                    entry.state = State::Trashed;
                }
                (entry.state != State::Emptied || is_operators).then(|| Arc::new(Line { text, entry }))
            };
            match lines.map(|lines| Vec::from_iter(lines.into_iter().filter_map(parse))) {
                Some(lines) => self.tables.insert(folder, lines),
                None => self.tables.remove(&folder),
            };
        }
        let Catalog { tables, receipts, moves, .. } = std::mem::take(self);
        *self = Catalog { tables, receipts, moves, ..Catalog::default() };
        let mut lines = Vec::from_iter(self.tables.values().flatten().cloned());
        lines.sort_by_key(|line| Reverse((line.entry.stamp.at, line.entry.contents.file, line.entry.id)));
        let mut rivals = Vec::new();
        for line in lines {
            let Entry { id, state, path, contents, .. } = &line.entry;
            self.ids.insert(*id);
            self.kept.extend(contents.blobs().filter(|_| *state != State::Emptied));
            match state {
                State::Emptied => _ = self.emptied.insert(*id, line),
                State::Live if self.is_taken(path, contents.file) => rivals.push(line),
                State::Live => self.live.entry(path.clone()).or_insert(File { lines: Vec::new() }).lines.push(line),
                _ => self.trash.entry(trash_id(&line.entry)).or_insert(File { lines: Vec::new() }).lines.push(line),
            }
        }
        for line in rivals {
            let path = self.beside(&line.entry.path, line.entry.contents.file);
            self.live.entry(path).or_insert(File { lines: Vec::new() }).lines.push(line);
        }
    }

    /// Whether any folder has a table.
    pub fn is_in_use(&self) -> bool {
        !self.tables.is_empty()
    }

    /// How many attachments this peer's `request` took, if it has a [receipt](Changes::note_request).
    pub fn taken_by(&self, request: &str, now: Stamp) -> Option<usize> {
        let key = Receipt::key_of(request, now);
        self.receipts.values().flatten().find(|it| it.key == key && !it.has_expired(now)).map(|it| it.count)
    }

    fn moves_near(&self, path: &str) -> impl Iterator<Item = &Move> + use<'_> {
        self.moves.get(&*folder_of(path)).into_iter().flatten()
    }

    /// The first move after the one with the number `seen` that takes this path, and where to.
    fn next_move(&self, path: &str, seen: u64) -> Option<(&Move, String)> {
        let later = self.moves_near(path).filter(|it| it.number > seen);
        later.filter_map(|it| Some((it, it.apply(path)?))).min_by_key(|(it, _)| (it.number, &it.to))
    }

    /// This author's files that have crossed a move, each with the first such and where that takes it.
    fn strays(&self, author: PeerId) -> impl Iterator<Item = (&File, (&Move, String))> {
        self.live.values().filter(move |file| file.entry().stamp.by == author).filter_map(|file| {
            let seen = file.lines.iter().map(|line| moves::seen_by(&line.text)).max()?;
            Some((file, self.next_move(&file.entry().path, seen)?))
        })
    }

    /// Whether this author has put a file in a folder that was renamed meanwhile.
    pub fn has_strays(&self, author: PeerId) -> bool {
        self.strays(author).next().is_some()
    }

    /// Whether other bytes than these are at that path.
    fn is_taken(&self, path: &str, blob: Blob) -> bool {
        self.live.get(path).is_some_and(|file| file.entry().contents.file != blob)
    }

    /// A path like `ice/core (1f3a9c2e).png` that is free for this blob.
    fn beside(&self, path: &str, blob: Blob) -> String {
        let name = path.rfind('/').map_or(0, |slash| slash + 1);
        let dot = path.rfind('.').filter(|&dot| dot > name && path.len() - dot <= 16);
        let (stem, ending) = path.split_at(dot.unwrap_or(path.len()));
        let numbered = |number: u32| {
            let count = if number == 1 { String::new() } else { format!(" {number}") };
            let suffix = format!(" ({:.8}{count}){ending}", blob.hash().to_hex().as_str());
            format!("{}{suffix}", &stem[..stem.floor_char_boundary(MAX_NAME_BYTES - suffix.len()).max(name)])
        };
        (1..).map(numbered).find(|path| !self.is_taken(path, blob)).expect("there are fewer files than numbers")
    }

    /// By the path under which each is listed.
    pub fn live(&self) -> &BTreeMap<String, File> {
        &self.live
    }

    /// By a number that every peer gives it.
    pub fn trash(&self) -> &BTreeMap<u64, File> {
        &self.trash
    }

    /// Those that an operator has emptied the trash of.
    pub fn emptied(&self) -> impl Iterator<Item = &Entry> {
        self.emptied.values().map(|line| &line.entry)
    }

    /// The emptying of the entry with this id. That may be live all the same, if a peer that had not heard has restored it.
    pub fn emptying_of(&self, id: u64) -> Option<&Entry> {
        self.emptied.get(&id).map(|line| &line.entry)
    }

    /// Those of all lines.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.tables.values().flatten().map(|line| &line.entry)
    }

    /// Whether any line has this id. No change takes an id out of the tables.
    pub fn names(&self, id: u64) -> bool {
        self.ids.contains(&id)
    }

    /// Whether any file that is live or in the trash has it.
    pub fn keeps(&self, blob: Blob) -> bool {
        self.kept.contains(&blob)
    }
}

fn trash_id(entry: &Entry) -> u64 {
    let hash = blake3::hash(format!("{}\t{}", entry.path, entry.contents.file).as_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_emptying_that_is_brought_back_leaves_the_file_in_the_trash() {
        let line = format!("E\t1\t2\t3\tm/a\t{}-1\t\t\t{BROUGHT_BACK}", blake3::hash(b"a"));
        let mut catalog = Catalog::default();
        catalog.read(vec![(folder_of("m/a").into(), Some(vec![(line, true)]))]);
        assert_eq!((catalog.trash().len(), catalog.emptied().count()), (1, 0));
    }
}
