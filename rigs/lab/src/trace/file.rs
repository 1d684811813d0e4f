//! The files of Joseph Gentle's collection of editing traces, sequential or concurrent, gzipped or not.

use anyhow::{Context, Result, ensure};
use driftline_text::Splice;
use serde::Deserialize;
use std::io::Read;
use std::path::Path;

/// What one of a trace's authors does next.
#[derive(Clone, Debug)]
pub enum Step {
    Write {
        author: usize,
        patch: Splice,
    },
    /// Takes in the `patch`th of all the patches written so far.
    Receive {
        author: usize,
        patch: usize,
    },
}

#[derive(Clone, Debug)]
pub struct Trace {
    pub authors: usize,
    pub steps: Vec<Step>,
    pub end_text: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct File {
    #[serde(default)]
    start_content: String,
    end_content: String,
    num_agents: Option<usize>,
    txns: Vec<Transaction>,
}

#[derive(Deserialize)]
struct Transaction {
    #[serde(default)]
    agent: usize,
    #[serde(default)]
    parents: Vec<usize>,
    patches: Vec<Patch>,
}

/// Some traces add a time to each patch.
#[derive(Deserialize)]
struct Patch(usize, usize, String, #[serde(default)] serde::de::IgnoredAny);

const MAX_AUTHORS: usize = 1000;

impl Trace {
    pub fn read(path: &Path) -> Result<Trace> {
        let read = || {
            let bytes = std::fs::read(path)?;
            let mut unpacked = Vec::new();
            if bytes.starts_with(&[0x1f, 0x8b]) {
                flate2::read::GzDecoder::new(&bytes[..]).read_to_end(&mut unpacked)?;
            }
            Trace::parse(if unpacked.is_empty() { &bytes } else { &unpacked })
        };
        read().with_context(|| format!("cannot read the trace {}", path.display()))
    }

    pub fn parse(json: &[u8]) -> Result<Trace> {
        let File { start_content, end_content, num_agents, txns } = serde_json::from_slice(json)?;
        let authors = num_agents.unwrap_or(1);
        ensure!((1..=MAX_AUTHORS).contains(&authors), "it must have from 1 to {MAX_AUTHORS} agents");
        let mut steps = Vec::new();
        if !start_content.is_empty() {
            steps.push(Step::Write {
                author: 0,
                patch: Splice { position: 0, deleted: 0, inserted: start_content.into() },
            });
            steps.extend((1..authors).map(|author| Step::Receive { author, patch: 0 }));
        }
        let mut first_patches = vec![steps.len().min(1)];
        let mut seen = vec![vec![false; txns.len()]; authors];
        for (number, Transaction { agent: author, parents, patches }) in txns.iter().enumerate() {
            let is_sound = *author < authors && parents.iter().all(|&parent| parent < number);
            ensure!(is_sound, "transaction {number} has an unknown agent or parent");
            let (mut ancestors, mut unseen) = (parents.clone(), Vec::new());
            while let Some(ancestor) = ancestors.pop() {
                if !std::mem::replace(&mut seen[*author][ancestor], true) {
                    unseen.push(ancestor);
                    ancestors.extend(&txns[ancestor].parents);
                }
            }
            unseen.sort_unstable();
            let received = unseen.iter().flat_map(|&unseen| first_patches[unseen]..first_patches[unseen + 1]);
            steps.extend(received.map(|patch| Step::Receive { author: *author, patch }));
            steps.extend(patches.iter().map(|Patch(position, deleted, inserted, _)| Step::Write {
                author: *author,
                patch: Splice { position: *position, deleted: *deleted, inserted: inserted.into() },
            }));
            first_patches.push(first_patches[number] + patches.len());
            seen[*author][number] = true;
        }
        Ok(Trace { authors, steps, end_text: end_content })
    }

    /// Every patch, in the order written.
    pub fn patches(&self) -> impl Iterator<Item = &Splice> {
        self.steps.iter().filter_map(|step| match step {
            Step::Write { patch, .. } => Some(patch),
            Step::Receive { .. } => None,
        })
    }
}
