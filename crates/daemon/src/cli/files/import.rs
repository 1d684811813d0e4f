//! `import`. A file's changes are one edit, unless they are more than an edit can hold. Then they are several, and the
//! base moves on with each. So an import that is stopped, or run twice at once, loses and doubles nothing.

use super::bases::{BASES, Base, Bases};
use super::diff::{Hunk, apply_part, diff, patches};
use super::merge::merge;
use super::names::document_of;
use super::{Outcome, finish_all, warn};
use crate::cli::losses::give_up_if_hopeless;
use crate::client::{Client, document_path};
use crate::http::MAX_REQUEST_BYTES;
use crate::http::documents::{Created, Document, Edit, Saved};
use crate::http::fleet::Fleet;
use crate::http::status::Status;
use anyhow::{Context, Result, bail, ensure};
use cap_std::fs::Dir;
use clap::Args;
use driftline_node::problem::{Code, Problem};
use driftline_node::since_1970;
use std::collections::HashSet;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

/// A peer recognises a retry for 24 hours.
const SECONDS_TO_RETRY: u64 = 23 * 3600;

#[derive(Args)]
pub struct Import {
    /// A file or a folder. What has changed in each file since it was exported, or last imported, goes into its document
    path: PathBuf,
    /// Make each document equal its file, whatever others have changed in it
    #[arg(long)]
    replace: bool,
}

impl Import {
    pub async fn run(&self, peer: &Client) -> Result<()> {
        let (fleet, Status { key, .. }) = (peer.get("/v1/fleet").await?, peer.get("/v1/status?members=false").await?);
        let source = Source::find(&self.path).with_context(|| format!("cannot read {}", self.path.display()))?;
        let imports = source.files.iter().map(async |file| {
            let import = async {
                let name = document_of(file).context("its name is not UTF-8")?;
                let importer =
                    Importer { peer, key: &key, fleet: &fleet, bases: source.bases.as_ref(), file, name: &name };
                let text = source.root.read_to_string(file)?;
                if self.replace { importer.replace(&text).await } else { importer.update(&text).await }
            };
            import.await.with_context(|| format!("cannot import {}", file.display()))
        });
        finish_all("Importing", "Imported", imports).await
    }
}

/// The files to import, by their paths below the folder that their names count from.
struct Source {
    root: Dir,
    files: Vec<PathBuf>,
    /// None for a lone file, and in a folder that cannot be written.
    bases: Option<Bases>,
}

impl Source {
    fn find(given: &Path) -> io::Result<Source> {
        let path = match (given.is_dir(), given.file_name()) {
            (false, Some(name)) => std::path::absolute(given)?.with_file_name("").canonicalize()?.join(name),
            _ => given.canonicalize()?,
        };
        // Somebody else's bases, as in /tmp, must not be given a copy of this user's files.
        let owner = path.metadata()?.uid();
        let has_bases = |folder: &&Path| folder.join(BASES).metadata().is_ok_and(|it| it.uid() == owner);
        let remembering = path.ancestors().find(has_bases).or(path.is_dir().then_some(&path));
        // A lone file is named as it was given, if that is a plain path from here.
        let is_plain = given.components().all(|part| matches!(part, Component::Normal(_) | Component::CurDir));
        let depth = if is_plain { given.iter().filter(|part| *part != ".").count() } else { 1 };
        let folder = remembering.or(path.ancestors().nth(depth)).unwrap_or(Path::new("/"));

        let root = Dir::open_ambient_dir(folder, cap_std::ambient_authority())?;
        let bases = remembering.and_then(|_| Bases::open(&root).ok());
        let (below, mut files) = (path.strip_prefix(folder).map_err(io::Error::other)?, Vec::new());
        if path.is_dir() {
            list(&root, below, &mut files)?
        } else {
            files.push(below.into())
        }
        Ok(Source { root, files, bases })
    }
}

/// Hidden files and links are left out.
fn list(root: &Dir, folder: &Path, files: &mut Vec<PathBuf>) -> io::Result<()> {
    for entry in root.read_dir(Path::new(".").join(folder))? {
        let entry = entry?;
        let (path, kind) = (folder.join(entry.file_name()), entry.file_type()?);
        match kind {
            _ if entry.file_name().as_encoded_bytes().starts_with(b".") => {}
            kind if kind.is_dir() => list(root, &path, files)?,
            kind if kind.is_file() => files.push(path),
            _ => eprintln!("note: {path:?} is left out, since it is a link or a device"),
        }
    }
    Ok(())
}

/// Imports one file.
struct Importer<'a> {
    peer: &'a Client,
    key: &'a str,
    fleet: &'a Fleet,
    bases: Option<&'a Bases>,
    file: &'a Path,
    name: &'a str,
}

impl Importer<'_> {
    async fn replace(&self, text: &str) -> Result<Outcome> {
        let held = match self.read_or_create().await {
            Ok(held) if held.fresh => held,
            Err(error) if Problem::code_of(&error) != Some(Code::Damaged) => return Err(error),
            _ => {
                give_up_if_hopeless(self.peer, self.name).await?;
                self.read().await?
            }
        };
        self.bring_in(&held.text.clone(), text, held).await
    }

    async fn update(&self, text: &str) -> Result<Outcome> {
        let name = self.name;
        self.finish_stopped_import().await?;
        if let Some(base) = self.base() {
            return match self.read().await {
                Ok(held) => {
                    self.left_behind(&base, text, &held.text).inspect(|warning| warn(warning));
                    if base.text == text { Ok(Outcome::Unchanged) } else { self.bring_in(&base.text, text, held).await }
                }
                Err(error) if Problem::code_of(&error) == Some(Code::NoSuchDocument) => {
                    bail!(
                        "this peer does not have {name} yet; wait until it has caught up, or make it anew with --replace"
                    )
                }
                Err(error) => Err(error),
            };
        }
        let held = self.read_or_create().await?;
        ensure!(
            text.starts_with(&held.text),
            "the document {name} has other text, and the file was not exported from it; \
             make your changes in an export, or overwrite the document with --replace"
        );
        self.bring_in(&held.text.clone(), text, held).await
    }

    /// Lines of the base that the document lacks count as deleted. But if the base is from a peer that is retired,
    /// forked or away, they may never have come, and the user may be about to wipe it.
    fn left_behind(&self, base: &Base, text: &str, held: &str) -> Option<String> {
        let exporter = self.fleet.members.iter().find(|member| member.key == base.peer);
        if exporter.is_some_and(|it| it.in_contact) {
            return None;
        }
        let (exported, held): (HashSet<_>, HashSet<_>) = (base.text.lines().collect(), held.lines().collect());
        let mut lacking = (1..).zip(text.lines()).filter(|(_, line)| exported.contains(line) && !held.contains(line));
        let (first, _) = lacking.next()?;
        Some(format!(
            "{} was exported on {}, and the document lacks {} of it, from line {first}; they were changed since, or never \
             arrived, and are not imported, so copy any that should stay",
            self.file.display(),
            exporter.map_or("another peer", |it| &it.name),
            crate::cli::words::count(1 + lacking.count(), "line"),
        ))
    }

    /// Makes the changes from `base` to `text` in the document, which was last read as `held`.
    async fn bring_in(&self, base: &str, text: &str, mut held: Document) -> Result<Outcome> {
        let hunks = diff(base, text);
        let size: usize = hunks.iter().map(Hunk::size).sum();
        let (mut done, mut step, mut outcome) = (0, size, Outcome::Unchanged);
        loop {
            let [before, after] = [done, done + step].map(|budget| apply_part(base, &hunks, budget));
            let merged = merge(&before, &held.text, &after);
            match self.save(&held, &merged.text, after).await {
                Ok(()) => {
                    done += step;
                    if !merged.conflicts.is_empty() {
                        outcome = Outcome::Warning(self.name_conflicts(&merged.conflicts));
                    } else if merged.text != held.text && !matches!(outcome, Outcome::Warning(_)) {
                        outcome = Outcome::Changed;
                    }
                    if done >= size {
                        return Ok(outcome);
                    }
                }
                Err(error) => match Problem::code_of(&error) {
                    Some(Code::TooLarge) if step > 1 => step /= 2,
                    Some(Code::BaseTooOld) => {}
                    _ => return Err(error),
                },
            }
            held = self.read().await?;
        }
    }

    /// Turns `held` into `merged` with one edit. If that is saved, `base` is the file's base.
    async fn save(&self, held: &Document, merged: &str, base: String) -> Result<()> {
        let patches = patches(&held.text, &diff(&held.text, merged));
        // Two imports that read the same version, and want the same of it, are one edit.
        let request = serde_json::to_vec(&(held.version, &patches))?;
        ensure!(request.len() < MAX_REQUEST_BYTES / 2, Code::TooLarge.because("the edit is too large"));
        let edit = Edit {
            id: format!("import-{}", &blake3::hash(&request).to_hex()[..24]),
            base: Some(held.version),
            patches,
        };
        let edit = (!edit.patches.is_empty()).then(|| (edit, since_1970().as_secs()));
        let next = Base { fleet: self.fleet.id.clone(), peer: self.key.into(), text: base, edit };
        self.with_bases(|bases| bases.propose(self.file, &next))?;
        self.send(&next).await
    }

    /// Sends the edit of a proposed base. The proposal stays unless the peer's answer is final.
    async fn send(&self, proposed: &Base) -> Result<()> {
        if let Some((edit, _)) = &proposed.edit
            && let Err(error) = self.peer.post::<Saved>(&format!("{}/edits", document_path(self.name)), edit).await
        {
            if !Problem::may_pass(&error) {
                self.with_bases(|bases| bases.withdraw(self.file))?;
            }
            return Err(error);
        }
        self.with_bases(|bases| bases.accept(self.file))
    }

    /// Finds out whether an edit that was never answered is in the document.
    async fn finish_stopped_import(&self) -> Result<()> {
        let Some(proposed) = self.bases.and_then(|bases| bases.proposed(self.file)) else { return Ok(()) };
        let is_recent = |(_, sent): &(Edit, u64)| since_1970().as_secs().abs_diff(*sent) < SECONDS_TO_RETRY;
        if proposed.fleet == self.fleet.id && proposed.edit.as_ref().is_none_or(is_recent) {
            return self
                .send(&proposed)
                .await
                .or_else(|error| if Problem::may_pass(&error) { Err(error) } else { Ok(()) });
        }
        // The peer may have forgotten the id. If it has the edit, the merge will find the same change on both sides.
        self.with_bases(|bases| bases.withdraw(self.file))
    }

    fn base(&self) -> Option<Base> {
        self.bases?.get(self.file).filter(|base| base.fleet == self.fleet.id)
    }

    fn with_bases(&self, change: impl FnOnce(&Bases) -> io::Result<()>) -> Result<()> {
        self.bases.map_or(Ok(()), change).with_context(|| format!("cannot write in {BASES}"))
    }

    async fn read(&self) -> Result<Document> {
        self.peer.get(&document_path(self.name)).await
    }

    async fn read_or_create(&self) -> Result<Document> {
        self.peer.put::<Created>(&document_path(self.name), &()).await?;
        self.read().await
    }

    fn name_conflicts(&self, lines: &[usize]) -> String {
        let lines = crate::cli::words::list(&lines.iter().map(usize::to_string).collect::<Vec<_>>());
        format!(
            "someone else had changed the same text in {}; no wording was dropped, so look at line {lines}",
            self.name
        )
    }
}
