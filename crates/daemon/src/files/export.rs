//! `export`. A file is replaced whole or not at all, and never over changes that have not been imported,
//! over saved edits that this peer lacks, or with what is left of a damaged document.

use super::base::{Base, digest};
use super::bases::{Bases, Idle, Replaced};
use super::names::document_of;
use super::saved::end_of_whole_lines;
use super::versions::{Reads, Versions};
use super::writes::peek;
use super::{Outcome, compare, crew, has_lost_edits, warn_of_lost_edits};
use crate::client::Client;
use crate::http::doc_versions::DocVersion;
use crate::http::documents::Compared;
use crate::http::fleet::Fleet;
use crate::http::status::Status;
use crate::platform::has_writer;
use anyhow::{Context, Result, bail, ensure};
use cap_std::fs::Dir;
use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Writes documents to the files of one folder, whose bases it has to itself.
#[derive(Clone)]
pub struct Exporter<'a> {
    pub peer: &'a Client,
    pub path: &'a Path,
    pub root: Arc<Dir>,
    pub bases: Arc<Bases>,
    pub fleet: String,
    pub key: String,
    pub purpose: Purpose,
    /// A logger has paused in mid-line in each of these. That line is imported from the file that is kept.
    pub with_half_a_line: HashSet<PathBuf>,
    /// What a mirror has seen of each file.
    pub reads: HashMap<PathBuf, Reads>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Update,
    Replace,
    /// The user has not asked for this update, and may have the file open.
    Mirror,
    /// The first filling of a mirrored folder, of whose files no editor can have an older text.
    NewMirror,
}

impl Purpose {
    pub(super) fn is_mirror(self) -> bool {
        matches!(self, Purpose::Mirror | Purpose::NewMirror)
    }
}

impl Exporter<'_> {
    pub async fn open<'a>(peer: &'a Client, path: &'a Path) -> Result<Exporter<'a>> {
        let Fleet { id: fleet, .. } = peer.get("/v1/fleet").await?;
        let Status { key, .. } = peer.get("/v1/status?members=false").await?;
        let open = || {
            std::fs::create_dir_all(path)?;
            let root = Dir::open_ambient_dir(path, cap_std::ambient_authority())?;
            Bases::open(&root).map(|bases| (Arc::new(root), Arc::new(bases)))
        };
        let (root, bases) = open().with_context(|| format!("cannot write in {}", path.display()))?;
        Ok(Exporter {
            peer,
            path,
            root,
            bases,
            fleet,
            key,
            purpose: Purpose::Update,
            with_half_a_line: HashSet::new(),
            reads: HashMap::new(),
        })
    }

    /// Those of the `files` that an export would leave as they are, each with its document's identity.
    pub fn still_in_step<'a>(
        &self,
        files: &[PathBuf],
        documents: &HashMap<&str, &'a DocVersion>,
    ) -> HashMap<PathBuf, &'a str> {
        self.bases.recall_what_is_in_step();
        if self.purpose != Purpose::Update || self.bases.may_have_a_mirror() {
            return HashMap::new();
        }
        let found = crew::map(files, |file| {
            let document = documents.get(&*document_of(file)?)?;
            let is_in_step = self.bases.is_still_in_step(file, document, Idle::ImportAndExport);
            (is_in_step && self.bases.is_as_private_as(file)).then(|| (file.clone(), &*document.identity))
        });
        found.into_iter().flatten().collect()
    }

    pub async fn export(&self, name: &str, identity: &str, file: &Path) -> Result<Outcome> {
        let Exporter { peer, root, bases, .. } = self;
        // Without a base, less is overwritten.
        let mut old = self.base_of(file).ok().flatten();
        if old.take_if(|old| old.document(name) != identity && !root.exists(file)).is_some() {
            bases.detach(file)?;
        }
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
        let would_overwrite = || peek(root, file).is_ok_and(|old| old != held.text.as_bytes());
        ensure!(
            !is_damaged || self.purpose == Purpose::Replace || !would_overwrite(),
            "it is damaged here, so its file is left as it was"
        );
        let is_in_step = |bytes: Vec<u8>| bases.is_in_step(file, &bytes) && !held.text.as_bytes().starts_with(&bytes);
        if self.purpose.is_mirror() && has_lost_edits(&held) && peek(root, file).is_ok_and(is_in_step) {
            old.take_if(|old| !bases.may_be_written_to(file, old));
            let kept = match &mut old {
                Some(old) => bases.set_a_copy_aside(file, old, &mut held)?,
                None => bases.set_aside(file)?,
            };
            warn_of_lost_edits(name, &self.path.join(kept));
        }
        let was_mirrored = old.as_ref().is_some_and(|old| old.is_mirrored);
        let mut new = Base {
            fleet: self.fleet.clone(),
            peer: self.key.clone(),
            is_mirrored: self.purpose.is_mirror() || bases.may_have_a_mirror(),
            is_utf8: true,
            ..Base::of(&held)
        };
        // What a mirror has written behind an editor's back is remembered through one export more.
        let is_by_hand = old.is_some() && !was_mirrored && !new.is_mirrored;
        new.versions = self.versions_after(file, old.as_ref(), &new, name).filter(|_| !is_by_hand);
        // A file may spell the same text in its own way. A backup is to have the document's very bytes.
        if let Some(old) = old.as_ref().filter(|old| old.text == new.text)
            && (old.digest == new.digest || self.purpose.is_mirror() || has_writer(root, file) == Some(true))
            && peek(root, file).is_ok_and(|bytes| self.says_only(file, &bytes, old))
        {
            (new.digest, new.is_utf8, new.is_log) = (old.digest, old.is_utf8, old.is_log);
        }
        let outcome = self.write(file, old.as_ref(), &new, &held)?;
        let is_plain = !new.is_mirrored && new.versions.is_none();
        let stored = match outcome {
            Outcome::Unchanged => old.filter(|_| !held.discarded),
            // It has come with the file. Only a mirror leaves anything else that `accept` must clear away.
            _ => is_plain.then(|| bases.get(file).ok()?).flatten(),
        };
        if !(stored.is_some_and(|it| it.is_like(&new)) && bases.is_as_private_as(file)) {
            bases.accept(file, &new)?;
        }
        if !is_damaged && is_plain && new.digest == digest(&new.text) {
            bases.note_as_in_step(file, new.digest, &held.identity, held.version, Idle::ImportAndExport);
        }
        let warning = || Outcome::Warning(format!("{name} is damaged here, so its file may lack text"));
        Ok(if is_damaged { warning() } else { outcome })
    }

    /// A mirror first notes in it that it has the file.
    pub(super) fn base_of(&self, file: &Path) -> std::io::Result<Option<Base>> {
        let mut base = self.bases.get(file)?;
        if let Some(base) = base.as_mut().filter(|base| self.purpose.is_mirror() && !base.is_mirrored) {
            base.is_mirrored = true;
            if self.bases.proposed(file)?.is_none() {
                let _or_its_next_base_says_so = self.bases.accept(file, base);
            }
        }
        Ok(base)
    }

    /// What an editor may have loaded from this path, once it has the `new` base.
    fn versions_after(&self, file: &Path, old: Option<&Base>, new: &Base, name: &str) -> Option<Versions> {
        let earlier = match old {
            Some(old) if old.document(name) == new.document(name) => {
                let mut versions = old.all_versions()?;
                if let Some(&reads) = self.reads.get(file).filter(|_| old.text != new.text || !self.root.exists(file)) {
                    versions.note(reads);
                }
                return Some(versions.after_update((&old.text, &old.origins), (&new.text, &new.origins)));
            }
            Some(old) => old.all_versions(),
            None => match self.bases.vacated(file) {
                Some(last) => return Some(last.versions_before(new)),
                None => None,
            },
        };
        let earlier =
            earlier.or_else(|| (new.is_mirrored && self.purpose != Purpose::NewMirror).then(Versions::default))?;
        Some(earlier.followed_by_new(&new.text))
    }

    /// Whether `file`, which has these `bytes`, says no more than its `base`.
    fn says_only(&self, file: &Path, bytes: &[u8], base: &Base) -> bool {
        let end = end_of_whole_lines(bytes).filter(|_| self.with_half_a_line.contains(file));
        base.is_of(bytes) || end.is_some_and(|end| base.is_of(&bytes[..end]))
    }

    fn write(&self, file: &Path, old: Option<&Base>, new: &Base, held: &Compared) -> Result<Outcome> {
        let Exporter { root, bases, .. } = self;
        let (on_disk, path) = (peek(root, file).ok(), self.path.join(file));
        if on_disk.as_deref().is_some_and(|bytes| self.says_only(file, bytes, new)) {
            return Ok(Outcome::Unchanged);
        }
        if self.purpose != Purpose::Replace && root.exists(file) {
            let only_grows = on_disk.as_deref().is_some_and(|text| held.text.as_bytes().starts_with(text));
            let is_untouched = on_disk.as_deref().is_some_and(|text| match old {
                Some(old) => self.says_only(file, text, old),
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
        // What its writer adds to a file that is kept can only be imported against a base.
        ensure!(
            old.is_some() || self.purpose == Purpose::Replace || has_writer(root, file) != Some(true),
            "a program is still writing to {}, so it is left as it was",
            path.display()
        );
        match bases.replace_file(file, on_disk.as_deref(), new)? {
            Replaced::Yes => Ok(Outcome::Changed),
            Replaced::No => {
                bail!("{} has just been changed; import it first, or overwrite it with --replace", path.display())
            }
            Replaced::AndKept(kept) => Ok(Outcome::Warning(format!(
                "{} was being written to, or has another name too, so the old file is kept as {}; what is saved there \
                 is imported like any change",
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
