//! `export`. A file is replaced whole or not at all, and never over changes that have not been imported,
//! or with what is left of a damaged document.

use super::bases::{Base, Bases};
use super::names::Paths;
use super::{Outcome, finish_all};
use crate::client::{Client, document_path};
use crate::http::documents::{Document, Listed};
use crate::http::fleet::Fleet;
use crate::http::status::Status;
use anyhow::{Context, Result, ensure};
use cap_std::fs::Dir;
use clap::Args;
use std::path::{Path, PathBuf};

#[derive(Args)]
pub struct Export {
    path: PathBuf,
    /// Also overwrite files whose changes have not been imported, or whose documents are damaged
    #[arg(long)]
    replace: bool,
}

impl Export {
    pub async fn run(&self, peer: &Client) -> Result<()> {
        let (fleet, all): (Fleet, Vec<Listed>) = (peer.get("/v1/fleet").await?, peer.get("/v1/docs").await?);
        let Status { key, .. } = peer.get("/v1/status?members=false").await?;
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
                let (file, Document { text, fresh, .. }) = (file?, peer.get(&document_path(name)).await?);
                if !fresh && !self.replace && root.read(&file).is_ok_and(|old| old != text.as_bytes()) {
                    let Status { damaged, .. } = peer.get("/v1/status?members=false").await?;
                    ensure!(!damaged.contains(name), "it is damaged here, so its file is left as it was");
                }
                self.write(&root, &bases, &file, Base { fleet: fleet.id.clone(), peer: key.clone(), text, edit: None })
            };
            export.await.with_context(|| format!("cannot export {name}"))
        });
        finish_all("Exporting", "Exported", exports).await
    }

    fn write(&self, root: &Dir, bases: &Bases, file: &Path, new: Base) -> Result<Outcome> {
        let (on_disk, old) = (root.read(file).ok(), bases.get(file));
        let file_has = |base: &Base| on_disk.as_deref() == Some(base.text.as_bytes());
        if !file_has(&new) {
            // With no base, it may be somebody's own file that only has the document's name.
            let loses_nothing = |text: &[u8]| new.text.as_bytes().starts_with(text) || bases.was_exported(file, text);
            let is_untouched = old.as_ref().map_or_else(|| on_disk.as_deref().is_some_and(loses_nothing), file_has);
            ensure!(
                self.replace || is_untouched || !root.exists(file),
                "{} has changes that were not imported; import it first, or overwrite it with --replace",
                self.path.join(file).display()
            );
            bases.replace_file(root, file, &new.text)?;
        }
        let outcome = if file_has(&new) { Outcome::Unchanged } else { Outcome::Changed };
        if bases.get(file).is_none_or(|old| (&old.fleet, &old.peer, &old.text) != (&new.fleet, &new.peer, &new.text)) {
            bases.propose(file, &new)?;
            bases.accept(file)?;
        }
        Ok(outcome)
    }
}
