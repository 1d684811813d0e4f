//! Which attachments stay where they are when a revoked peer's edits are [brought back](super::revoked).
//!
//! Its renames and deletions of documents are only reported. So in a folder that has documents, which may link to a file, the
//! file neither follows a folder's rename nor goes to the trash. It can still be replaced, or renamed by itself.
//!
//! This is all that the core knows of the lines in a table of attachments. Every file that is listed keeps a line.

use crate::naming::BROUGHT_BACK;
use crate::selection::{TOP, folder_of};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// A file at a path, or in the trash.
#[derive(Clone, Copy)]
struct Entry<'a> {
    state: &'a str,
    id: &'a str,
    path: &'a str,
    /// The id of its first version.
    family: &'a str,
    /// Grows with each rename, deletion and return.
    steps: usize,
}

enum Line<'a> {
    Entry(Entry<'a>),
    /// An entry has left for the table of that folder.
    Mark {
        id: &'a str,
        to: &'a str,
    },
    /// A folder's `from` ends with a slash.
    Move {
        from: &'a str,
        to: &'a str,
    },
    Other,
}

fn parse(line: &str) -> Line<'_> {
    match Vec::from_iter(line.trim_end_matches(BROUGHT_BACK).split('\t'))[..] {
        [state @ ("L" | "T" | "R" | "E"), id, _, _, path, ref rest @ ..] => {
            let [family, steps] = [5, 6].map(|at| rest.get(at).copied().filter(|it| !it.is_empty()));
            let steps = steps.map_or(0, |it| it.split(',').count());
            Line::Entry(Entry { state, id, path, family: family.unwrap_or(id), steps })
        }
        ["V", _, id, to, ..] => Line::Mark { id, to },
        ["M", _, from, to, ..] => Line::Move { from, to },
        _ => Line::Other,
    }
}

fn entries<'a>(lines: impl IntoIterator<Item = &'a &'a str>) -> impl Iterator<Item = Entry<'a>> {
    lines.into_iter().filter_map(|line| if let Line::Entry(it) = parse(line) { Some(it) } else { None })
}

fn directory_of(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(directory, _)| directory)
}

pub(super) struct Staying<'a> {
    with_documents: &'a BTreeSet<String>,
    /// By the id of each file that is listed beside documents: its path, and those that the author has renamed it to by itself.
    paths: BTreeMap<&'a str, BTreeSet<&'a str>>,
    /// Where the author has left each family of versions.
    left_at: BTreeSet<(&'a str, &'a str)>,
    /// The ids of which some line is not to come back.
    held: BTreeSet<&'a str>,
}

impl<'a> Staying<'a> {
    /// From the lines of all tables: those that are `here`, and the author's `dropped` ones.
    pub fn new(here: &'a [&'a str], dropped: &'a [&'a str], with_documents: &'a BTreeSet<String>) -> Staying<'a> {
        let mut renames = BTreeMap::<&str, Vec<&str>>::new();
        for line in dropped.iter().chain(here.iter().filter(|it| it.ends_with(BROUGHT_BACK))) {
            if let Line::Move { from, to } = parse(line) {
                renames.entry(from).or_default().push(to);
            }
        }
        // A file is where its latest line here says. One that the author has added is where its first says.
        let (mut known, mut added) = (Vec::from_iter(entries(here)), Vec::from_iter(entries(dropped)));
        known.sort_by_key(|it| it.steps);
        added.sort_by_key(|it| Reverse(it.steps));
        let mut places = BTreeMap::new();
        added.iter().chain(&known).for_each(|it| _ = places.insert(it.id, it));
        let mut staying = Staying { with_documents, paths: BTreeMap::new(), left_at: [].into(), held: [].into() };
        for (id, Entry { state, path, .. }) in places {
            if *state == "L" && staying.has_documents(path) {
                let (paths, mut next) = (staying.paths.entry(id).or_default(), vec![*path]);
                while let Some(path) = next.pop() {
                    next.extend(paths.insert(path).then(|| renames.get(path)).flatten().into_iter().flatten());
                }
            }
        }
        let listed = added.iter().filter(|it| it.state == "L" && staying.may_be_at(it));
        staying.left_at = listed.map(|it| (it.family, directory_of(it.path))).collect();
        staying.held = added.iter().filter(|it| !staying.admits_entry(it)).map(|it| it.id).collect();
        staying
    }

    fn has_documents(&self, path: &str) -> bool {
        let folder = folder_of(path);
        folder != TOP && self.with_documents.contains(&*folder)
    }

    fn may_be_at(&self, Entry { id, path, .. }: &Entry) -> bool {
        self.paths.get(id).is_none_or(|all| all.iter().any(|it| directory_of(it) == directory_of(path)))
    }

    fn admits_entry(&self, entry: &Entry) -> bool {
        let is_replaced = entry.state == "R" && self.left_at.contains(&(entry.family, directory_of(entry.path)));
        !self.paths.contains_key(entry.id) || self.may_be_at(entry) && (entry.state == "L" || is_replaced)
    }

    /// Whether a line that the author has added to the table of that `folder` comes back.
    pub fn admits(&self, line: &str, folder: &str) -> bool {
        match parse(line) {
            Line::Entry(entry) => self.admits_entry(&entry),
            Line::Mark { id, to } if to == folder => !self.held.contains(id),
            Line::Mark { id, to } => self.paths.get(id).is_none_or(|all| all.iter().any(|it| folder_of(it) == to)),
            Line::Move { from, .. } => !(from.ends_with('/') && self.has_documents(from)),
            Line::Other => true,
        }
    }

    /// Whether a line that the author has deleted stays.
    pub fn keeps(&self, line: &str) -> bool {
        matches!(parse(line), Line::Entry(it) if self.held.contains(it.id))
    }
}
