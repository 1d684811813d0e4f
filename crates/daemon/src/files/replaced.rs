//! Reports of lines that a save has replaced, where `mirror` could not see whether its editor had them. They lie among
//! the folder's bases, and `mirror --put-back` adds one's lines to its document again.

use super::base::digest;
use super::lines::Lines;
use super::{Bases, compare};
use crate::client::{Client, document_path};
use crate::http::documents::Saved;
use anyhow::{Context, Result};
use cap_std::fs::Dir;
use driftline_node::hex;
use driftline_node::ids::Patch;
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::io;
use std::path::{Path, PathBuf};

/// Of one file. The lines of older ones are still in its history.
const MAX_REPORTS: usize = 100;

#[derive(Clone, Serialize, Deserialize)]
pub struct Report {
    pub id: String,
    pub file: PathBuf,
    pub identity: String,
    pub replaced: Replaced,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Replaced {
    pub lines: Vec<String>,
    /// The first line that the save has in their place.
    pub by: Option<String>,
}

impl Report {
    /// Durably, since the edit comes next. If that is tried again, so is this, with the same id.
    pub(super) fn file(bases: &Bases, file: &Path, identity: &str, replaced: Replaced) -> io::Result<Report> {
        let id = hex(&digest(json!([identity, replaced]).to_string())[..4]);
        let report = Report { id, file: file.into(), identity: identity.into(), replaced };
        report.store(bases, Some(&report)).map(|()| report)
    }

    /// Takes this one from those of its file, and adds the `new`.
    fn store(&self, bases: &Bases, new: Option<&Report>) -> io::Result<()> {
        let mut all = bases.reports_of(&self.file);
        all.retain(|it| it.id != self.id);
        all.extend(new.cloned());
        bases.set_reports(&self.file, &all[all.len().saturating_sub(MAX_REPORTS)..])
    }

    pub fn all_in(folder: &Path) -> Result<Vec<Report>> {
        let read = || Bases::open_to_read(&Dir::open_ambient_dir(folder, cap_std::ambient_authority())?)?.reports();
        read().with_context(|| format!("cannot read the bases of {}", folder.display()))
    }

    /// Inserts its lines above the one that replaced them, or at the end if that is gone. It deletes nothing.
    pub async fn put_back(&self, folder: &Path, peer: &Client) -> Result<()> {
        let bases = Bases::open(&Dir::open_ambient_dir(folder, cap_std::ambient_authority())?)?;
        let held = compare(peer, &self.identity, None).await?;
        let [text] = Lines::of([&held.text]);
        let at = text.all.iter().position(|it| Some(it.words) == self.replaced.by.as_deref()).unwrap_or(text.count());
        let (end, lines) = (text.usual_end().unwrap_or("\n"), &self.replaced.lines);
        // As after an earlier try that was never answered.
        let is_back = text.all[at.saturating_sub(lines.len())..at].iter().map(|it| it.words).eq(lines);
        if !is_back {
            let lead = if at == text.count() && text.is_open() { end } else { "" };
            let patch = Patch(text.position(at), 0, [lead, &lines.join(end), end].concat());
            let id = format!("put-back-{}", hex(&driftline_node::random::<12>()));
            let edit = json!({"id": id, "base": held.version, "patches": [patch]});
            peer.post::<Saved>(&format!("{}/edits", document_path(&self.identity)), &edit).await?;
        }
        Ok(self.store(&bases, None)?)
    }
}
