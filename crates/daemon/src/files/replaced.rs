//! Reports of lines that a save has replaced, where `mirror` could not see whether its editor had them. Each is a side of
//! a conflict too. They lie among the folder's bases, and `mirror --put-back` adds one's lines to its document again.

use super::base::digest;
use super::lines::Lines;
use super::{Bases, compare};
use crate::client::{Client, document_path};
use crate::http::documents::Saved;
use anyhow::{Context, Result};
use cap_std::fs::Dir;
use driftline_node::hex;
use driftline_node::ids::{Ids, Patch};
use driftline_text::Id;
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
    /// The last character of the line above them, which the save has kept. Reports of 0.10.0 lack it.
    pub below: Option<Id>,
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

    /// Inserts its lines where they stood, or at the end if that place is gone. It deletes nothing.
    pub async fn put_back(&self, folder: &Path, peer: &Client) -> Result<()> {
        let bases = Bases::open(&Dir::open_ambient_dir(folder, cap_std::ambient_authority())?)?;
        let held = compare(peer, &self.identity, None).await?;
        let [text] = Lines::of([&held.text]);
        let (end, lines) = (text.usual_end().unwrap_or("\n"), &self.replaced.lines);
        let above = self.replaced.below.and_then(|id| position_of(id, &held.runs));
        let below = above.and_then(|above| (0..=text.count()).find(|&line| text.position(line) > above));
        // A line that stands several times, as in a form, marks no place.
        let mut by = (0..text.count()).filter(|&line| Some(text.all[line].words) == self.replaced.by.as_deref());
        let by = by.next().filter(|&first| first == 0 && self.replaced.below.is_none() || by.next().is_none());
        let at = below.or(by).unwrap_or(text.count());
        // As after an earlier try that was never answered.
        let first = below.unwrap_or(at.saturating_sub(lines.len()));
        let is_back = text.all[first..].iter().take(lines.len()).map(|it| it.words).eq(lines);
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

fn position_of(id: Id, runs: &[Ids]) -> Option<usize> {
    runs.iter().flat_map(|Ids(run)| (0..run.len).map(|offset| run.start.plus(offset))).position(|it| it == id)
}
