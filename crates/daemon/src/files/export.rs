//! `export`. A file is replaced whole or not at all, and never over changes that have not been imported,
//! over saved edits that this peer lacks, or with what is left of a damaged document.

use super::base::Base;
use super::bases::{Bases, Replaced};
use super::names::document_of;
use super::unseen::after_update;
use super::{Outcome, compare};
use crate::client::Client;
use crate::http::documents::Compared;
use crate::http::fleet::Fleet;
use crate::http::status::Status;
use anyhow::{Context, Result, bail, ensure};
use cap_std::fs::Dir;
use driftline_node::problem::Problem;
use std::path::Path;

/// Writes documents to the files of one folder, whose bases it has to itself.
pub struct Exporter<'a> {
    pub peer: &'a Client,
    pub path: &'a Path,
    pub root: Dir,
    pub bases: Bases,
    pub fleet: String,
    pub key: String,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Update,
    Replace,
    /// The user has not asked for this update, and may have the file open.
    Mirror,
}

impl Exporter<'_> {
    pub async fn open<'a>(peer: &'a Client, path: &'a Path) -> Result<Exporter<'a>> {
        let Fleet { id: fleet, .. } = peer.get("/v1/fleet").await?;
        let Status { key, .. } = peer.get("/v1/status?members=false").await?;
        let open = || {
            std::fs::create_dir_all(path)?;
            let root = Dir::open_ambient_dir(path, cap_std::ambient_authority())?;
            Bases::open(&root).map(|bases| (root, bases))
        };
        let (root, bases) = open().with_context(|| format!("cannot write in {}", path.display()))?;
        Ok(Exporter { peer, path, root, bases, fleet, key, purpose: Purpose::Update })
    }

    pub async fn export(&self, name: &str, identity: &str, file: &Path) -> Result<Outcome> {
        let Exporter { peer, root, bases, .. } = self;
        // Without a base, less is overwritten.
        let old = bases.get(file).ok().flatten();
        let mut held = compare(peer, identity, old.as_ref()).await?;
        if let Some(old) = old.as_ref().filter(|old| old.fleet == self.fleet && old.document(name) != identity) {
            // The name has passed to another document. It is the file's own that must have all of its text.
            let Compared { lacks, discarded, older_text, .. } = compare(peer, &old.document(name), Some(old))
                .await
                .or_else(|error| if self.purpose == Purpose::Replace { Ok(held.clone()) } else { Err(error) })
                .context("its file is of another document, which cannot be read here; move that file away")?;
            held = Compared { lacks, discarded, older_text, ..held };
        }
        // Another fleet's checkpoints say nothing of this one's.
        held.older_text.take_if(|_| old.as_ref().is_some_and(|old| old.fleet != self.fleet));
        let is_damaged =
            !held.fresh && peer.get::<Status>("/v1/status?members=false").await?.damaged.iter().any(|it| it == name);
        let would_overwrite = || root.read(file).is_ok_and(|old| old != held.text.as_bytes());
        ensure!(
            !is_damaged || self.purpose == Purpose::Replace || !would_overwrite(),
            "it is damaged here, so its file is left as it was"
        );
        let vacated = old.is_none().then(|| bases.vacated(file)).flatten();
        let unseen = old
            .as_ref()
            .or(vacated.as_ref())
            .filter(|_| self.purpose == Purpose::Mirror)
            .map(|old| after_update(old, &held.text));
        let (fleet, peer, unseen) = (self.fleet.clone(), self.key.clone(), unseen.unwrap_or_default());
        let new = Base { fleet, peer, unseen, ..Base::of(&held) };
        let outcome = self.write(file, old.as_ref(), &new, &held)?;
        let is_kept = matches!(outcome, Outcome::Unchanged) && !held.discarded && bases.is_as_private_as(file);
        if !(is_kept && old.is_some_and(|old| old.is_like(&new))) {
            bases.accept(file, &new)?;
        }
        let warning = || Outcome::Warning(format!("{name} is damaged here, so its file may lack text"));
        Ok(if is_damaged { warning() } else { outcome })
    }

    /// Only if the document in the trash has all that the file has.
    pub async fn remove_if_trashed(&self, file: &Path) -> Result<()> {
        let base = self.bases.get(file).ok().flatten().filter(|base| base.fleet == self.fleet);
        let Some((base, name)) = base.zip(document_of(&self.bases.spelling(file))) else { return Ok(()) };
        let is_trashed = match compare(self.peer, &base.document(&name), Some(&base)).await {
            Err(error) if error.is::<Problem>() => false,
            held => held.map(|held| held.name.is_none() && held.lacks.is_empty() && !held.discarded)?,
        };
        if is_trashed && self.root.read(file).is_ok_and(|bytes| self.bases.is_in_step(file, &bytes)) {
            self.bases.vacate(file, &base)?;
            self.root.remove_file(file).and_then(|()| self.bases.forget(file))?;
        }
        Ok(())
    }

    fn write(&self, file: &Path, old: Option<&Base>, new: &Base, held: &Compared) -> Result<Outcome> {
        let Exporter { root, bases, .. } = self;
        let (on_disk, path) = (root.read(file).ok(), self.path.join(file));
        if on_disk.as_deref() == Some(held.text.as_bytes()) {
            return Ok(Outcome::Unchanged);
        }
        if self.purpose != Purpose::Replace && root.exists(file) {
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
            // It is a save from a stale buffer like any other.
            Replaced::AndKept(kept) if self.purpose == Purpose::Mirror => {
                Ok(root.rename(kept, root, file).map(|()| Outcome::Changed)?)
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
