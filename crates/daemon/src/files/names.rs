//! Which file stands for which document. Any member can name a document anything, and a folder may be carried to any
//! system, so a file's path is spelt to be safe everywhere and still to give the name back:
//!
//! | In a path | Means |
//! |---|---|
//! | `%2E`, `%3A`, … | A character that would hide the file, lead out of the folder, or be refused by Windows. |
//! | `%` alone | An empty part of the name. |
//! | `%~2` | Nothing. It sets a name apart from one that is reserved, differs only in case, or is also a folder. |
//! | `%+/` | Nothing. It breaks a part that is too long for a file name. |

use cap_std::fs::Dir;
use percent_encoding::percent_decode_str;
use std::collections::{HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use unicode_normalization::UnicodeNormalization;

/// Where salvaged text goes that is not simply a document.
pub const ODDMENTS: &str = "lost+found";
const COUNTER: &str = "%~";
const BREAK: &str = "%+";
/// Systems allow 255. This leaves room for both marks.
const MAX_PART_BYTES: usize = 240;

/// The document that a path below the folder stands for. None if the path is not UTF-8.
pub fn document_of(file: &Path) -> Option<String> {
    let parts = file.iter().map(|part| part.to_str().map(without_counter)).collect::<Option<Vec<_>>>()?;
    let unbroken = parts.join("/").replace(&format!("{BREAK}/"), "");
    Some(unbroken.split('/').map(unescape).collect::<Vec<_>>().join("/"))
}

/// With each accent and its letter as one character, where Unicode has one.
pub fn composed(name: &str) -> String {
    name.nfc().collect()
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    File,
    Folder,
}

/// Gives documents their paths in one folder. A document keeps the file that it has there already.
pub struct Paths<'a> {
    root: &'a Dir,
    listings: HashMap<PathBuf, Listing>,
}

/// What is in one folder, or soon will be.
#[derive(Default)]
struct Listing {
    /// By the escaped part of a name that each stands for.
    entries: HashMap<(String, Kind), String>,
    /// The entries that a document has been given.
    placed: HashSet<(String, Kind)>,
    /// Folded. Links count too, so that none is followed or replaced.
    taken: HashSet<String>,
    /// The new entries that have had to be set apart from another.
    set_apart: Vec<String>,
}

impl Paths<'_> {
    pub fn new(root: &Dir) -> Paths<'_> {
        Paths { root, listings: HashMap::new() }
    }

    /// For a salvage, where a document whose name begins with [`ODDMENTS`] is spelt otherwise.
    pub fn beside_oddments(root: &Dir) -> io::Result<Paths<'_>> {
        let mut top = Listing::read(root, Path::new(""), Some(ODDMENTS))?;
        top.taken.insert(folded(ODDMENTS));
        Ok(Paths { root, listings: [(PathBuf::new(), top)].into() })
    }

    /// Lets these folders have their plain names, before any that differ from them only in case.
    pub fn giving_way_to<'a>(root: &'a Dir, folders: &[String]) -> Paths<'a> {
        let mut paths = Paths::new(root);
        for folder in folders {
            let _or_its_files_say_why = paths.place(PathBuf::new(), folder.trim_end_matches('/'), Kind::Folder);
        }
        paths
    }

    /// Of the new files and folders that are not spelt as their names are, since others are spelt alike.
    pub fn warnings(&self) -> impl Iterator<Item = String> {
        let all = self.listings.iter().flat_map(|(folder, it)| it.set_apart.iter().map(|entry| folder.join(entry)));
        all.map(|path| format!("{} is spelt so to set it apart from a name that is alike, so links to it miss it; rename one of the two", path.display()))
    }

    pub fn of(&mut self, document: &str) -> io::Result<PathBuf> {
        self.below(PathBuf::new(), document)
    }

    pub fn below(&mut self, path: PathBuf, document: &str) -> io::Result<PathBuf> {
        self.place(path, document, Kind::File)
    }

    fn place(&mut self, mut path: PathBuf, name: &str, last: Kind) -> io::Result<PathBuf> {
        let mut parts = name.split('/').map(escape).rev().collect::<Vec<_>>();
        while let Some(mut part) = parts.pop() {
            if !self.listings.contains_key(&path) {
                self.listings.insert(path.clone(), Listing::read(self.root, &path, None)?);
            }
            let listing = self.listings.entry(path.clone()).or_default();
            let kind = |rest: &[String]| if rest.is_empty() { last } else { Kind::Folder };
            // Somebody's own file may have a longer name than one that is made here.
            if !listing.finds(&part, kind(&parts)) {
                parts.extend(break_off(&mut part));
            }
            path.push(listing.place(part, kind(&parts)));
        }
        Ok(path)
    }
}

impl Listing {
    fn read(root: &Dir, folder: &Path, left_out: Option<&str>) -> io::Result<Listing> {
        let mut listing = Listing::default();
        let entries = match root.read_dir(Path::new(".").join(folder)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(listing),
            entries => entries?,
        };
        for entry in entries {
            let entry = entry?;
            let (Ok(name), kind) = (entry.file_name().into_string(), entry.file_type()?) else { continue };
            listing.taken.insert(folded(&name));
            if !name.starts_with('.') && Some(&*name) != left_out && (kind.is_file() || kind.is_dir()) {
                let (part, kind) = (without_counter(&name), if kind.is_dir() { Kind::Folder } else { Kind::File });
                // Somebody's own "12:30" serves as well as "12%3A30".
                listing.entries.entry((escape(&unescape(&part)), kind)).or_insert(name.clone());
                listing.entries.insert((part, kind), name);
            }
        }
        Ok(listing)
    }

    /// Whether an entry stands for `part`. One whose accents are spelt otherwise does so from now on.
    fn finds(&mut self, part: &str, kind: Kind) -> bool {
        let key = (part.to_owned(), kind);
        if !self.entries.contains_key(&key) {
            let mut others = [composed(part), part.nfd().collect()].into_iter().map(|other| (other, kind));
            let other = others.find(|other| self.entries.contains_key(other) && !self.placed.contains(other));
            let entry = other.and_then(|other| self.entries.remove(&other));
            self.entries.extend(entry.map(|entry| (key.clone(), entry)));
        }
        self.entries.contains_key(&key)
    }

    fn place(&mut self, part: String, kind: Kind) -> &str {
        self.placed.insert((part.clone(), kind));
        self.entries.entry((part.clone(), kind)).or_insert_with(|| {
            // Before the first dot, so that the file keeps its type. A name that is reserved is so with any type.
            let (stem, rest) = part.split_at(part.find('.').unwrap_or(part.len()));
            let counted = (2..).map(|count| format!("{stem}{COUNTER}{count}{rest}"));
            let mut spellings = (!is_reserved(stem)).then(|| part.clone()).into_iter().chain(counted);
            let spelling = spellings.find(|it| self.taken.insert(folded(it))).expect("there are always more numbers");
            self.set_apart.extend((spelling != part && !is_reserved(stem)).then(|| spelling.clone()));
            spelling
        })
    }
}

fn escape(part: &str) -> String {
    let escaped = part.char_indices().map(|(at, c)| {
        let after = &part.as_bytes()[at + c.len_utf8()..];
        let is_unsafe = match c {
            // A long row of dots could not be broken anywhere.
            '.' => at == 0 || after.is_empty() || part[..at].ends_with("........"),
            ' ' => after.is_empty(),
            '%' => match after {
                [] => at == 0,
                [b'~' | b'+', ..] => true,
                _ => after.first_chunk::<2>().is_some_and(|digits| digits.iter().all(u8::is_ascii_hexdigit)),
            },
            _ => c.is_ascii_control() || r#"<>:"\|?*"#.contains(c),
        };
        if is_unsafe { format!("%{:02X}", c as u8) } else { c.into() }
    });
    if part.is_empty() { "%".into() } else { escaped.collect() }
}

/// Only what [`escape`] would have written is undone, so somebody's own "my%20notes" keeps its name.
fn unescape(part: &str) -> String {
    let plain = if part == "%" { "".into() } else { percent_decode_str(part).decode_utf8_lossy() };
    if escape(&plain) == part { plain.into() } else { part.into() }
}

/// Makes a folder's name of the start of a part that is too long, and returns the rest.
fn break_off(part: &mut String) -> Option<String> {
    (part.len() > MAX_PART_BYTES).then_some(())?;
    // What follows must not begin with a dot, which would hide it.
    let mut places = (MAX_PART_BYTES / 2..=MAX_PART_BYTES).rev();
    let rest = part.split_off(places.find(|&at| part.get(at..).is_some_and(|rest| !rest.starts_with('.')))?);
    part.push_str(BREAK);
    Some(rest)
}

fn without_counter(entry: &str) -> String {
    let (stem, rest) = entry.split_at(entry.find('.').unwrap_or(entry.len()));
    match stem.rsplit_once(COUNTER) {
        Some((stem, count)) if count.parse::<u32>().is_ok() => format!("{stem}{rest}"),
        _ => entry.into(),
    }
}

/// The same for any two names that Windows or macOS takes for one.
fn folded(entry: &str) -> String {
    entry.to_uppercase().to_lowercase().nfd().collect()
}

fn is_reserved(stem: &str) -> bool {
    let stem = stem.trim_end().to_ascii_uppercase();
    let port = stem.strip_suffix(|c: char| c.is_ascii_digit() || "¹²³".contains(c));
    ["CON", "PRN", "AUX", "NUL", "CONIN$", "CONOUT$"].contains(&&*stem) || matches!(port, Some("COM" | "LPT"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

    fn empty_folder() -> (tempfile::TempDir, Dir) {
        let folder = tempfile::tempdir().unwrap();
        let root = Dir::open_ambient_dir(&folder, cap_std::ambient_authority()).unwrap();
        (folder, root)
    }

    #[test]
    fn ordinary_names_stay_as_they_are_and_awkward_ones_are_spelt_out() {
        let (_folder, root) = empty_folder();
        let mut paths = Paths::new(&root);
        for (name, file) in [
            ("logs/ice 100%.md", "logs/ice 100%.md"),
            ("Logs/a", "Logs%~2/a"),
            ("logs", "logs%~3"),
            ("../up", "%2E%2E/up"),
            ("/etc/passwd", "%/etc/passwd"),
            ("%/etc/passwd", "%25/etc/passwd"),
            (".profile", "%2Eprofile"),
            ("%2Eprofile", "%252Eprofile"),
            ("a/", "a/%"),
            ("con.txt", "con%~2.txt"),
            ("12:30?", "12%3A30%3F"),
            ("\u{e5}", "\u{e5}"),
            ("a\u{30a}", "a\u{30a}%~2"),
        ] {
            assert_eq!(paths.of(name).unwrap(), Path::new(file));
            assert_eq!(document_of(Path::new(file)).unwrap(), name);
        }
        assert_eq!(document_of(Path::new("my%20notes")).unwrap(), "my%20notes");
    }

    #[test]
    fn any_name_has_a_file_of_its_own_that_gives_it_back_and_keeps_it_next_time() {
        let ((_folder, root), mut rng) = (empty_folder(), SmallRng::seed_from_u64(1));
        let long = [":".repeat(90), ".".repeat(250), "é".repeat(122)];
        let bits =
            ["a", "A", "/", ".", " ", "%", "~", "+", "2", "E", ":", "NUL", "%~2", "%+", &long[0], &long[1], &long[2]];
        let mut name = || (0..rng.random_range(1..6)).map(|_| *bits.choose(&mut rng).unwrap()).collect::<String>();
        let names: HashSet<_> = (0..3000).map(|_| name()).filter(|name| name.len() <= 255).collect();
        let (mut paths, mut files) = (Paths::new(&root), HashMap::new());
        for name in &names {
            let file = paths.of(name).unwrap();
            assert_eq!(&document_of(&file).unwrap(), name, "{file:?}");
            assert!(file.iter().all(|part| !part.to_str().unwrap().starts_with('.')), "{file:?}");
            root.create_dir_all(file.parent().unwrap()).unwrap();
            root.write(&file, name).unwrap();
            assert_eq!(files.insert(folded(file.to_str().unwrap()), name), None);
        }
        let mut paths = Paths::new(&root);
        names.iter().for_each(|name| assert_eq!(&root.read_to_string(paths.of(name).unwrap()).unwrap(), name));
    }
}
