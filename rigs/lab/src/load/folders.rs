//! What the documents are called, and which of them each site holds.

use crate::chance::generator;
use crate::scenario::{Layout, Scenario};
use driftline_protocol::selection::Selection;
use rand::seq::index::sample;

/// The number of folders, if documents lie in any.
#[derive(Clone, Copy, Default)]
pub struct Naming(Option<usize>);

impl Naming {
    pub fn folder_of(self, doc: usize) -> usize {
        self.0.map_or(0, |folders| (doc + 1) % folders)
    }

    pub fn name(self, doc: usize) -> String {
        match self.0 {
            Some(_) => format!("{}/doc-{}", folder_name(self.folder_of(doc)), doc + 1),
            None => format!("doc-{}", doc + 1),
        }
    }
}

fn folder_name(folder: usize) -> String {
    format!("folder-{folder}")
}

pub struct Folders {
    pub naming: Naming,
    /// For each peer. None is all.
    held: Vec<Option<Vec<usize>>>,
}

impl Folders {
    pub fn new(scenario: &Scenario, layout: &Layout) -> Folders {
        let count = scenario.documents.folders;
        let draw = |site: usize| {
            let (count, holds) = count.zip(layout.sites[site].group.holds)?;
            Some(sample(&mut generator(scenario.seed, "folders", site), count, holds).into_vec())
        };
        Folders { naming: Naming(count), held: layout.peers.iter().map(|peer| draw(peer.site)).collect() }
    }

    pub fn holds_all(&self, peer: usize) -> bool {
        self.held[peer].is_none()
    }

    pub fn holds(&self, peer: usize, doc: usize) -> bool {
        self.held[peer].as_ref().is_none_or(|folders| folders.contains(&self.naming.folder_of(doc)))
    }

    /// As its settings have them.
    pub fn names(&self, peer: usize) -> Option<Vec<String>> {
        self.held[peer].as_ref().map(|folders| folders.iter().copied().map(folder_name).collect())
    }

    pub fn selection(&self, peer: usize) -> Selection {
        self.names(peer).map_or(Selection::ALL, Selection::of_folders)
    }
}
