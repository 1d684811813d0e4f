//! Every history of one file, two peers and a few acts, on the real catalog: each order of deliveries, cuts and tidyings.

use crate::tables::{FOLDERS, OPERATOR, TABLES, Tables};
use driftline_attachments::Blob;
use driftline_attachments::catalog::{Addition, Catalog, Changes, Contents, IfTaken, Refusal, Stamp};
use driftline_protocol::identity::PeerId;
use driftline_protocol::selection::Selection;
use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};

const SHIP: usize = 1;

#[derive(Clone, Hash)]
struct History {
    tables: Tables,
    /// By peer.
    acts_left: [u8; 2],
}

#[derive(Debug, Default)]
struct Counts {
    states: usize,
    with_a_proof: usize,
}

fn blob() -> Blob {
    Blob::new(blake3::hash(b"a"), 1).unwrap()
}

fn catalog(tables: &Tables, peer: usize) -> Catalog {
    let mut catalog = Catalog::default();
    catalog.read(tables.readings(peer), &tables.vantage(peer).held);
    catalog
}

impl History {
    fn after(
        &self,
        peer: usize,
        view: &Catalog,
        plan: impl FnOnce(&mut Changes) -> Result<(), Refusal>,
    ) -> Option<History> {
        let mut changes = Changes::new(view, Stamp { by: PeerId(peer as u16), at: 0 });
        plan(&mut changes).ok()?;
        let (rewrites, mut next) = (changes.rewrites(), self.clone());
        let is_held = rewrites.iter().all(|it| self.tables.holds(peer, it.table.folder.as_deref()));
        (is_held && !rewrites.is_empty()).then(|| next.tables.rewrite(peer, rewrites, false)).map(|()| next)
    }

    fn acts(&self, peer: usize, view: &Catalog) -> Vec<History> {
        let mut all = Vec::new();
        for path in view.live().keys() {
            all.extend(self.after(peer, view, |it| it.trash(path, None)));
            for to in ["ice/b", "crew/a"].into_iter().filter(|to| to != path) {
                all.extend(self.after(peer, view, |it| it.rename(path, None, to).map(drop)));
            }
        }
        for &id in view.trash().keys() {
            all.extend(self.after(peer, view, |it| it.restore(id, None).map(drop)));
            all.extend(self.after(peer, view, |it| it.empty(id)).filter(|_| peer == OPERATOR));
        }
        all.iter_mut().for_each(|it| it.acts_left[peer] -= 1);
        all
    }

    fn next(&self, views: &[Catalog; 2], most_checkpoints: usize) -> Vec<History> {
        let mut all = Vec::new();
        let mut step = |change: &dyn Fn(&mut Tables) -> bool| {
            let mut next = self.clone();
            all.extend(change(&mut next.tables).then_some(next));
        };
        for table in [TABLES[0], TABLES[1], None] {
            step(&|it| it.share(OPERATOR, SHIP, table, usize::MAX));
            step(&|it| it.share(SHIP, OPERATOR, table, usize::MAX));
        }
        for tables in (0..8).filter(|_| self.tables.checkpoint_count() < most_checkpoints) {
            step(&|it| it.checkpoint([1, 2, 0, 4].map(|bit| if tables & bit != 0 { usize::MAX } else { 0 })));
        }
        if self.tables.is_fit_for_tidying() {
            all.extend(self.after(OPERATOR, &views[OPERATOR], |it| {
                it.tidy();
                Ok(())
            }));
        }
        let actors = [OPERATOR, SHIP].into_iter().filter(|&peer| self.acts_left[peer] > 0);
        all.extend(actors.flat_map(|peer| self.acts(peer, &views[peer])));
        all
    }
}

fn explore(ship_holds: &[&'static str], acts: [u8; 2], most_checkpoints: usize) -> Counts {
    let mut first = History { tables: Tables::new(2), acts_left: acts };
    first.tables.seats[SHIP].folders = ship_holds.iter().copied().collect();
    let contents = Contents { file: blob(), preview: None, original: None, pixels: None };
    let addition = Addition { path: "ice/a".into(), contents, if_taken: IfTaken::Refuse, is_linked: false, id: 1 };
    first = first.after(OPERATOR, &Catalog::default(), |it| it.add(addition).map(drop)).unwrap();
    first.tables.share(OPERATOR, SHIP, TABLES[0], usize::MAX);

    let (hasher, mut seen, mut open, mut counts) = (RandomState::new(), HashSet::new(), vec![first], Counts::default());
    while let Some(history) = open.pop() {
        let (tables, mut at_rest) = (&history.tables, Catalog::default());
        at_rest.read(tables.readings_at_rest(), &Selection::ALL);
        let views = [OPERATOR, SHIP].map(|peer| catalog(tables, peer));
        let is_proven = at_rest.orders(blob()).iter().any(|it| it.proof.is_some());
        for (view, holds_all) in [(&at_rest, true), (&views[OPERATOR], true), (&views[SHIP], tables.holds_all(SHIP))] {
            let files = view.live().len() + view.trash().len();
            assert!(
                !is_proven || files == 0,
                "a file is listed, and its bytes may go: {:?}",
                tables.readings_at_rest()
            );
            assert!(!holds_all || files + view.emptied().count() > 0, "a list is short");
            assert!(
                files <= 1 || history.acts_left[SHIP] < acts[SHIP],
                "one peer's acts have doubled the file: {:?}",
                tables.readings(SHIP)
            );
        }
        (counts.states, counts.with_a_proof) = (counts.states + 1, counts.with_a_proof + usize::from(is_proven));
        open.extend(history.next(&views, most_checkpoints).into_iter().filter(|it| seen.insert(hasher.hash_one(it))));
    }
    println!("{counts:?}");
    counts
}

/// `DEEPER=1` gives the operator one more act, and takes some minutes.
fn acts(operator: u8, ship: u8) -> [u8; 2] {
    [operator + std::env::var("DEEPER").map_or(0, |it| it.parse().unwrap()), ship]
}

#[test]
fn no_history_lets_the_bytes_of_a_listed_file_go() {
    assert!(explore(&FOLDERS, acts(2, 1), 2).with_a_proof > 0);
}

#[test]
fn nor_does_any_with_a_ship_that_holds_one_folder() {
    assert!(explore(&FOLDERS[..1], acts(2, 1), 2).with_a_proof > 0);
}

#[test]
fn no_history_of_moves_shortens_or_doubles_a_list() {
    explore(&FOLDERS, acts(3, 0), 2);
}
