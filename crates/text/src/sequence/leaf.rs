//! A few dozen runs, and the text of the live ones.

use super::run::Run;
use super::tree::Summary;
use crate::utf8;
use std::borrow::Cow;

/// A leaf with more runs or more text than this is split.
pub const MAX_RUNS: usize = 64;
pub const MAX_BYTES: usize = 2048;
/// Building and merging fill leaves to here, which leaves room to edit.
pub const FULL_RUNS: usize = 56;
pub const FULL_BYTES: usize = 1536;

#[derive(Clone, Default)]
pub struct Leaf {
    pub text: String,
    runs: Vec<Run>,
}

impl Leaf {
    pub fn new(runs: Vec<Run>, text: String) -> Leaf {
        Leaf { text, runs }
    }

    /// Cuts runs and their text into leaves of at most `max_runs` runs. There is always at least one.
    pub fn cut(runs: impl IntoIterator<Item = Run>, mut text: &str, max_runs: usize, max_bytes: usize) -> Vec<Leaf> {
        let mut leaves = vec![Leaf::default()];
        for mut run in runs {
            while run.len > 0 {
                let leaf = leaves.last_mut().expect("starts with one");
                let room = &text[..text.floor_char_boundary(max_bytes - leaf.text.len())];
                let part = &room[..utf8::offset(room, run.live())];
                let len = if run.is_live() { utf8::count(part) as u64 } else { run.len };
                if len == 0 || leaf.runs.len() == max_runs {
                    leaves.push(Leaf::default());
                    continue;
                }
                let rest = run.split_off(len);
                leaf.runs.push(run);
                leaf.text.push_str(part);
                (run, text) = (rest, &text[part.len()..]);
            }
        }
        leaves
    }

    pub fn runs(&self) -> Cow<'_, [Run]> {
        Cow::Borrowed(&self.runs)
    }

    pub fn first(&self) -> Option<Run> {
        self.runs.first().copied()
    }

    pub fn run_count(&self) -> usize {
        self.runs.len()
    }

    #[inline]
    pub fn open(&mut self) -> &mut Vec<Run> {
        &mut self.runs
    }

    /// Gives back the room that editing needs.
    pub fn close(&mut self) {
        self.runs.shrink_to_fit();
        self.text.shrink_to_fit();
    }

    pub fn summary(&self) -> Summary {
        Summary {
            live: self.runs.iter().map(Run::live).sum::<usize>() as u32,
            astral: utf8::count_astral(&self.text) as u32,
            lowest: self.runs.iter().map(|run| run.key).min().unwrap_or(Summary::EMPTY.lowest),
        }
    }

    pub fn heap_bytes(&self) -> usize {
        self.text.capacity() + self.runs.capacity() * size_of::<Run>()
    }
}
