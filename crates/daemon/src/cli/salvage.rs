//! What `doctor --salvage` writes. No file is overwritten, and none has its name before all of it is on the disk.

use super::words::harmless;
use crate::files::{Bases, ODDMENTS, Paths, mark_as_attachment};
use anyhow::{Context, Result};
use cap_std::fs::Dir;
use driftline_attachments::driver::{OldFile, OldFiles};
use driftline_node::{disk, platform};
use driftline_protocol::{Examination, Salvaged};
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Cursor, Read, Seek};
use std::path::{Path, PathBuf};

/// Fewer readable characters in a row are taken for chance.
const LEAST_FRAGMENT_CHARS: usize = 8;
/// `import` passes over a name that begins with a dot.
const DRAFT: &str = ".salvage-draft";

/// The folder that a salvage goes to.
pub struct Out {
    path: PathBuf,
    root: Dir,
    files: usize,
    /// Those that have new files.
    folders: BTreeSet<PathBuf>,
}

impl Out {
    pub fn open(path: &Path) -> Result<Out> {
        let root =
            std::fs::create_dir_all(path).and_then(|()| Dir::open_ambient_dir(path, cap_std::ambient_authority()));
        let root = root.and_then(|root| Bases::mark_as_salvage(&root).map(|()| root));
        let root = root.with_context(|| format!("cannot write in {}", path.display()))?;
        Ok(Out { path: path.into(), root, files: 0, folders: BTreeSet::new() })
    }

    /// Returns how many files there are, once their names are on the disk.
    pub fn finish(&mut self) -> Result<usize> {
        self.folders.extend(Bases::folders_of_a_salvage().into_iter().filter(|it| self.root.exists(it)));
        let synced = self.folders.iter().try_for_each(|it| platform::sync_path(&self.path.join(it)));
        synced.with_context(|| format!("cannot write in {}", self.path.display())).map(|()| self.files)
    }

    /// Returns the paths of the unsent ones, which lie there for `import`. The others are oddments, since the fleet has them
    /// or has deleted them. So is one that is damaged.
    pub fn write_attachments(&mut self, old: &OldFiles) -> Result<Vec<String>> {
        let (root, mut all, mut unsent) = (self.root.try_clone()?, old.all(), Vec::new());
        let mut paths = Paths::beside_oddments(&root)?;
        // The folder may fill.
        all.sort_by_key(|it| !it.is_unsent);
        for OldFile { name, blob, bytes, is_unsent } in all {
            let file = bytes.map_or(Ok(Box::new(io::empty()) as Box<dyn Bytes>), |it| Ok(Box::new(File::open(it)?)));
            // The diagnosis names one that cannot be read.
            let Ok((hash, mut file)) = file.and_then(|mut it| Ok::<_, io::Error>((hash_of(&mut it)?, it))) else {
                continue;
            };
            if is_unsent && hash == blob.hash() {
                let file = self.copy(&mut paths, "", &name, &mut file)?;
                mark_as_attachment(&root, &file).context("cannot note that a file is an attachment")?;
                unsent.push(name);
            } else {
                self.copy(&mut paths, ODDMENTS, &format!("attachments/{name}"), &mut file)?;
            }
        }
        Ok(unsent)
    }

    /// With a `prefix`, its documents are oddments too.
    pub fn salvage(&mut self, data: &Path, examination: &mut Examination, prefix: &str) -> Result<()> {
        let root = self.root.try_clone()?;
        let mut paths = Paths::beside_oddments(&root)?;
        for salvaged in examination.salvage() {
            let (name, text) = match salvaged {
                Salvaged::Document { name, identity, text } if prefix.is_empty() => {
                    let file = self.write(&mut paths, "", &name, &text)?;
                    Bases::mark_as_salvaged(&root, &file, &identity).context("cannot note a document's identity")?;
                    continue;
                }
                Salvaged::Document { name, text, .. } => (format!("{prefix}{name}"), text),
                Salvaged::Loose { name, text } => (format!("{prefix}{name}"), text),
                Salvaged::Raw { name, bytes } => (format!("{prefix}{name}.fragments"), fragments(&bytes)),
            };
            self.write(&mut paths, ODDMENTS, &name, &text)?;
        }
        if examination.loss.is_some() { self.write_fragments_of(data, prefix) } else { Ok(()) }
    }

    pub fn write_fragments_of(&mut self, data: &Path, prefix: &str) -> Result<()> {
        let root = self.root.try_clone()?;
        let mut texts = disk::raw_contents(data).map(|(name, bytes)| (name, fragments(&bytes)));
        texts.try_for_each(|(name, text)| match text.is_empty() {
            true => Ok(()),
            false => {
                self.write(&mut Paths::new(&root), ODDMENTS, &format!("{prefix}{name}.fragments"), &text).map(drop)
            }
        })
    }

    fn write(&mut self, paths: &mut Paths, folder: &str, name: &str, text: &str) -> Result<PathBuf> {
        self.copy(paths, folder, name, &mut Cursor::new(text))
    }

    /// Under another name, if a file of this one says something else.
    fn copy(&mut self, paths: &mut Paths, folder: &str, name: &str, bytes: &mut (impl Read + Seek)) -> Result<PathBuf> {
        let mut write = |name: &str| -> io::Result<_> {
            let path = paths.below(folder.into(), name)?;
            self.root.create_dir_all(Path::new(".").join(path.parent().unwrap_or(&path)))?;
            self.folders.extend(path.ancestors().skip(1).map(PathBuf::from));
            bytes.rewind()?;
            if self.root.symlink_metadata(&path).is_ok() {
                return Ok((hash_of(&mut self.root.open(&path)?)? == hash_of(bytes)?).then_some(path));
            }
            let draft = self.root.create(DRAFT).and_then(|mut it| io::copy(bytes, &mut it).and_then(|_| it.sync_all()));
            // The file systems of sticks have no hard links.
            let written = draft.and_then(|()| self.root.rename(DRAFT, &self.root, &path));
            written.inspect_err(|_| _ = self.root.remove_file(DRAFT)).map(|()| Some(path))
        };
        let mut spellings = std::iter::once(name.into()).chain((2..).map(|number| format!("{name} ({number})")));
        let written =
            spellings.find_map(|spelling| write(&spelling).transpose()).expect("there are always more numbers");
        self.files += 1;
        written.with_context(|| format!("cannot write {}", harmless(name)))
    }
}

trait Bytes: Read + Seek {}

impl<T: Read + Seek> Bytes for T {}

fn hash_of(bytes: &mut impl Read) -> io::Result<blake3::Hash> {
    Ok(blake3::Hasher::new().update_reader(bytes)?.finalize())
}

/// Every stretch of these bytes that reads as text, each on a line of its own.
fn fragments(bytes: &[u8]) -> String {
    let stretches =
        bytes.utf8_chunks().flat_map(|it| it.valid().split(|c: char| c.is_control() && !"\n\r\t".contains(c)));
    stretches.filter(|text| text.chars().count() >= LEAST_FRAGMENT_CHARS).flat_map(|text| [text, "\n"]).collect()
}
