//! A model of the core's tables and checkpoints, which allows whatever the core does: each table travels by itself, a large
//! rewrite crosses in pieces, a cut can have half of a commit, and the leader need not hold its own cut.

use driftline_attachments::catalog::{Reading, Row};
use driftline_attachments::keeper::Vantage;
use driftline_protocol::api::{Firmness, Rewrite};
use driftline_protocol::selection::Selection;
use std::collections::BTreeSet;
use std::rc::Rc;

pub const FOLDERS: [&str; 3] = ["ice", "crew", "old"];
/// The folders', and the fleet's.
pub const TABLES: [Table; 4] = [Some(FOLDERS[0]), Some(FOLDERS[1]), Some(FOLDERS[2]), None];
/// The only one. It also leads, holds every folder, and is never removed.
pub const OPERATOR: usize = 0;

pub type Table = Option<&'static str>;
/// Numbers in [`Tables::changes`].
type Version = BTreeSet<usize>;

#[derive(PartialEq, Eq, Hash)]
struct Change {
    table: Table,
    by: usize,
    add: Vec<String>,
    /// By the change that added each, and its place there.
    remove: Vec<(usize, usize)>,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Checkpoint {
    cut: Rc<Version>,
    stable: usize,
    is_acknowledged_by_all: bool,
}

/// What one peer has.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Seat {
    pub folders: BTreeSet<&'static str>,
    pub is_removed: bool,
    has: Version,
    /// The newest checkpoint that it knows.
    read: usize,
    /// The newest that it has held, and how many changes there were when it came to.
    held: (usize, usize),
    /// What the ledger has taken of that.
    row: usize,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Tables {
    changes: Vec<Rc<Change>>,
    checkpoints: Vec<Checkpoint>,
    pub seats: Vec<Seat>,
    pub setbacks: u64,
}

impl Tables {
    pub fn new(peers: usize) -> Tables {
        let seats = vec![Seat { folders: FOLDERS.into(), ..Seat::default() }; peers];
        Tables { changes: Vec::new(), checkpoints: vec![Checkpoint::default()], seats, setbacks: 0 }
    }

    pub fn change_count(&self) -> usize {
        self.changes.len()
    }

    pub fn checkpoint_count(&self) -> usize {
        self.checkpoints.len() - 1
    }

    pub fn holds(&self, peer: usize, table: Option<&str>) -> bool {
        table.is_none_or(|folder| self.seats[peer].folders.contains(folder))
    }

    pub fn holds_all(&self, peer: usize) -> bool {
        self.seats[peer].folders.len() == FOLDERS.len()
    }

    fn is_current(&self, peer: usize) -> bool {
        let Seat { has, read, .. } = &self.seats[peer];
        self.checkpoints[*read].cut.difference(has).all(|&it| !self.holds(peer, self.changes[it].table))
    }

    /// It is a member, and has seen all that is stable.
    pub fn is_in_step(&self, peer: usize) -> bool {
        !self.seats[peer].is_removed && self.seats[peer].held.0 >= self.checkpoints.last().unwrap().stable
    }

    fn acknowledge(&mut self, peer: usize) {
        if self.is_current(peer) && self.seats[peer].held.0 < self.seats[peer].read {
            self.seats[peer].held = (self.seats[peer].read, self.changes.len());
        }
    }

    fn standing(&self, has: &Version, table: Table) -> Vec<(usize, usize)> {
        let changes = || has.iter().map(|&it| (it, &self.changes[it])).filter(|(_, it)| it.table == table);
        let removed = BTreeSet::from_iter(changes().flat_map(|(_, it)| &it.remove));
        let added = changes().flat_map(|(number, it)| (0..it.add.len()).map(move |at| (number, at)));
        added.filter(|it| !removed.contains(it)).collect()
    }

    fn readings_of(&self, has: &Version, read: usize) -> Vec<Reading> {
        let newest = &self.checkpoints[read];
        let row = |(number, at): (usize, usize)| Row {
            text: self.changes[number].add[at].clone(),
            is_operators: self.changes[number].by == OPERATOR,
            firmness: match [&self.checkpoints[newest.stable], newest].map(|it| it.cut.contains(&number)) {
                [true, _] => Firmness::Stable,
                [_, true] => Firmness::Cut,
                _ => Firmness::Loose,
            },
        };
        TABLES
            .map(|table| (table.map(String::from), Some(self.standing(has, table).into_iter().map(row).collect())))
            .into()
    }

    pub fn readings(&self, peer: usize) -> Vec<Reading> {
        self.readings_of(&self.seats[peer].has, self.seats[peer].read)
    }

    /// What all will see once all has arrived.
    pub fn readings_at_rest(&self) -> Vec<Reading> {
        self.readings_of(&(0..self.changes.len()).collect(), 0)
    }

    /// The lines that stand on this peer, and that a site lacks whose last word was `theirs`.
    pub fn lines_lacked(&self, peer: usize, theirs: Option<&Seat>) -> Vec<String> {
        let is_served = |table: &Table| theirs.zip(*table).is_none_or(|(it, folder)| it.folders.contains(folder));
        let lines = TABLES.into_iter().filter(is_served).flat_map(|table| self.standing(&self.seats[peer].has, table));
        let lacked = lines.filter(|(number, _)| theirs.is_none_or(|it| !it.has.contains(number)));
        lacked.map(|(number, at)| self.changes[number].add[at].clone()).collect()
    }

    pub fn vantage(&self, peer: usize) -> Vantage {
        let held = if self.holds_all(peer) { Selection::ALL } else { Selection::of_folders(&self.seats[peer].folders) };
        Vantage { held, is_complete: true, is_current: self.is_current(peer), setbacks: self.setbacks }
    }

    pub fn is_fit_for_tidying(&self) -> bool {
        self.is_current(OPERATOR) && self.checkpoints[self.seats[OPERATOR].read].is_acknowledged_by_all
    }

    /// With `in_pieces`, each line is a change of its own, and the additions go first.
    pub fn rewrite(&mut self, by: usize, rewrites: Vec<Rewrite>, in_pieces: bool) {
        for Rewrite { table, remove, add, .. } in rewrites {
            let table = TABLES.into_iter().find(|it| *it == table.folder.as_deref()).unwrap();
            let mut doomed = self.standing(&self.seats[by].has, table);
            doomed.retain(|&(number, at)| remove.contains(&self.changes[number].add[at]));
            let pieces = if in_pieces {
                let added = add.into_iter().map(|line| (vec![line], Vec::new()));
                added.chain(doomed.into_iter().map(|line| (Vec::new(), vec![line]))).collect()
            } else {
                vec![(add, doomed)]
            };
            for (add, remove) in pieces {
                self.seats[by].has.insert(self.changes.len());
                self.changes.push(Rc::new(Change { table, by, add, remove }));
            }
        }
    }

    /// The ledger goes first, and then those of one table's changes whose numbers are `below` this. Returns whether any was news.
    pub fn share(&mut self, from: usize, to: usize, table: Table, below: usize) -> bool {
        self.share_from(&self.seats[from].clone(), to, table, below)
    }

    /// The same from a peer as it once was.
    pub fn share_from(&mut self, from: &Seat, to: usize, table: Table, below: usize) -> bool {
        let before = (self.seats[to].read, self.seats[to].has.len());
        self.seats[to].read = self.seats[to].read.max(from.read);
        if self.holds(to, table) {
            let sent = from.has.range(..below).filter(|&&it| self.changes[it].table == table);
            let sent = Vec::from_iter(sent.copied());
            self.seats[to].has.extend(sent);
        }
        self.acknowledge(to);
        before != (self.seats[to].read, self.seats[to].has.len())
    }

    /// Its cut gains, of each of the [`TABLES`], the changes whose numbers are `below` that. Returns false if it would say nothing new.
    pub fn checkpoint(&mut self, below: [usize; 4]) -> bool {
        let last = self.checkpoints.last().unwrap().clone();
        let limit = |number: usize| below[TABLES.iter().position(|it| *it == self.changes[number].table).unwrap()];
        let cut = Version::from_iter((0..self.changes.len()).filter(|&it| it < limit(it) || last.cut.contains(&it)));
        for (peer, seat) in self.seats.iter_mut().enumerate() {
            // A row counts once the cut has all that its member had written by then.
            if (0..seat.held.1).all(|it| self.changes[it].by != peer || cut.contains(&it)) {
                seat.row = seat.held.0;
            }
        }
        let least = self.seats.iter().filter(|it| !it.is_removed).map(|it| it.row).min().unwrap();
        let new = Checkpoint {
            cut: cut.into(),
            stable: least.max(last.stable),
            is_acknowledged_by_all: least >= last.stable,
        };
        let says = |it: &Checkpoint| (it.cut.len(), self.checkpoints[it.stable].cut.len(), it.is_acknowledged_by_all);
        let is_news = says(&new) != says(&last);
        if is_news {
            self.checkpoints.push(new);
            self.seats[OPERATOR].read = self.checkpoints.len() - 1;
            self.acknowledge(OPERATOR);
        }
        is_news
    }

    /// A return is an epoch, after which the fleet waits for the peer's row.
    pub fn set_removed(&mut self, peer: usize, is_removed: bool) {
        if std::mem::replace(&mut self.seats[peer].is_removed, is_removed) && !is_removed {
            self.seats[peer].row = 0;
            let last = self.checkpoints.last().unwrap().clone();
            self.checkpoints.push(Checkpoint { is_acknowledged_by_all: false, ..last });
            self.seats[OPERATOR].read = self.checkpoints.len() - 1;
            self.acknowledge(OPERATOR);
        }
    }

    /// The core lets a folder go only once the peer holds a cut with all that it has of it, and a keeper has that too.
    pub fn drop_folder(&mut self, peer: usize, folder: &'static str) -> bool {
        let Seat { has, held, .. } = &self.seats[peer];
        let of_it = Version::from_iter(has.iter().copied().filter(|&it| self.changes[it].table == Some(folder)));
        let may = of_it.is_subset(&self.checkpoints[held.0].cut) && of_it.is_subset(&self.seats[OPERATOR].has);
        if may {
            self.seats[peer].folders.remove(folder);
            self.seats[peer].has.retain(|it| !of_it.contains(it));
            self.acknowledge(peer);
        }
        may
    }

    /// It comes as of the peer's checkpoint, or a later one.
    pub fn join_folder(&mut self, peer: usize, folder: &'static str) -> bool {
        let may = self.is_current(OPERATOR);
        if may {
            self.seats[peer].folders.insert(folder);
            self.share(OPERATOR, peer, Some(folder), usize::MAX);
        }
        may
    }
}
