//! Which file each path holds, and what is in the trash: a pure function of the tables' lines.
//!
//! Every change removes the lines that its author saw and adds others. So whatever peers do while apart, each file that one of
//! them kept still has a line. If several then claim one path, the latest has it, and the *rivals* are listed beside it.

mod changes;
mod entry;
mod lineage;
mod moves;
mod receipts;
mod strays;

pub use changes::{Addition, Changes, IfTaken, Refusal};
pub use entry::{Contents, Entry, Stamp, State};

use crate::Blob;
use driftline_protocol::change::MAX_NAME_BYTES;
use driftline_protocol::naming::{ATTACHMENTS, BROUGHT_BACK};
use driftline_protocol::selection::folder_of;
use lineage::Lineage;
use moves::{Move, Moves};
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
    lineage: Lineage,
}

impl Line {
    fn family(&self) -> u64 {
        self.lineage.family.unwrap_or(self.entry.id)
    }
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
    moves: BTreeMap<String, Moves>,
    /// The lines that [steps](lineage) have made void, until a peer clears them.
    void: Vec<Arc<Line>>,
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
            self.moves.insert(folder.clone(), Moves::of(moves));
            self.receipts.insert(folder.clone(), texts.filter_map(Receipt::parse).collect());
            let parse = |(text, is_operators): (String, bool)| {
                let mut entry = Entry::parse(&text).filter(|it| folder_of(&it.path) == folder)?;
                // A revoked peer's emptying must not count on the authority of whoever has brought it back.
                if entry.state == State::Emptied && text.ends_with(BROUGHT_BACK) {
                    entry.state = State::Trashed;
                }
                let lineage = Lineage::parse(&text);
                (entry.state != State::Emptied || is_operators).then(|| Arc::new(Line { text, entry, lineage }))
            };
            match lines.map(|lines| Vec::from_iter(lines.into_iter().filter_map(parse))) {
                Some(lines) => self.tables.insert(folder, lines),
                None => self.tables.remove(&folder),
            };
        }
        let Catalog { tables, receipts, moves, .. } = std::mem::take(self);
        *self = Catalog { tables, receipts, moves, ..Catalog::default() };
        let mut lines = Vec::from_iter(self.tables.values().flatten().cloned());
        self.void = strays::take_void(&mut lines);
        self.ids.extend(self.void.iter().map(|line| line.entry.id));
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

    /// How many attachments this peer's `request` took, if it has a [receipt](Changes::note_request).
    pub fn taken_by(&self, request: &str, now: Stamp) -> Option<usize> {
        let key = Receipt::key_of(request, now);
        self.receipts.values().flatten().find(|it| it.key == key && !it.has_expired(now)).map(|it| it.count)
    }

    /// Those of this path, and of the folders around it.
    fn moves_around<'a>(&'a self, path: &str) -> Vec<&'a Move> {
        self.moves.get(&*folder_of(path)).map(|moves| moves.around(path)).unwrap_or_default()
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
    number_of(&format!("{}\t{}", entry.path, entry.contents.file))
}

/// One that every peer works out alike.
fn number_of(text: &str) -> u64 {
    u64::from_le_bytes(*blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("a hash is longer"))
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

    #[test]
    fn the_lines_of_earlier_builds_still_tell_of_a_crossing() {
        let [old, new] = [b"a", b"b"].map(|it| blake3::hash(it));
        let line = |state, id, path, hash, seen| (format!("{state}\t{id}\t2\t3\t{path}\t{hash}-1\t\t\t{seen}"), false);
        let mut lines = vec![line("L", 1, "m/z", old, ""), line("R", 1, "m/a", old, ""), line("L", 2, "m/a", new, "")];
        lines.extend([("M\t1800000000\tm/x/\tm/y/".into(), false), line("L", 3, "m/x/later", new, "\t1800000000")]);
        let (mut catalog, all) = (Catalog::default(), driftline_protocol::selection::Selection::default());
        catalog.read(vec![(folder_of("m/a").into(), Some(lines.clone()))]);
        assert_eq!(catalog.out_of_date(), [("m/z".into(), "m/a".into())]);
        assert!(catalog.authors_of_strays(&all).is_empty());
        lines.push(line("L", 4, "m/x/crossed", new, ""));
        catalog.read(vec![(folder_of("m/a").into(), Some(lines))]);
        assert_eq!(catalog.authors_of_strays(&all).len(), 1);
    }
}
