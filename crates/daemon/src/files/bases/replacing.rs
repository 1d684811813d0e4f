//! Replacing and removing files, so that no byte is destroyed which has not been imported.
//!
//! Another program may write to a file just before it is taken from its place, or long after, through a handle or a hard
//! link. Such a file is **kept** beside its place, with the base that it had, so that an import brings those bytes in.

use super::{Bases, DRAFT, VACATED, folder_of, key};
use crate::files::base::{Base, digest};
use crate::files::probe::{change, swap};
use crate::files::saved::end_of_whole_lines;
use crate::files::writes::peek;
use crate::http::documents::Compared;
use crate::platform::{
    create_private_folder, creating, exchange, file_number, has_other_names, has_writer, rename_to_new,
};
use driftline_node::{hex, random};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

const KEPT: &str = "saved-during-export-";
/// Begins the name of a file's draft.
const HIDDEN: &str = ".driftline-";
/// A folder among the bases, with a hard link to each kept file that a program has open. `git clean` and people take a kept
/// file for litter, and the program would then write into the void.
const OPEN: &str = "open";

#[derive(Debug, PartialEq)]
pub enum Replaced {
    Yes,
    /// It was saved to meanwhile.
    No,
    /// It was saved to at the last moment, or may yet be, and is now this file.
    AndKept(PathBuf),
}

/// A new one, beside `place`.
pub fn kept_name(place: &Path) -> PathBuf {
    place.with_file_name(format!("{KEPT}{}", hex(&random::<4>())))
}

pub fn has_a_kept_name(file: &Path) -> bool {
    file.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(KEPT.as_bytes()))
}

/// A document may have such a name too.
pub fn is_kept(file: &Path, base: &Base) -> bool {
    has_a_kept_name(file) && base.place.as_deref().is_some_and(|place| Path::new(place) != file)
}

/// Whether it has been written to within a month.
pub fn is_recent(file: &cap_std::fs::Metadata) -> bool {
    const A_MONTH_IN_SECONDS: u64 = 31 * 86_400;
    let age = file.modified().ok().and_then(|time| time.into_std().elapsed().ok());
    age.is_none_or(|age| age.as_secs() < A_MONTH_IN_SECONDS)
}

impl Bases {
    /// Durably gives `file` in `root` the text of `base`, and that base, or else leaves both as they were.
    /// It said `seen`, and whatever has been saved to it since is not destroyed.
    pub fn replace_file(&self, file: &Path, seen: Option<&[u8]>, base: &Base) -> io::Result<Replaced> {
        let new = self.key(file, "new");
        self.settle(&new)?;
        let replace = || {
            self.prepare(file, seen, base)?;
            let now = peek(&self.root, file);
            let is_unreadable = now.as_ref().is_err_and(|error| error.kind() != ErrorKind::NotFound);
            if now.ok().as_deref() != seen {
                return Ok(Replaced::No);
            }
            let replaced = self.swap_in(file, seen, is_unreadable)?;
            Ok(if self.swap_a_save_back(file, seen, base)? { Replaced::No } else { replaced })
        };
        let replaced = replace();
        let kept = self.settle(&new)?;
        let _or_it_is_not_there = change(|| self.root.remove_file(draft_of(file)));
        replaced.map(|replaced| kept.map_or(replaced, Replaced::AndKept))
    }

    /// Takes away a file that has no changes, and its base. Returns where it is kept, if it has some after all.
    pub fn remove_file(&self, file: &Path, base: &Base) -> io::Result<Option<PathBuf>> {
        self.vacate(file)?;
        let kept = self.keep(file, file, Some(base))?;
        self.detach(file)?;
        self.remove_if_spent(&kept, base).map(|is_removed| (!is_removed).then_some(kept))
    }

    /// Removes a file that was kept, if all of it is imported and nothing more can come. Returns whether it has.
    pub fn remove_if_spent(&self, kept: &Path, base: &Base) -> io::Result<bool> {
        if self.dir.exists(link_of(kept)) && self.bring_back(kept)? {
            return Ok(false);
        }
        // In this order, since a writer may add its last bytes and then close.
        if self.may_be_written_to(kept, base) || !self.is_in_step(kept, &peek(&self.root, kept)?) {
            return Ok(false);
        }
        change(|| self.root.remove_file(kept))?;
        self.forget(&self.key(kept, "")).map(|()| true)
    }

    /// Those that were removed while a program had them open.
    pub fn bring_back_kept_files(&self) {
        for name in self.dir.read_dir(OPEN).into_iter().flatten().flatten().map(|entry| entry.file_name()) {
            let (link, name) = (Path::new(OPEN).join(&name), name.to_string_lossy());
            let Some((stem, name)) = name.split_once('.') else { continue };
            let _or_it_is_tried_again = match self.read(&format!("{stem}.base")).map(|base| base?.place) {
                Ok(Some(place)) => self.bring_back(&Path::new(&place).with_file_name(name)).map(drop),
                Ok(None) => self.dir.remove_file(link),
                Err(error) => Err(error),
            };
        }
    }

    /// Returns whether its link is still needed. It is not once the file is closed, or its user has moved it.
    fn bring_back(&self, kept: &Path) -> io::Result<bool> {
        let link = link_of(kept);
        if !has_other_names(&self.dir.metadata(&link)?) {
            // As when git has put an earlier state of it there.
            if self.root.exists(kept) && self.dir.read(&link)?.starts_with(&peek(&self.root, kept)?) {
                self.root.remove_file(kept)?;
            }
            self.root.create_dir_all(folder_of(kept))?;
            self.dir.hard_link(&link, &self.root, kept)?;
        }
        let is_needed = file_number(&self.dir, &link) == file_number(&self.root, kept)
            && has_writer(&self.dir, &link) == Some(true);
        if is_needed { Ok(true) } else { self.dir.remove_file(link).map(|()| false) }
    }

    /// Gives a file the name of one that is kept, and no base, so that it stays until its user removes it.
    pub fn set_aside(&self, file: &Path) -> io::Result<PathBuf> {
        let kept = self.keep(file, file, None)?;
        self.detach(file).map(|()| kept)
    }

    /// The same for a file that a program may go on writing to, and whose `base` has edits that the document, as it is
    /// `held`, has lost. A copy of that text is set aside, and the file's later lines are imported like any others.
    pub fn set_a_copy_aside(&self, file: &Path, base: &mut Base, held: &mut Compared) -> io::Result<PathBuf> {
        let kept = kept_name(file);
        let mut copy = self.create_like(&kept, file)?;
        let written = change(|| copy.write_all(base.text.as_bytes())).and_then(|()| copy.sync_all());
        written.inspect_err(|_| drop(self.root.remove_file(&kept)))?;
        self.sync_folder(&folder_of(file))?;
        (base.edition, held.lacks, held.discarded, held.older_text) = (held.edition.clone(), Vec::new(), false, None);
        self.accept(file, base).map(|()| kept)
    }

    /// By a program that does not look for it under its name. Where the system does not tell, any file may be that is
    /// not of Driftline's own making.
    pub fn may_be_written_to(&self, file: &Path, base: &Base) -> bool {
        let Ok(it) = self.root.symlink_metadata(file) else { return false };
        let is_recent = is_recent(&it);
        // Outside a mirror, hard links are those of a backup's snapshots.
        has_writer(&self.root, file).unwrap_or(is_recent && base.is_log)
            || is_recent && base.is_mirrored && has_other_names(&it)
    }

    /// An empty `file`, which the same people can use as the `old`, if there is one.
    pub fn create_like(&self, file: &Path, old: &Path) -> io::Result<cap_std::fs::File> {
        let has_a_model = self.root.exists(old);
        let new = change(|| self.root.open_with(file, &creating(!has_a_model)))?;
        if has_a_model { crate::platform::make_like(&new, &self.root, old).map(|()| new) } else { Ok(new) }
    }

    fn prepare(&self, file: &Path, seen: Option<&[u8]>, base: &Base) -> io::Result<()> {
        change(|| self.root.create_dir_all(folder_of(file)))?;
        let _or_it_is_not_there = change(|| self.root.remove_file(draft_of(file)));
        let mut draft = self.create_like(&draft_of(file), file)?;
        change(|| draft.write_all(base.text.as_bytes()))?;
        draft.sync_all()?;
        self.sync_folder(&folder_of(file))?;
        let base = Base { place: Some(spelt(file)), ..base.clone() };
        self.write(&self.key(file, "new"), &draft_of(file), &base)?.sync_all()?;
        let mut hashes = self.create(&self.key(file, "exported"), !self.root.exists(file) || self.is_public(file))?;
        // A file with half a line more than its base does not count as exported, so it is kept, with that base.
        let seen = seen.unwrap_or_default();
        let lines =
            end_of_whole_lines(seen).filter(|&end| end < seen.len() && base.is_mirrored).map(|end| &seen[..end]);
        let is_the_base =
            |lines: &&[u8]| matches!(self.read(&self.key(file, "base")), Ok(Some(old)) if old.is_of(lines));
        for text in [lines.filter(is_the_base).unwrap_or(seen), base.text.as_bytes()] {
            change(|| hashes.write_all(&digest(text)))?;
        }
        hashes.sync_all()?;
        self.sync()
    }

    /// Afterwards the old file has the draft's name, if the file system can swap two files.
    fn swap_in(&self, file: &Path, seen: Option<&[u8]>, is_unreadable: bool) -> io::Result<Replaced> {
        let (folder, draft, mut replaced) = (folder_of(file), draft_of(file), Replaced::Yes);
        let exists = self.root.symlink_metadata(file).is_ok();
        if exists && is_unreadable {
            change(|| self.root.rename(&draft, &self.root, file))?;
        } else if !exists || swap(|| exchange(&self.root, &draft, file))?.is_err() {
            // As on NFS and Windows. A rename over the file would destroy a save of this moment, so it steps aside first.
            if exists {
                self.vacate(file)?;
            }
            let old = self.read(&self.key(file, "base")).ok().flatten();
            let hashes = self.dir.read(self.key(file, "exported"))?;
            let old = old.filter(|old| hashes.starts_with(&old.digest));
            let kept = exists.then(|| self.keep(file, file, old.as_ref())).transpose()?;
            // As in `swap_a_save_back`.
            if let Some(kept) = kept.as_ref().filter(|it| peek(&self.root, it).is_ok_and(|now| Some(&now[..]) != seen))
                && rename_to_new(&self.root, kept, file).is_ok()
            {
                self.sync_folder(&folder)?;
                self.forget(&self.key(kept, ""))?;
                return self.remove(&key(file, VACATED)).map(|()| Replaced::No);
            }
            match change(|| rename_to_new(&self.root, &draft, file)) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => replaced = Replaced::No,
                renamed => renamed?,
            }
            if let Some(kept) = kept {
                if self.is_spare(&kept, file, old.as_ref())? {
                    change(|| self.root.remove_file(&kept))?;
                    self.forget(&self.key(&kept, ""))?;
                } else if replaced == Replaced::Yes {
                    replaced = Replaced::AndKept(kept);
                }
                if replaced == Replaced::No {
                    // `echo >>` may have begun that file, which must not pass for a save that has deleted all the rest.
                    self.detach(file)?;
                }
            }
        }
        self.sync_folder(&folder).map(|()| replaced)
    }

    /// An editor that saved at the last moment goes on from that save, so the file must get its base from it, and not
    /// a kept one. Returns whether there was such a save, and it is back in its place.
    fn swap_a_save_back(&self, file: &Path, seen: Option<&[u8]>, base: &Base) -> io::Result<bool> {
        let draft = draft_of(file);
        if seen.zip(peek(&self.root, &draft).ok()).is_none_or(|(seen, now)| now == seen) {
            return Ok(false);
        }
        let is_untouched = |new: &Path| {
            has_writer(&self.root, new) == Some(false)
                && peek(&self.root, new).is_ok_and(|it| it == base.text.as_bytes())
        };
        let swap = || exchange(&self.root, &draft, file);
        let is_back = is_untouched(file) && swap().is_ok() && (is_untouched(&draft) || swap().map(|()| false)?);
        self.sync_folder(&folder_of(file)).map(|()| is_back)
    }

    /// Ends a replacement, also one that was stopped. The `new` base holds unless its text is still the draft.
    /// Returns where the old file is kept, if it is.
    pub(super) fn settle(&self, new: &str) -> io::Result<Option<PathBuf>> {
        let base = match self.read(new) {
            Ok(Some(base)) => base,
            Err(error) if error.kind() != ErrorKind::InvalidData => return Err(error),
            _ => return self.abandon(new).map(|()| None),
        };
        // Up to format 4, a base had no place, and its draft lay among the bases.
        let file = base.place.as_deref().map(Path::new);
        let draft = file.map_or_else(|| Path::new(super::BASES).join(DRAFT), draft_of);
        // A move by way of a link has been stopped.
        if file
            .is_some_and(|it| file_number(&self.root, it).is_some_and(|it| Some(it) == file_number(&self.root, &draft)))
        {
            change(|| self.root.remove_file(&draft))?;
        }
        let displaced = match peek(&self.root, &draft) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            bytes => Some(bytes?),
        };
        let is_old = |file: &Path| {
            peek(&self.root, file).is_ok_and(|bytes| bytes != base.text.as_bytes() && self.was_exported(file, &bytes))
        };
        let mut kept = None;
        if displaced.as_ref().map_or_else(|| !file.is_some_and(is_old), |bytes| bytes != base.text.as_bytes()) {
            if let Some(file) = file.filter(|_| displaced.is_some()) {
                kept = self.keep_if_needed(&draft, file)?;
                // While the note stands, since nothing else would lead the next command to it.
                let _or_it_is_kept = change(|| self.root.remove_file(&draft));
            }
            self.remove(&new.replace(".new", ".next"))?;
            change(|| self.dir.rename(new, &self.dir, new.replace(".new", ".base")))?;
            self.sync()?;
        }
        self.abandon(new)?;
        let _or_it_is_not_there = change(|| self.root.remove_file(draft));
        Ok(kept)
    }

    /// A first export that has failed leaves no sign of a base, or a file that is then saved there would be refused.
    fn abandon(&self, new: &str) -> io::Result<()> {
        let exported = new.replace(".new", ".exported");
        let had_no_file = self.dir.read(&exported).is_ok_and(|it| it.iter().zip(digest("")).all(|(a, b)| *a == b));
        let is_a_mirrors = matches!(self.read(new), Ok(Some(base)) if base.is_mirrored);
        if (had_no_file || is_a_mirrors) && self.dir.exists(new) && !self.dir.exists(new.replace(".new", ".base")) {
            self.remove(&exported)?;
        }
        self.remove(new)
    }

    /// Whether the `displaced` file has nothing but what its replacement was meant for, and nothing more can come.
    fn is_spare(&self, displaced: &Path, file: &Path, old: Option<&Base>) -> io::Result<bool> {
        let is_in_use = self.may_be_written_to(displaced, old.unwrap_or(&Base::default()));
        Ok(!is_in_use && self.was_exported(file, &peek(&self.root, displaced)?))
    }

    fn keep_if_needed(&self, displaced: &Path, file: &Path) -> io::Result<Option<PathBuf>> {
        let old = self.read(&self.key(file, "base")).ok().flatten();
        if self.is_spare(displaced, file, old.as_ref())? {
            return Ok(None);
        }
        // Changes that `--replace` was to drop must not be imported after all.
        let hashes = self.dir.read(self.key(file, "exported"))?;
        self.keep(displaced, file, old.as_ref().filter(|old| hashes.starts_with(&old.digest))).map(Some)
    }

    /// Gives `displaced` a new name beside its `place`.
    fn keep(&self, displaced: &Path, place: &Path, base: Option<&Base>) -> io::Result<PathBuf> {
        let kept = kept_name(place);
        if let Some(base) = base {
            let base = Base { place: Some(spelt(place)), ..base.clone() };
            self.write(&key(&kept, "base"), displaced, &base)?.sync_all()?;
            self.sync()?;
        }
        change(|| self.root.rename(displaced, &self.root, &kept))?;
        if base.is_some() && has_writer(&self.root, &kept) == Some(true) {
            let _or_it_is_there = create_private_folder(&self.dir, OPEN.as_ref());
            let _if_the_volume_has_links = self.root.hard_link(&kept, &self.dir, link_of(&kept));
            if !self.root.metadata(&kept).is_ok_and(|it| has_other_names(&it)) {
                let _since_this_system_counts_no_links = self.dir.remove_file(link_of(&kept));
            }
        }
        self.sync_folder(&folder_of(place)).map(|()| kept)
    }
}

fn link_of(kept: &Path) -> PathBuf {
    Path::new(OPEN).join(key(kept, &kept.file_name().unwrap_or_default().to_string_lossy()))
}

/// Beside its place, which may be on another volume than the bases.
pub fn draft_of(file: &Path) -> PathBuf {
    file.with_file_name(format!("{HIDDEN}{}", key(file, DRAFT)))
}

pub fn is_a_draft(file: &Path) -> bool {
    file.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(HIDDEN.as_bytes()))
}

/// Alike on every system.
fn spelt(file: &Path) -> String {
    Vec::from_iter(file.iter().map(|part| part.to_string_lossy())).join("/")
}

#[cfg(test)]
mod tests {
    use super::*;
    use cap_std::fs::Dir;

    fn base(text: &str) -> Base {
        Base { text: text.into(), ..Base::default() }
    }

    #[test]
    fn a_file_keeps_the_right_base_wherever_its_export_is_stopped() {
        for (is_swapped, text) in [(false, "old"), (true, "new")] {
            let folder = tempfile::tempdir().unwrap();
            let root = Dir::open_ambient_dir(&folder, cap_std::ambient_authority()).unwrap();
            let (bases, file, seen) = (Bases::open(&root).unwrap(), Path::new("log"), Some(&b"old"[..]));
            bases.replace_file(file, None, &base("old")).unwrap();
            bases.prepare(file, seen, &base("new")).unwrap();
            if is_swapped {
                bases.swap_in(file, seen, false).unwrap();
            }
            drop(bases);
            assert_eq!(root.read_to_string(file).unwrap(), text);
            root.write(file, "edited").unwrap();
            assert_eq!(Bases::open(&root).unwrap().get(file).unwrap().unwrap().text, text);
        }
    }

    #[test]
    fn a_kill_leaves_no_draft_once_the_file_has_its_new_text() {
        struct Kill(std::cell::Cell<i32>);
        impl crate::files::probe::Probe for Kill {
            fn before_change(&self) -> io::Result<()> {
                if self.0.replace(self.0.get() - 1) == 0 { std::panic::resume_unwind(Box::new(())) } else { Ok(()) }
            }

            fn hear(&self, _: &str) {}
        }
        for step in 0.. {
            let folder = tempfile::tempdir().unwrap();
            let root = Dir::open_ambient_dir(&folder, cap_std::ambient_authority()).unwrap();
            let (file, open) = (Path::new("log"), || Bases::open(&root).unwrap());
            open().replace_file(file, None, &base("old")).unwrap();
            crate::files::probe::attach(std::rc::Rc::new(Kill(step.into())));
            let replace = || open().replace_file(file, Some(b"old"), &base("new")).unwrap();
            if std::panic::catch_unwind(std::panic::AssertUnwindSafe(replace)).is_ok() {
                return;
            } else if root.read(file).unwrap() == b"old" {
                replace();
            }
            assert_eq!(open().get(file).unwrap().unwrap().text, "new");
            assert!(!root.exists(draft_of(file)), "step {step}");
        }
    }

    #[test]
    fn a_file_that_cannot_be_read_is_replaced_and_leaves_the_bases_usable() {
        let folder = tempfile::tempdir().unwrap();
        let root = Dir::open_ambient_dir(&folder, cap_std::ambient_authority()).unwrap();
        // Not even root can read this one.
        std::os::unix::fs::symlink("/", folder.path().join("log")).unwrap();
        let file = Path::new("log");
        assert_eq!(Bases::open(&root).unwrap().replace_file(file, None, &base("new")).unwrap(), Replaced::Yes);
        assert_eq!(Bases::open(&root).unwrap().get(file).unwrap().unwrap().text, "new");
    }

    #[test]
    fn an_editors_save_at_the_last_moment_stays_in_its_place() {
        struct Editor(Dir);
        impl crate::files::probe::Probe for Editor {
            fn before_change(&self) -> io::Result<()> {
                let exported = self.0.read(Path::new(super::super::BASES).join(key("log".as_ref(), "exported")));
                let is_about_to_swap = exported.is_ok_and(|it| it.len() == 64) && self.0.read("log")? == b"old";
                if is_about_to_swap { self.0.write("log", "mine") } else { Ok(()) }
            }

            fn hear(&self, _: &str) {}
        }
        let folder = tempfile::tempdir().unwrap();
        let root = Dir::open_ambient_dir(&folder, cap_std::ambient_authority()).unwrap();
        root.write("log", "old").unwrap();
        crate::files::probe::attach(std::rc::Rc::new(Editor(root.try_clone().unwrap())));
        let replaced = Bases::open(&root).unwrap().replace_file("log".as_ref(), Some(b"old"), &base("new"));
        assert_eq!((replaced.unwrap(), &*root.read_to_string("log").unwrap()), (Replaced::No, "mine"));
    }

    #[test]
    fn a_volume_that_cannot_swap_files_destroys_no_save_at_any_step() {
        struct Editor(Dir, std::cell::Cell<i32>);
        impl crate::files::probe::Probe for Editor {
            fn before_change(&self) -> io::Result<()> {
                if self.1.replace(self.1.get() - 1) == 0 { self.0.write("log", "mine") } else { Ok(()) }
            }

            fn can_swap(&self) -> bool {
                false
            }

            fn hear(&self, _: &str) {}
        }
        for step in 0.. {
            let folder = tempfile::tempdir().unwrap();
            let root = Dir::open_ambient_dir(&folder, cap_std::ambient_authority()).unwrap();
            root.write("log", "old").unwrap();
            let editor = std::rc::Rc::new(Editor(root.try_clone().unwrap(), step.into()));
            crate::files::probe::attach(editor.clone());
            Bases::open(&root).unwrap().replace_file("log".as_ref(), Some(b"old"), &base("new")).unwrap();
            let texts = Vec::from_iter(root.entries().unwrap().flat_map(|it| root.read_to_string(it?.file_name())));
            if editor.1.get() >= 0 {
                return assert_eq!(texts, ["new"]);
            }
            assert!(texts.contains(&"mine".into()), "step {step} has left {texts:?}");
        }
    }

    #[test]
    fn what_is_saved_to_a_file_while_it_is_replaced_is_not_destroyed() {
        let folder = tempfile::tempdir().unwrap();
        let root = Dir::open_ambient_dir(&folder, cap_std::ambient_authority()).unwrap();
        let (bases, file, seen) = (Bases::open(&root).unwrap(), Path::new("log"), Some(&b"old"[..]));
        root.write(file, "old and mine").unwrap();
        assert_eq!(bases.replace_file(file, seen, &base("new")).unwrap(), Replaced::No);
        assert!(root.read(file).unwrap() == b"old and mine" && !bases.was_exported(file, b"old and mine"));

        bases.prepare(file, seen, &base("new")).unwrap();
        bases.swap_in(file, seen, false).unwrap();
        let kept = bases.settle(&key(file, "new")).unwrap().expect("it is gone");
        assert_eq!([file, &kept].map(|it| root.read_to_string(it).unwrap()), ["new", "old and mine"]);
    }
}
