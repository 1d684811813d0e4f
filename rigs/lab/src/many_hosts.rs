//! The commands that spread a run of real processes over many hosts.

use crate::commands::publish;
use anyhow::Result;
use clap::Args;
use driftline_lab::real;
use driftline_lab::scenario::Scenario;
use std::path::PathBuf;

#[derive(Args)]
pub struct Host {
    file: PathBuf,
    #[command(flatten)]
    share: real::Share,
}

#[derive(Args)]
pub struct Merge {
    file: PathBuf,
    /// The record of each host.
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// A host, by its number, that was destroyed with its disk. Its record stops early, so its peers' observation files
    /// must lie beside it.
    #[arg(long, value_name = "HOST")]
    destroyed: Vec<usize>,
    /// Where to write the report, as JSON.
    #[arg(long)]
    report: Option<PathBuf>,
    #[command(flatten)]
    views: real::Views,
}

impl Host {
    pub fn execute(self) -> Result<bool> {
        real::host(&Scenario::read(&self.file)?, &self.share).map(|()| true)
    }
}

impl Merge {
    pub fn execute(self) -> Result<bool> {
        let report = real::merge(&Scenario::read(&self.file)?, &self.records, &self.destroyed, &self.views)?;
        publish(&report, &self.file, self.report)
    }
}
