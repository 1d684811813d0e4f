//! What the users do. All of it follows from the seed, but for where the text puts their cursors.
//!
//! Documents are numbered from zero here, and from one in their names and in scenario files.

mod folders;
mod open;
mod plan;
mod rehearsal;
mod text;
mod typist;

pub use folders::{Folders, Naming};
pub use open::{Opens, Reopen};
pub use plan::Run;
pub use rehearsal::Rehearsed;
pub use typist::{KEYSTROKE_GAP, Keystroke, Typist};

use crate::chance::{Weights, generator, standard_normal};
use crate::scenario::{Scenario, Traffic};
use crate::timeline::Timeline;
use text::Language;

const MAX_INITIAL_SIZE: f64 = 2_000_000.0;

pub struct Load {
    seed: u64,
    traffic: Traffic,
    language: Language,
    kinds: Weights,
    /// Of each document, in code points.
    pub initial_sizes: Vec<usize>,
    pub folders: Folders,
    pub opens: Opens,
    /// In order of time. Each author is running when its run begins.
    pub runs: Vec<Run>,
}

impl Load {
    pub fn may_overload(&self) -> bool {
        self.traffic.overload
    }

    pub fn new(scenario: &Scenario, timeline: &Timeline) -> Load {
        let Scenario { seed, documents, load: traffic, .. } = scenario;
        let mut rng = generator(*seed, "sizes", 0);
        let size = |_| (documents.median * (documents.sigma * standard_normal(&mut rng)).exp()).round();
        let sizes = (0..documents.count).map(size).map(|size| size.clamp(1.0, MAX_INITIAL_SIZE) as usize);
        let folders = Folders::new(scenario, &timeline.layout);
        let mut load = Load {
            seed: *seed,
            traffic: traffic.clone(),
            language: Language::new(*seed, traffic.alphabet),
            kinds: Weights::new(traffic.mix.weights()),
            initial_sizes: sizes.collect(),
            opens: Opens::new(scenario, timeline.layout.peers.len(), &folders),
            folders,
            runs: Vec::new(),
        };
        load.runs = plan::runs(scenario, timeline, &load);
        load
    }

    pub fn name(&self, doc: usize) -> String {
        self.folders.naming.name(doc)
    }

    pub fn initial_text(&self, doc: usize) -> String {
        self.language.pen(generator(self.seed, "text", doc), 0).write(&self.language, self.initial_sizes[doc])
    }
}

/// Each document's share of the edits, before any cap. They do not add up to one.
fn shares(scenario: &Scenario) -> Vec<f64> {
    (1..=scenario.documents.count).map(|number| (number as f64).powf(-scenario.load.skew)).collect()
}
