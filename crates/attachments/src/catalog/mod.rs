//! Which file each path holds, and what is in the trash: a pure function of the tables' lines.
//!
//! Every change removes the lines that its author saw and adds others. So whatever peers do while apart, each file that one of
//! them kept still has a line. If several then claim one path, the latest has it, and the *rivals* are listed beside it.
//! When that one leaves, the next takes the path, so that links to it still lead somewhere.

mod abandoned;
mod appending;
mod changes;
mod departures;
mod emptyings;
mod entry;
mod lineage;
mod moves;
mod receipts;
mod strays;
mod tidying;
mod two_names;

pub use abandoned::Homecoming;
pub use changes::{Addition, Changes, IfTaken, Refusal};
pub use emptyings::Order;
pub use entry::{Contents, Entry, Stamp, State};

use crate::Blob;
use crate::blob::Tag;
use departures::{Ended, Mark};
use driftline_protocol::api::Firmness;
use driftline_protocol::change::MAX_NAME_BYTES;
use driftline_protocol::identity::PeerId;
use driftline_protocol::naming::{ATTACHMENTS, BROUGHT_BACK};
use driftline_protocol::selection::{Selection, folder_of};
use emptyings::Emptyings;
use lineage::Lineage;
use moves::{Move, Moves};
use receipts::Receipt;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

/// What each folder's table is called, and also the [fleet's](emptyings).
pub const TABLE: &str = ATTACHMENTS;

/// An entry, with its line as the table has it.
#[derive(Debug)]
struct Line {
    text: String,
    entry: Entry,
    lineage: Lineage,
    /// By which other lines name it.
    number: u64,
    firmness: Firmness,
}

impl Line {
    fn parse(Row { text, is_operators, firmness }: Row, folder: &str) -> Option<Line> {
        let mut entry = Entry::parse(&text).filter(|it| folder_of(&it.path) == folder)?;
        // A revoked peer's emptying must not count on the authority of whoever has brought it back.
        if entry.state == State::Emptied && text.ends_with(BROUGHT_BACK) {
            entry.state = State::Trashed;
        }
        let (lineage, number) = (Lineage::parse(&text), number_of(text.trim_end_matches(BROUGHT_BACK)));
        (entry.state != State::Emptied || is_operators).then_some(Line { text, entry, lineage, number, firmness })
    }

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

    /// Whether it took the place of another file.
    pub fn is_a_replacement(&self) -> bool {
        self.lines.iter().any(|line| line.lineage.family.is_some())
    }

    /// What it has in common with the files that it has replaced, and with those that have replaced it.
    pub fn family(&self) -> u64 {
        self.lines[0].family()
    }

    /// Who first added it, and when. The trash does not change that.
    pub fn added(&self) -> Stamp {
        self.lines[0].lineage.added.unwrap_or(self.entry().stamp)
    }

    /// Each of its entries, with the line as the table has it.
    pub fn lines(&self) -> impl Iterator<Item = (&Entry, &str)> {
        self.lines.iter().map(|line| (&line.entry, &*line.text))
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
    /// By folder, and by the number of the line that has left.
    marks: BTreeMap<String, BTreeMap<u64, Vec<Mark>>>,
    emptyings: Emptyings,
    /// The lines that [steps](lineage) have made void, until a peer clears or marks them.
    void: Vec<Ended>,
    /// Those that have [left](departures) for another table.
    left: Vec<Ended>,
    live: BTreeMap<String, File>,
    /// The paths at which rivals are listed.
    rivals: BTreeSet<String>,
    trash: BTreeMap<u64, File>,
    /// By id.
    emptied: BTreeMap<u64, Arc<Line>>,
    /// The lines that are live or in the trash, by each of their blobs.
    uses: BTreeMap<Blob, Vec<Arc<Line>>>,
    /// The same for those that are void or have left.
    old_uses: BTreeMap<Blob, Vec<Arc<Line>>>,
    orders: BTreeMap<Tag, Vec<Order>>,
    ids: BTreeSet<u64>,
    marked_ids: BTreeSet<u64>,
}

/// One line of a table, as the core has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// Without its line end.
    pub text: String,
    /// Whether an operator wrote it.
    pub is_operators: bool,
    /// When it was read.
    pub firmness: Firmness,
}

/// A table's folder, or None for the fleet's table, and its lines. Those are None if it is no longer held.
pub type Reading = (Option<String>, Option<Vec<Row>>);

impl Catalog {
    fn read_folder(&mut self, folder: String, rows: Vec<Row>) {
        let texts = rows.iter().map(|row| row.text.as_str());
        let parse = |row: &Row| Some(Move { is_stable: row.firmness == Firmness::Stable, ..Move::parse(&row.text)? });
        let moves = rows.iter().filter_map(parse).filter(|it| folder_of(&it.from) == folder);
        self.moves.insert(folder.clone(), Moves::of(moves));
        self.receipts.insert(folder.clone(), texts.filter_map(Receipt::parse).collect());
        let mut marks = BTreeMap::<u64, Vec<Mark>>::new();
        rows.iter().filter_map(Mark::parse).for_each(|mark| marks.entry(mark.number).or_default().push(mark));
        self.marks.insert(folder.clone(), marks);
        let before = self.tables.remove(&folder).unwrap_or_default();
        let before = HashMap::<_, _>::from_iter(before.iter().map(|line| (line.text.as_str(), line)));
        let parse = |row: Row| match before.get(&*row.text) {
            Some(&line) if line.firmness == row.firmness && line.entry.state != State::Emptied => Some(line.clone()),
            _ => Line::parse(row, &folder).map(Arc::new),
        };
        let lines = rows.into_iter().filter_map(parse).collect();
        self.tables.insert(folder, lines);
    }

    /// Takes in the tables that have changed, on a peer that has those of the `held` folders.
    pub fn read(&mut self, tables: Vec<Reading>, held: &Selection) {
        for (folder, rows) in tables {
            match folder {
                Some(folder) => self.read_folder(folder, rows.unwrap_or_default()),
                None => self.emptyings = Emptyings::of(&rows.unwrap_or_default()),
            }
        }
        let Catalog { tables, receipts, moves, marks, emptyings, .. } = std::mem::take(self);
        *self = Catalog { tables, receipts, moves, marks, emptyings, ..Catalog::default() };
        self.orders = self.emptyings.orders(self.emptied_lines());
        let mut lines = Vec::from_iter(self.tables.values().flatten().cloned());
        self.ids = lines.iter().map(|line| line.entry.id).collect();
        self.take_ended(&mut lines, held);
        for Ended { line, .. } in self.void.iter().chain(&self.left) {
            line.entry.contents.blobs().for_each(|blob| self.old_uses.entry(blob).or_default().push(line.clone()));
        }
        // A stray's second listing, in its old folder, must not take the path from a file that somebody has put there since.
        let is_meant = |line: &Line| line.lineage.step != Some(line.entry.id);
        lines.sort_by_key(|line| {
            Reverse((is_meant(line), line.entry.stamp.at, line.entry.contents.file, line.entry.id))
        });
        let mut rivals = Vec::new();
        for line in lines {
            let Entry { id, state, path, contents, .. } = &line.entry;
            for blob in contents.blobs().filter(|_| *state != State::Emptied) {
                self.uses.entry(blob).or_default().push(line.clone());
            }
            match state {
                State::Emptied => _ = self.emptied.insert(*id, line),
                State::Live if self.is_taken(path, contents.file) => rivals.push(line),
                State::Live => self.live.entry(path.clone()).or_insert(File { lines: Vec::new() }).lines.push(line),
                _ => self.trash.entry(trash_id(&line.entry)).or_insert(File { lines: Vec::new() }).lines.push(line),
            }
        }
        for line in rivals {
            let path = self.beside(&line.entry.path, line.entry.contents.file);
            self.rivals.insert(path.clone());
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

    /// Those of them that have lost their paths.
    pub fn rivals(&self) -> impl Iterator<Item = (&String, &File)> {
        self.rivals.iter().map(|path| (path, &self.live[path])).filter(|(path, file)| file.entry().path != **path)
    }

    /// By a number that every peer gives it.
    pub fn trash(&self) -> &BTreeMap<u64, File> {
        &self.trash
    }

    /// The same, the last to be put there first. Within one second, that is the one whose line was written last.
    pub fn trash_in_order(&self) -> Vec<(u64, &File)> {
        let places = HashMap::<_, _>::from_iter(self.tables.values().flatten().map(|it| it.number).zip(0..));
        let mut all = Vec::from_iter(self.trash.iter().map(|(&id, file)| (id, file)));
        let key = |line: &Arc<Line>| (line.entry.stamp.at, places[&line.number]);
        all.sort_by_cached_key(|(_, file)| Reverse(file.lines.iter().map(key).max()));
        all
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

    /// Whether a line with this id has left one of these tables for another.
    pub fn has_sent_away(&self, id: u64) -> bool {
        self.marked_ids.contains(&id)
    }

    /// Whether any line has it that is not emptied, even one that has left.
    pub fn keeps(&self, blob: Blob) -> bool {
        self.uses.contains_key(&blob) || self.old_uses.contains_key(&blob)
    }

    /// All that it [keeps](Catalog::keeps), some twice.
    pub fn kept_blobs(&self) -> impl Iterator<Item = Blob> {
        self.uses.keys().chain(self.old_uses.keys()).copied()
    }

    /// The entries that have it, and are live or in the trash.
    pub fn uses(&self, blob: Blob) -> impl Iterator<Item = &Entry> {
        self.uses.get(&blob).into_iter().flatten().map(|line| &line.entry)
    }

    /// Whether it is listed or in the trash, and nowhere as a file or an original.
    pub fn is_only_a_preview(&self, blob: Blob) -> bool {
        self.uses.contains_key(&blob)
            && self.uses(blob).all(|it| it.contents.file != blob && it.contents.original != Some(blob))
    }

    /// Who first added each of those, and its id.
    pub(crate) fn adders(&self, blob: Blob) -> impl Iterator<Item = (PeerId, u64)> {
        let lines = self.uses.get(&blob).into_iter().flatten();
        lines.map(|line| (line.lineage.added.unwrap_or(line.entry.stamp).by, line.entry.id))
    }

    /// Whether a checkpoint has every line that keeps it.
    pub(crate) fn is_cut(&self, blob: Blob) -> bool {
        self.uses
            .get(&blob)
            .into_iter()
            .chain(self.old_uses.get(&blob))
            .flatten()
            .all(|it| it.firmness >= Firmness::Cut)
    }

    /// For a peer that holds the newest checkpoint: whether a line has it that none of its proofs can have reckoned with.
    pub(crate) fn has_come_back(&self, blob: Blob) -> bool {
        // An old line may be here only because its clearing is behind the proof.
        let is_news = |line: &Arc<Line>| {
            self.orders(blob).iter().all(|it| it.id != line.entry.id || it.proof.is_none())
                || self.marks_of(line).iter().all(|it| it.firmness < Firmness::Stable)
        };
        self.uses.contains_key(&blob) || self.old_uses.get(&blob).into_iter().flatten().any(is_news)
    }

    /// The peers that have said that a parcel has brought it to them, each with how often its folder had been replaced by then.
    pub fn unpackers(&self, blob: Blob) -> impl Iterator<Item = (PeerId, usize)> {
        let copies = self.emptyings.copies.range((blob.tag, PeerId(0), 0)..=(blob.tag, PeerId(u16::MAX), usize::MAX));
        copies.map(|&(_, peer, replacements)| (peer, replacements))
    }

    /// See [`Changes::note_replacement`].
    pub fn replacements(&self) -> &BTreeSet<(PeerId, u64)> {
        &self.emptyings.replacements
    }

    /// Those that have been emptied, and that a line still has.
    pub(crate) fn kept_and_emptied(&self) -> impl Iterator<Item = Blob> {
        let kept = |&tag| self.uses.range(Blob::tagged(tag)).chain(self.old_uses.range(Blob::tagged(tag)));
        self.orders.keys().flat_map(kept).map(|(&blob, _)| blob)
    }

    /// Every emptying of it that is known here, in whichever folder.
    pub fn orders(&self, blob: Blob) -> &[Order] {
        self.orders.get(&blob.tag).map_or(&[], Vec::as_slice)
    }

    fn emptied_lines(&self) -> impl Iterator<Item = &Line> {
        self.tables.values().flatten().map(|line| &**line).filter(|line| line.entry.state == State::Emptied)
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

    fn read(catalog: &mut Catalog, lines: Vec<(String, bool)>) {
        let rows = lines.into_iter().map(|(text, is_operators)| Row { text, is_operators, firmness: Firmness::Loose });
        catalog.read(vec![(Some("m".into()), Some(rows.collect()))], &Selection::ALL);
    }

    #[test]
    fn an_emptying_that_is_brought_back_leaves_the_file_in_the_trash() {
        let line = format!("E\t1\t2\t3\tm/a\t{}-1\t\t\t{BROUGHT_BACK}", blake3::hash(b"a"));
        let mut catalog = Catalog::default();
        read(&mut catalog, vec![(line, true)]);
        assert_eq!((catalog.trash().len(), catalog.emptied().count()), (1, 0));
    }

    #[test]
    fn the_lines_of_earlier_builds_still_tell_of_a_crossing() {
        let [old, new] = [b"a", b"b"].map(|it| blake3::hash(it));
        let line = |state, id, path, hash, seen| (format!("{state}\t{id}\t2\t3\t{path}\t{hash}-1\t\t\t{seen}"), false);
        let mut lines = vec![line("L", 1, "m/z", old, ""), line("R", 1, "m/a", old, ""), line("L", 2, "m/a", new, "")];
        lines.extend([("M\t1800000000\tm/x/\tm/y/".into(), false), line("L", 3, "m/x/later", new, "\t1800000000")]);
        let (mut catalog, all) = (Catalog::default(), driftline_protocol::selection::Selection::default());
        read(&mut catalog, lines.clone());
        assert_eq!(catalog.out_of_date(), [("m/z".into(), "m/a".into())]);
        assert!(catalog.authors_of_strays(&all).is_empty());
        lines.push(line("L", 4, "m/x/crossed", new, ""));
        read(&mut catalog, lines);
        assert_eq!(catalog.authors_of_strays(&all).len(), 1);
    }
}
