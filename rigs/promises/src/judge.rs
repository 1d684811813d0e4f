//! Hands a record to the judge in `rigs/judge`. The program carries that inside, so it can be copied anywhere.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;
use std::{fmt, fs};

/// Each file's path below `rigs`, and its text.
const FILES: &[(&str, &str)] = &include!(concat!(env!("OUT_DIR"), "/judge.rs"));

#[derive(Serialize, Deserialize)]
pub struct Verdict {
    pub saved: usize,
    pub faults: BTreeMap<String, usize>,
    /// How often each promise was there to be checked.
    pub checked: BTreeMap<String, usize>,
    pub breaches: Vec<Breach>,
}

#[derive(Serialize, Deserialize)]
pub struct Breach {
    promise: String,
    tag: String,
    evidence: Vec<String>,
}

pub fn judge(record: &Path) -> Result<Verdict> {
    let rigs = tempfile::tempdir()?;
    fs::create_dir_all(rigs.path().join("judge/rules"))?;
    FILES.iter().try_for_each(|(path, text)| fs::write(rigs.path().join(path), text))?;
    let mut python = Command::new("python3");
    python.args(["-B", "-m", "judge"]).arg(record.canonicalize()?).current_dir(&rigs);
    let output = python.output().context("running python3")?;
    serde_json::from_slice(&output.stdout).with_context(|| String::from_utf8_lossy(&output.stderr).into_owned())
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let faults: Vec<_> = self.faults.iter().map(|(name, count)| format!("{name}:{count}")).collect();
        write!(f, "{} saved | {} | ", self.saved, faults.join(" "))?;
        write!(f, "{}", if self.breaches.is_empty() { "ok" } else { "BROKEN" })?;
        self.breaches.iter().try_for_each(|it| write!(f, " [{}/{}] {:.240}", it.promise, it.tag, it.evidence[0]))
    }
}
