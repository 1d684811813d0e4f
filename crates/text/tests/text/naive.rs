//! RGA in a vector, a character at a time. It never forgets anything.

use driftline_text::{Edit, Id, StreamId, Version};

#[derive(Clone)]
pub struct Item {
    pub id: Id,
    pub key: (u64, StreamId),
    character: char,
    pub deletes: Vec<Id>,
}

impl Item {
    pub fn is_deleted_in(&self, version: &Version) -> bool {
        self.deletes.iter().any(|&delete| version.contains(delete))
    }
}

#[derive(Clone, Default)]
pub struct Naive(pub Vec<Item>);

impl Naive {
    pub fn apply(&mut self, edit: &Edit) {
        match edit {
            Edit::Insert { id, anchor, clock, text } => {
                let find = |anchor| self.0.iter().position(|item| item.id == anchor).expect("edits come in order");
                let mut at = anchor.map_or(0, |anchor| find(anchor) + 1);
                while self.0.get(at).is_some_and(|item| item.key > (*clock, id.stream)) {
                    at += 1;
                }
                let item =
                    |(character, n)| Item { id: id.plus(n), key: (clock + n, id.stream), character, deletes: vec![] };
                self.0.splice(at..at, text.chars().zip(0..).map(item));
            }
            Edit::Delete { id, targets } => {
                for item in &mut self.0 {
                    if targets.iter().any(|target| target.start <= item.id && item.id < target.end()) {
                        item.deletes.push(*id);
                    }
                }
            }
        }
    }

    pub fn live(&self) -> impl Iterator<Item = &Item> {
        self.0.iter().filter(|item| item.deletes.is_empty())
    }

    pub fn text(&self) -> String {
        self.live().map(|item| item.character).collect()
    }

    /// How many markers a purge up to `stable` must keep.
    pub fn markers(&self, stable: &Version) -> u64 {
        self.0.iter().filter(|item| !item.deletes.is_empty() && !item.is_deleted_in(stable)).count() as u64
    }
}

impl<'a> FromIterator<&'a Edit> for Naive {
    fn from_iter<I: IntoIterator<Item = &'a Edit>>(edits: I) -> Naive {
        let mut naive = Naive::default();
        edits.into_iter().for_each(|edit| naive.apply(edit));
        naive
    }
}
