//! Bringing one file in. It replaces only the attachment that it was made from.

use super::{Attached, Attachment, Manner};
use crate::attachments::{IfTaken, require_size, upload_shrunk};
use crate::files::Outcome;
use crate::files::import::WAIT_OR_REPLACE_ONE;
use crate::platform::has_writer;
use anyhow::{Context, Result, ensure};
use driftline_node::problem::{Code, Problem};
use std::path::Path;

impl Attached<'_> {
    /// `name` is what its path stands for. Its record knows better, unless the user `has_named_a_folder` with `--into` for
    /// a file that no export has written: a camera's card has the same names each day.
    pub async fn import(&self, file: &Path, name: &str, has_named_a_folder: bool) -> Result<Outcome> {
        ensure!(has_writer(self.root, file) != Some(true), "a program is still writing to it");
        require_size(self.root.metadata(file)?.len())?;
        let hash = self.hash_of(file).await?.context("it is gone")?;
        let record =
            self.records.get(file).filter(|it| !has_named_a_folder || it.name == name || it.is_from_an_export());
        let exported = record.as_ref().filter(|it| it.is_from_an_export());
        let changed = exported.filter(|it| !it.hashes.contains(&hash));
        let renamed =
            if self.manner == Manner::Replace { exported } else { changed }.and_then(|it| self.new_name_of(it));
        // Once the trash is emptied, a rename cannot be told from a copy and a replacement. So nothing is overwritten.
        let is_taken = exported.is_some_and(|it| self.listed.contains_key(&it.name));
        if let Some(now) = renamed.filter(|_| is_taken && changed.is_none()) {
            return Ok(Outcome::Warning(format!(
                "{} is listed as {now}, so what has its old name stays; to overwrite that, import a copy with --replace",
                file.display()
            )));
        }
        let renamed = renamed.filter(|_| !is_taken);
        let name = renamed.or(record.as_ref().map(|it| &it.name)).map_or(name, |it| it);
        let bases = record.as_ref().map_or(&[][..], |it| &it.hashes);
        let there = self.listed.get(name);
        let (same, mut original) = (there.filter(|it| it.hash == hash), self.originals.of(&hash));
        if let Some(same) = same
            && let Some(path) = original
        {
            let lacked = same.original.as_ref().filter(|it| !it.here).map(|it| &it.hash);
            if lacked.is_none() || self.hash_of(path).await?.as_ref() != lacked {
                original = None;
            }
        }
        let send = async |if_taken| {
            let open = |file| self.root.open(file).map(|it| it.into_std());
            upload_shrunk(self.peer, name, open(file)?, original.map(open).transpose()?, if_taken).await
        };
        if let Some(same) = same {
            let lacks_bytes = !same.here || original.is_some();
            if lacks_bytes {
                // So a backup or a stick gives the peer bytes that it only knows of. No entry changes.
                send(IfTaken::Refuse).await?;
            }
            self.records.set(file, name, &[&hash])?;
            return Ok(if lacks_bytes { Outcome::Changed } else { Outcome::Unchanged });
        }
        let mut replaces = there.map(|it| &it.hash).filter(|it| bases.contains(it)).or(bases.first());
        if self.manner == Manner::Replace {
            replaces = there.map(|it| &it.hash);
        } else if bases.contains(&hash) {
            ensure!(self.known.contains(&hash), "this peer does not have {name}; {WAIT_OR_REPLACE_ONE}");
            return Ok(Outcome::Unchanged);
        } else if let Some(there) = there {
            self.require_whole(file, there).await?;
        }
        let stored = match send(replaces.map_or(IfTaken::Refuse, |it| IfTaken::Replace(it))).await {
            Err(error) if Problem::code_of(&error) == Some(Code::NameTaken) => {
                ensure!(
                    record.is_some() || self.manner == Manner::Mirror,
                    "the fleet has another {name}, and the file was not exported from it; to keep both, rename the file \
                     or import it with --into FOLDER, and to put the other in the trash, use --replace"
                );
                send(IfTaken::GoBeside).await?
            }
            stored => stored?,
        };
        let Attachment { path, hash, .. } = stored;
        // Under its old name, so that the next export gives it the colleague's bytes.
        self.records.write(file, name, &[&hash], record.as_ref().is_some_and(|it| it.is_from_an_export()))?;
        let was_deleted = self.manner == Manner::Mirror && self.trashed.contains(&(path.clone(), hash));
        Ok(match path == name {
            true if there.is_none() && (changed.is_some() || was_deleted) => Outcome::Warning(format!(
                "{name} had been renamed or deleted, and is an attachment again; if it should not be, use `driftline rm`"
            )),
            true => Outcome::Changed,
            false => Outcome::Warning(format!("somebody else has changed {name} too, so yours is kept as {path}")),
        })
    }

    /// Whether `file` is as it was last exported or imported.
    pub(super) async fn is_untouched(&self, file: &Path) -> bool {
        let Some(record) = self.records.get(file) else { return false };
        self.hash_of(file).await.ok().flatten().is_some_and(|hash| record.hashes.contains(&hash))
    }
}
