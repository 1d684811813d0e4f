//! Giving each document one file in a folder, by identity. `export` and `mirror` both begin with this.
//!
//! Files follow renames, with their bases and any changes that are not imported yet. A second file of one document is
//! removed or loses its base, and so does a path whose file is gone. So no base leads a new file into an old document.

use super::base::{Base, digest};
use super::bases::is_kept;
use super::export::Exporter;
use super::import::{WAIT_OR_REPLACE_ONE, Walk};
use super::names::{Paths, composed, document_of};
use super::writes::peek;
use super::{compare, folders, note, protected_folders};
use crate::http::doc_versions::DocVersion;
use anyhow::{Context, Result};
use driftline_node::hex;
use driftline_node::problem::Problem;
use std::collections::{HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};

#[derive(Default)]
pub struct Layout {
    /// By identity.
    files: HashMap<String, io::Result<PathBuf>>,
    /// What could not be done. Each concerns one file, and names it.
    pub troubles: Vec<String>,
    /// The same for files that no document here stands for, or that are spelt otherwise. To try again would not help.
    pub strays: Vec<String>,
}

/// A file that has a base in this fleet.
struct Known {
    file: PathBuf,
    /// The name that its path stands for.
    name: String,
    identity: String,
}

/// Begins the name that a document's file has while it is moved.
fn name_aside(identity: &str) -> String {
    format!("renamed-{}-", hex(&digest(identity)[..8]))
}

impl Layout {
    /// Each document's can be taken once.
    pub fn file_of(&mut self, identity: &str) -> io::Result<PathBuf> {
        self.files.remove(identity).expect("every listed document is laid out")
    }

    fn try_to<T>(&mut self, what: &str, file: &Path, result: Result<T>) -> Option<T> {
        result.map_err(|error| self.troubles.push(format!("cannot {what} {}: {error:#}", file.display()))).ok()
    }
}

impl Exporter<'_> {
    /// A file that is `known_as` that of the document whose name it has stays where it is, and its base is not read.
    pub async fn lay_out<'a>(
        &self,
        documents: &[DocVersion],
        walk: Walk,
        known_as: impl Fn(&Path) -> Option<&'a str>,
    ) -> Result<Layout> {
        let names = HashMap::<_, _>::from_iter(documents.iter().map(|it| (&it.identity, composed(&it.name))));
        let name_of = |file: &Path| document_of(&self.bases.spelling(file));
        let know = |file: &PathBuf| {
            let spelt = name_of(file)?;
            let name = composed(&spelt);
            let identity =
                known_as(file).map(String::from).filter(|it| names.get(it) == Some(&name)).or_else(|| {
                    let base =
                        self.bases.get(file).ok()?.filter(|base| base.fleet == self.fleet && !is_kept(file, base))?;
                    Some(base.document(&spelt))
                })?;
            Some(Known { file: file.clone(), identity, name })
        };
        let mut known = Vec::from_iter(walk.files.iter().filter_map(know));
        let is_in_place = |it: &Known| names.get(&it.identity) == Some(&it.name);
        // Of a document's files, it keeps the one that is in its place, or on its way there, or else one with changes.
        let is_aside = |it: &Known| {
            it.file.file_name().is_some_and(|name| name.to_string_lossy().starts_with(&name_aside(&it.identity)))
        };
        known.sort_by_cached_key(|it| (!is_in_place(it)).then(|| (!is_aside(it), self.is_untouched(&it.file))));

        let (mut layout, mut placed) = (Layout::default(), HashSet::new());
        let (own, spare): (Vec<_>, Vec<_>) =
            known.iter().partition(|it| names.contains_key(&it.identity) && placed.insert(&it.identity));
        let (staying, mut moving): (Vec<_>, Vec<_>) = own.into_iter().partition(|it| is_in_place(it));
        layout.files.extend(staying.iter().map(|it| (it.identity.clone(), Ok(it.file.clone()))));
        let wanted = HashSet::<_>::from_iter(moving.iter().map(|it| &names[&it.identity]));
        for it in &spare {
            let is_second = names.contains_key(&it.identity);
            if !(is_second || self.purpose.is_mirror() || wanted.contains(&it.name)) {
                continue;
            }
            let has_failed = layout.try_to("remove", &it.file, self.retire(it, is_second).await).is_none();
            if !has_failed && !is_second && self.purpose.is_mirror() && self.is_untouched(&it.file) {
                layout.strays.push(format!(
                    "{} is not in step, and may be the only copy of its text, since this peer lacks its document or some of \
                     its edits; {WAIT_OR_REPLACE_ONE}",
                    it.file.display()
                ));
            }
        }

        let leaving = HashSet::<_>::from_iter(moving.iter().map(|it| &it.file));
        let others =
            walk.files.iter().filter(|file| !moving.is_empty() && !leaving.contains(file) && self.root.exists(file));
        let mut taken = HashSet::<_>::from_iter(others.filter_map(|file| name_of(file)).map(|name| composed(&name)));
        // A document waits for its place, where an editor may yet save it, and gets no second one.
        let links = walk.left_out.iter().map(|(file, _)| file).filter(|file| {
            self.purpose.is_mirror() && self.root.symlink_metadata(file).is_ok_and(|it| it.is_symlink())
        });
        let links = HashMap::<_, _>::from_iter(links.filter_map(|it| Some((composed(&name_of(it)?), it.clone()))));
        for (&identity, name) in names.iter().filter(|(identity, _)| !placed.contains(*identity)) {
            let refusal = |link: &PathBuf| io::Error::other(format!("{} is a link; remove it", link.display()));
            layout.files.extend(links.get(name).map(|link| (identity.clone(), Err(refusal(link)))));
        }
        taken.extend(links.keys().cloned());
        while let Some(at) = moving.iter().position(|it| taken.contains(&names[&it.identity])) {
            let Known { file, name, identity } = moving.remove(at);
            let new = &names[identity];
            layout.troubles.push(format!("{} is now called {new}, but another file has that name", file.display()));
            layout.files.insert(identity.clone(), Ok(file.clone()));
            taken.insert(name.clone());
        }
        self.move_all(documents, &moving, &protected_folders(self.peer).await?, &mut layout).await;

        if self.purpose.is_mirror() {
            let seen = HashSet::<_>::from_iter(known.iter().map(|it| &it.file).chain(layout.files.values().flatten()));
            let is_foreign = |file: &&PathBuf| {
                !seen.contains(file) && matches!(self.bases.get(file), Ok(Some(base)) if base.fleet != self.fleet)
            };
            let foreign = walk.files.iter().filter(is_foreign).filter(|file| self.is_untouched(file));
            let strays = Vec::from_iter(foreign.map(|file| {
                format!("{} is from another fleet, and is not in step; `driftline import` brings it in", file.display())
            }));
            layout.strays.extend(strays);
        }

        // Files have been kept or moved since the first walk.
        let walk = if spare.is_empty() && moving.is_empty() { walk } else { self.walk()? };
        let planned = || layout.files.values().flatten();
        // A file in a folder that cannot be read is not gone.
        if walk.unreadable.is_empty() {
            self.bases.detach_all_but(walk.files.iter().chain(planned())).context("cannot tidy the bases")?;
        }
        let needed = HashSet::<_>::from_iter(planned().flat_map(|file| file.ancestors()));
        spare
            .iter()
            .chain(&moving)
            .for_each(|it| folders::remove_empty(&self.root, &it.file, |it| needed.contains(it)));
        Ok(layout)
    }

    pub fn walk(&self) -> io::Result<Walk> {
        self.bases.bring_back_kept_files();
        Walk::of(&self.root, Path::new(""), Some(&self.bases))
    }

    /// Gives a path to each document that has none yet. Every file that is `moving` first steps aside, since two documents
    /// may have swapped names. If this is stopped there, the file's base still says where it belongs.
    async fn move_all(&self, documents: &[DocVersion], moving: &[&Known], protected: &[String], layout: &mut Layout) {
        let mut aside = HashMap::new();
        for Known { file, identity, .. } in moving {
            let mut places = (1..).map(|n| file.with_file_name(format!("{}{n}", name_aside(identity))));
            let place = places.find(|it| it == file || !self.root.exists(it)).expect("there are always more numbers");
            let moved = if place == *file { Ok(()) } else { self.step_aside(identity, file, &place) };
            match layout.try_to("move", file, moved) {
                Some(()) => drop(aside.insert(identity, (file, place))),
                None => drop(layout.files.insert(identity.clone(), Ok(file.clone()))),
            }
        }
        let mut paths = Paths::giving_way_to(&self.root, protected);
        let given = HashSet::<_>::from_iter(layout.files.values().flatten().cloned());
        for DocVersion { name, identity, .. } in documents {
            if layout.files.get(identity).is_some_and(Result::is_err) {
                continue;
            }
            let mut place = paths.of(name).and_then(|file| match given.contains(&file) {
                true => Err(io::Error::other(format!("{} is still the file of another document", file.display()))),
                false => Ok(file),
            });
            if let (Some((was, file)), Ok(new)) = (aside.remove(identity), &place) {
                let mut moved = self.move_file(identity, &file, new);
                // Its new place may be on another volume. It is then written anew there.
                let it = Known { file, name: name.clone(), identity: identity.clone() };
                if moved.is_err() && self.remove_if_untouched(&it, true).await.is_ok_and(|is_removed| is_removed) {
                    moved = Ok(());
                }
                match layout.try_to("move", &it.file, moved) {
                    Some(()) => note(&format!("{} is now {}", was.display(), new.display())),
                    None => place = Ok(it.file),
                }
            }
            layout.files.entry(identity.clone()).or_insert(place);
        }
        layout.strays.extend(paths.warnings());
    }

    fn step_aside(&self, identity: &str, file: &Path, aside: &Path) -> Result<()> {
        self.base_of(file)?;
        self.bases.vacate(file)?;
        self.move_file(identity, file, aside)
    }

    fn move_file(&self, identity: &str, from: &Path, to: &Path) -> Result<()> {
        let mut base = self.bases.get(from)?.context("its base is gone")?;
        // An editor may have another document under the new name, or have begun one.
        let earlier = self.bases.vacated(to).and_then(|it| it.versions).unwrap_or_default();
        base.versions = base.all_versions().map(|own| earlier.followed_by(own));
        Ok(self.bases.move_file(from, to, &Base { identity: Some(identity.into()), place: None, ..base })?)
    }

    /// For the file of a document that is not listed, or for its `second`.
    async fn retire(&self, it: &Known, is_second: bool) -> Result<()> {
        if !self.remove_if_untouched(it, is_second).await? && is_second {
            self.bases.detach(&it.file)?;
            note(&format!("{} is a new file from now on, since its document has another", it.file.display()));
        }
        Ok(())
    }

    /// Only if its document, which `is_listed` or else in the trash, has all that it has. Returns whether it is gone.
    async fn remove_if_untouched(&self, Known { file, identity, .. }: &Known, is_listed: bool) -> Result<bool> {
        let base = self.base_of(file)?.context("its base is gone")?;
        let is_safe = match compare(self.peer, identity, Some(&base)).await {
            Err(error) if error.is::<Problem>() => false,
            held => held.map(|held| held.name.is_some() == is_listed && held.lacks.is_empty() && !held.discarded)?,
        };
        if !is_safe || !self.is_untouched(file) {
            return Ok(false);
        }
        if let Some(kept) = self.bases.remove_file(file, &base)? {
            note(&format!("{} is still being written to, and is now {}", file.display(), kept.display()));
        }
        Ok(true)
    }

    fn is_untouched(&self, file: &Path) -> bool {
        peek(&self.root, file).is_ok_and(|bytes| self.bases.is_in_step(file, &bytes))
    }
}
