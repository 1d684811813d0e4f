//! Whether a file is still that of its base's document. A base is found by its path, where a new file may stand by now.

use super::{Importer, Walk};
use crate::client::document_path;
use crate::files::attached::{goes_by_its_bytes, is_binary};
use crate::files::base::Base;
use crate::files::bases::{Bases, has_a_kept_name, is_kept};
use crate::files::names::{composed, document_of};
use crate::files::warn;
use crate::http::documents::Compared;
use anyhow::{Result, bail};
use driftline_protocol::naming::pinned;
use serde::de::IgnoredAny;
use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

impl Importer<'_> {
    /// Takes its base from a file that says `text`, if that leads to a document of another name, which is not the file's
    /// own. Returns whether it has.
    pub(super) fn part_from_a_stale_base(&self, base: &Base, held: &Compared, text: &str) -> Result<bool> {
        let (name, file) = (composed(self.name), self.file.display());
        let Some(now) = held.name.as_deref().filter(|now| composed(now) != name) else { return Ok(false) };
        if is_kept(self.file, base) {
            return Ok(false);
        }
        // As on an instrument's card, which has a file of the same name each day.
        let is_only_imported = !self.bases.is_some_and(|bases| bases.is_from_an_export(self.file));
        let is_bound_elsewhere = self.options.into.is_some() && is_only_imported;
        let cause = if let Some(own) = self.file_in_the_place_of(held) {
            format!("the file of {now} is {}", own.display())
        } else if is_bound_elsewhere {
            format!("it went to {now} before, and --into says otherwise")
        } else if are_unrelated(&base.text, text) {
            format!("it has nothing of {now}, whose file had that path")
        } else if is_only_imported && !base.is_mirrored && !has_most_of(&base.text, text) {
            format!("it has little of {now}, where it went before")
        } else if let Some(other) = self.other_files_of(held).next() {
            bail!("{} is a file of {now} too; remove one of them, or export again", other.display())
        } else {
            return Ok(false);
        };
        self.require_writable()?;
        warn(&format!("{file} is taken for a new file, since {cause}"));
        self.with_bases(|bases| bases.detach(self.file)).map(|()| true)
    }

    /// A download begins as an empty file. If it has since turned out to be no text, and its document is still empty, that
    /// goes to the trash and the file loses its base. Returns whether it has.
    pub(super) async fn give_way_to_an_attachment(&self, held: &Compared) -> Result<bool> {
        let is_no_text =
            |bases: &Bases| goes_by_its_bytes(self.file) && is_binary(&bases.root, self.file, self.options.decoding);
        let is_its_own = held.name.as_deref().is_none_or(|it| it == self.name && held.text.is_empty());
        if self.options.is_edit || !is_its_own || has_a_kept_name(self.file) || !self.bases.is_some_and(is_no_text) {
            return Ok(false);
        }
        self.require_writable()?;
        if held.name.is_some() {
            self.destination.peer.delete::<IgnoredAny>(&document_path(&held.identity)).await?;
        }
        self.with_bases(|bases| bases.detach(self.file)).map(|()| true)
    }

    /// The base of a file that has been in UTF-8, and that these `bytes` are a copy of, as a log's archive is. They begin
    /// to differ from ASCII with the same line.
    pub(super) fn model_in_utf8(&self, bytes: &[u8]) -> Option<Base> {
        let (bases, decoding) = (self.bases?, self.options.decoding);
        let line = decoding.first_line_in_utf8(bytes)?;
        let all = bases.files_in_utf8.get_or_init(|| {
            let files = Walk::of(&bases.root, Path::new(""), Some(bases)).unwrap_or_default().files;
            let with_its_line = |file: PathBuf| {
                let base = bases.get(&file).ok()?.filter(|it| it.is_utf8)?;
                Some((decoding.first_line_in_utf8(base.text.as_bytes())?.to_owned(), file))
            };
            files.into_iter().filter_map(with_its_line).collect()
        });
        bases.get(all.get(line)?).ok()?
    }

    /// The document that a salvaged file is from, if that has been renamed or deleted since.
    pub(super) async fn refiled_since_the_salvage(&self) -> Result<Option<Compared>> {
        let Some(bases) = self.bases.filter(|it| it.is_salvage() && self.options.into.is_none()) else {
            return Ok(None);
        };
        let recorded = bases.salvaged_from(self.file);
        if recorded.is_none() && self.find(self.name).await?.is_some() {
            return Ok(None);
        }
        let own = self.find(&recorded.unwrap_or_else(|| pinned(self.name).into())).await?;
        Ok(own.filter(|own| own.name.as_deref() != Some(self.name)))
    }

    /// Another file of this document, whose path stands for its present name.
    pub(super) fn file_in_the_place_of(&self, held: &Compared) -> Option<&PathBuf> {
        let name = composed(held.name.as_deref()?);
        self.other_files_of(held).find(|file| document_of(file).is_some_and(|it| composed(&it) == name))
    }

    pub(super) fn other_files_of(&self, held: &Compared) -> impl Iterator<Item = &PathBuf> + use<'_> {
        let all = self.bases.map(|bases| {
            bases.files_by_identity.get_or_init(|| {
                let mut all = HashMap::<_, Vec<_>>::new();
                for file in Walk::of(&bases.root, Path::new(""), Some(bases)).unwrap_or_default().files {
                    let base = bases.get(&file).ok().flatten().filter(|it| it.fleet == self.destination.fleet.id);
                    if let Some((base, name)) = base.filter(|base| !is_kept(&file, base)).zip(document_of(&file)) {
                        all.entry(base.document(&name)).or_default().push(file);
                    }
                }
                all
            })
        });
        let own = self.file;
        all.and_then(|all| all.get(&held.identity)).into_iter().flatten().filter(move |file| *file != own)
    }
}

/// Whether `new` has more than half the lines of `old`.
pub(super) fn has_most_of(old: &str, new: &str) -> bool {
    let [old, new] = [old, new].map(|text| HashSet::<_>::from_iter(text.split_terminator(['\r', '\n'])));
    2 * old.intersection(&new).count() > old.len()
}

/// Whether both have words, and none in common.
fn are_unrelated(old: &str, new: &str) -> bool {
    let [old, new] = [old, new].map(|text| {
        HashSet::<_>::from_iter(text.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty()))
    });
    !old.is_empty() && !new.is_empty() && old.is_disjoint(&new)
}
