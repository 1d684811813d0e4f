//! Changes that have met an edit which no checkpoint has yet, though it should long have reached everyone.
//!
//! Either the edit is stuck behind a thin link and the change has crossed it, or the council is slow and the change corrects it.
//! The next checkpoints tell. A document's changes spread in the order in which peers got them, so whoever holds a correction
//! holds what it corrects. A cut that has the change and lacks the edit therefore proves a crossing.

use super::seal::Seal;
use driftline_text::Id;

/// In one document. Any more are taken for live typing.
const MOST: usize = 1000;

#[derive(Default)]
pub struct Suspects(Vec<Suspect>);

struct Suspect {
    /// As it was before the change.
    seal: Seal,
    change: Id,
}

impl Suspects {
    /// Of one stream's changes, the first is the first to be in a cut.
    pub fn add(&mut self, seal: &Seal, change: Id) {
        let is_known = |it: &Suspect| it.change.stream == change.stream && it.seal.key() == seal.key();
        if self.0.len() < MOST && !self.0.iter().any(is_known) {
            self.0.push(Suspect { seal: seal.clone(), change });
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes out the seals that a new checkpoint proves crossed, each once, and forgets those whose edits it has.
    pub fn convict(&mut self, is_cut: impl Fn(Id) -> bool) -> Vec<Seal> {
        self.0.retain(|it| !is_cut(it.seal.edit));
        let mut crossed = Vec::<Seal>::new();
        while let Some(at) = self.0.iter().position(|it| is_cut(it.change)) {
            let seal = self.0.remove(at).seal;
            self.0.retain(|it| it.seal.key() != seal.key());
            crossed.push(seal);
        }
        crossed
    }
}
