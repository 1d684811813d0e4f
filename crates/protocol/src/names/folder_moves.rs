//! Where a folder has gone that was renamed as a whole, at any depth. Each of its documents' lines remembers that.

use std::fmt;

/// For one document. The oldest are forgotten.
const MOST: usize = 4;
/// No name has it.
const BETWEEN: &str = "\u{1f}";

/// For each folder around a document that has been moved: what it was called, and what it is called now.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FolderMoves(Vec<(String, String)>);

/// What `path` is called once the folder `from` has become `to`, if it is that folder or lies in it.
fn moved(path: &str, (from, to): (&str, &str)) -> Option<String> {
    path.strip_prefix(from).filter(|rest| rest.is_empty() || rest.starts_with('/')).map(|rest| format!("{to}{rest}"))
}

impl FolderMoves {
    pub fn parse(field: &str) -> FolderMoves {
        let mut names = field.split(BETWEEN).map(String::from);
        FolderMoves(std::iter::from_fn(|| names.next().zip(names.next())).take(MOST).collect())
    }

    /// What these moves have made of that folder.
    pub fn names_for(&self, folder: &str) -> impl Iterator<Item = String> {
        self.0.iter().filter_map(move |(was, now)| moved(folder, (was, now)))
    }

    /// For a document that gets this `name`, by the move of a `whole` folder or in any other way.
    pub fn after(mut self, whole: Option<(&str, &str)>, name: &str) -> FolderMoves {
        if let Some(whole) = whole {
            self.0.iter_mut().for_each(|(_, now)| *now = moved(now, whole).unwrap_or_else(|| now.clone()));
            self.0.push((whole.0.into(), whole.1.into()));
        }
        self.0.retain(|(was, now)| was != now && name.strip_prefix(&**now).is_some_and(|rest| rest.starts_with('/')));
        self.0.drain(..self.0.len().saturating_sub(MOST));
        self
    }
}

impl fmt::Display for FolderMoves {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.0.iter().flat_map(|(was, now)| [&**was, now])).join(BETWEEN))
    }
}
