//! `export`. A file is replaced whole or not at all, and never over changes that have not been imported,
//! over saved edits that this peer lacks, or with what is left of a damaged document.

use super::base::Base;
use super::bases::{Bases, Replaced};
use super::names::Paths;
use super::{Outcome, compare, finish_all};
use crate::cli::documents::note_unless;
use crate::client::Client;
use crate::http::documents::{Compared, Listed};
use crate::http::fleet::Fleet;
use crate::http::status::Status;
use anyhow::{Context, Result, bail, ensure};
use cap_std::fs::Dir;
use clap::Args;
use std::path::{Path, PathBuf};

#[derive(Args)]
pub struct Export {
    path: PathBuf,
    /// Also overwrite files that have changes which were not imported or edits which this peer lacks, or whose documents
    /// are damaged
    #[arg(long)]
    // Off, since such a file may be the only copy of its text. Use it once you have kept what you need of those that
    // were refused. There is no gain to measure. See journal/bugs/export-from-an-old-disk.md.
    replace: bool,
}

impl Export {
    pub async fn run(&self, peer: &Client) -> Result<()> {
        let (fleet, all): (Fleet, Vec<Listed>) = (peer.get("/v1/fleet").await?, peer.get("/v1/docs").await?);
        let Status { key, confirmed, .. } = peer.get("/v1/status?members=false").await?;
        note_unless(confirmed);
        let open = || {
            std::fs::create_dir_all(&self.path)?;
            let root = Dir::open_ambient_dir(&self.path, cap_std::ambient_authority())?;
            Bases::open(&root).map(|bases| (root, bases))
        };
        let (root, bases) = open().with_context(|| format!("cannot write in {}", self.path.display()))?;
        let mut paths = Paths::new(&root);
        let files: Vec<_> = all.iter().map(|Listed { name, .. }| (name, paths.of(name))).collect();
        let exports = files.into_iter().map(async |(name, file)| {
            let export = async {
                let file = file?;
                // Without a base, less is overwritten.
                let old = bases.get(&file).ok().flatten();
                let mut held = compare(peer, name, old.as_ref()).await?;
                // Another fleet's checkpoints say nothing of this one's.
                held.older_text.take_if(|_| old.as_ref().is_some_and(|old| old.fleet != fleet.id));
                let is_damaged =
                    !held.fresh && peer.get::<Status>("/v1/status?members=false").await?.damaged.contains(name);
                let would_overwrite = || root.read(&file).is_ok_and(|old| old != held.text.as_bytes());
                ensure!(
                    !is_damaged || self.replace || !would_overwrite(),
                    "it is damaged here, so its file is left as it was"
                );
                let new = Base { fleet: fleet.id.clone(), peer: key.clone(), ..Base::of(&held) };
                let outcome = self.write(&root, &bases, &file, old.as_ref(), &new, &held)?;
                let is_kept = matches!(outcome, Outcome::Unchanged) && !held.discarded && bases.is_as_private_as(&file);
                if !(is_kept && old.is_some_and(|old| old.is_like(&new))) {
                    bases.accept(&file, &new)?;
                }
                let warning = || Outcome::Warning(format!("{name} is damaged here, so its file may lack text"));
                anyhow::Ok(if is_damaged { warning() } else { outcome })
            };
            export.await.with_context(|| format!("cannot export {name}"))
        });
        finish_all("Exporting", "Exported", exports).await
    }

    fn write(
        &self,
        root: &Dir,
        bases: &Bases,
        file: &Path,
        old: Option<&Base>,
        new: &Base,
        held: &Compared,
    ) -> Result<Outcome> {
        let (on_disk, path) = (root.read(file).ok(), self.path.join(file));
        if on_disk.as_deref() == Some(held.text.as_bytes()) {
            return Ok(Outcome::Unchanged);
        }
        if !self.replace && root.exists(file) {
            let only_grows = on_disk.as_deref().is_some_and(|text| held.text.as_bytes().starts_with(text));
            let is_untouched = on_disk.as_deref().is_some_and(|text| match old {
                Some(old) => old.is_of(text),
                // It may be somebody's own file that only has the document's name.
                None => only_grows || held.confirmed && bases.was_exported(file, text),
            });
            ensure!(
                is_untouched,
                "{} has changes that were not imported; import it first, or overwrite it with --replace",
                path.display()
            );
            ensure!(
                only_grows || held.lacks.is_empty() && !held.discarded,
                "{} has saved edits that this peer lacks, and may be their only copy, so it is left as it was; \
                 let the peer catch up, export to another folder, or overwrite it with --replace",
                path.display()
            );
            ensure!(
                old.zip(held.older_text.as_deref()).is_none_or(|(old, older)| has_all_of(&old.text, older)),
                "{} is from a checkpoint that this peer lacks, and it may still have text that was deleted by then, so the \
                 file is left as it was; let the peer catch up, export to another folder, or overwrite it with --replace",
                path.display()
            );
        }
        match bases.replace_file(file, on_disk.as_deref(), new)? {
            Replaced::Yes => Ok(Outcome::Changed),
            Replaced::No => {
                bail!("{} has just been changed; import it first, or overwrite it with --replace", path.display())
            }
            Replaced::AndKept(kept) => Ok(Outcome::Warning(format!(
                "{} was changed just as it was replaced; that change is not imported, and is in {}",
                path.display(),
                self.path.join(kept).display()
            ))),
        }
    }
}

/// Whether deletes alone can turn `text` into `part`.
fn has_all_of(text: &str, part: &str) -> bool {
    let mut rest = text.chars();
    part.chars().all(|wanted| rest.any(|c| c == wanted))
}
