//! Documents as a folder of plain files: `import` and `export`, and `edit` and `mirror`, which repeat them.
//!
//! The folder remembers each file's [base], the text that it had when it was last exported or imported. `import`
//! [merges](merge) what has changed since then into the document, so it never undoes a colleague's work. Both commands
//! stay inside the folder, carry on past a file that fails, and say so at the end.

mod attached;
mod base;
mod bases;
pub mod crew;
pub mod decoding;
mod diff;
mod edit;
mod export;
mod folders;
mod import;
mod layout;
mod lines;
mod merge;
mod mirror;
mod names;
mod origins;
pub mod probe;
mod replaced;
mod rotation;
mod saved;
mod savers;
mod stamp;
mod versions;
mod writes;

pub use attached::{Attached, Kind, Manner, ORIGINALS, Sorter, mark_as_attachment};
pub use bases::{Bases, Idle};
pub use edit::edit;
pub use export::{Exporter, Purpose};
pub use import::{Destination, Importer, Options, Source};
pub use mirror::Watch;
pub use names::{ODDMENTS, Paths};
pub use replaced::Report;
pub use saved::Save;

use crate::cli::words::harmless;
use crate::client::{Client, document_path};
use crate::http::doc_versions::{DocVersion, DocVersions};
use crate::http::documents::{Compare, Compared};
use crate::http::protections::ProtectedFolder;
use anyhow::Result;
use base::Base;
use driftline_protocol::common;
use std::io::Write;

/// Enough for the peer to commit them in groups.
pub const FILES_AT_ONCE: usize = 16;

/// What became of one file.
pub enum Outcome {
    Unchanged,
    Changed,
    /// Changed, and its user should look at the result.
    Warning(String),
}

/// By name.
pub async fn all_documents(peer: &Client) -> Result<Vec<DocVersion>> {
    peer.get("/v1/doc-versions").await.map(|it: DocVersions| it.documents)
}

/// Nobody who may not change one is to make its files move, by a folder whose name differs only in case.
async fn protected_folders(peer: &Client) -> Result<Vec<String>> {
    Ok(peer.get::<Vec<ProtectedFolder>>("/v1/protections").await?.into_iter().map(|it| it.folder).collect())
}

/// The document's text, and what it misses of the one that `base` came from.
async fn compare(peer: &Client, name: &str, base: Option<&Base>) -> Result<Compared> {
    let earlier = base.map(|base| base.edition.clone());
    peer.post(&format!("{}/compare", document_path(name)), &Compare { earlier, runs: true }).await
}

/// Whether it lacks edits of the base that it was compared with, though this peer has caught up.
fn has_lost_edits(held: &Compared) -> bool {
    (held.discarded || !held.lacks.is_empty()) && held.confirmed && held.fresh
}

fn warn_of_lost_edits(name: &str, kept: &std::path::Path) {
    warn(&format!("{name} lacks saved edits that its file had, so that file is kept as {}", kept.display()));
}

/// Prints a line on standard error. A closed terminal or a full disk there must not end the work.
pub fn tell(line: &str) {
    match probe::attached() {
        Some(probe) => probe.hear(line),
        None => drop(std::io::stderr().write_all((harmless(line) + "\n").as_bytes())),
    }
}

fn note(note: &str) {
    tell(&format!("note: {note}"));
}

pub fn warn(warning: &str) {
    tell(&format!("warning: {warning}"));
}
