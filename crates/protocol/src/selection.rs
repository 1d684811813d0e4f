//! Which documents a peer holds: all of them, or those of some folders.
//!
//! A *folder* here is the first part of a name. A document belongs to the folder in which it was created, since its identity
//! never changes. One that has been moved in from another folder is selected by itself.

use crate::naming::{composed, is_hidden, parts_of, sealed_by, table_of};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

/// Stands for the documents that are in no folder.
pub const TOP: &str = "/";

/// The top-level folder of a name, in its composed spelling.
pub fn folder_of(name: &str) -> Cow<'_, str> {
    match name.split_once('/') {
        Some((folder, _)) if !folder.is_empty() => composed(folder),
        _ => TOP.into(),
    }
}

/// The folder that a document belongs to. None for a hidden one that every peer has.
fn home_of(identity: &str) -> Option<Cow<'_, str>> {
    if is_hidden(identity) { table_of(identity)?.1.map(Cow::from) } else { Some(folder_of(parts_of(identity).0)) }
}

/// The folder by which a selection has this document, or its seals. None if every selection has it.
pub(crate) fn folder_holding(identity: &str) -> Option<Cow<'_, str>> {
    home_of(sealed_by(identity).unwrap_or(identity))
}

/// A set of documents, which also says whether it has those that are yet to be created. It is cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection(Option<Arc<Part>>);

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Part {
    folders: BTreeSet<String>,
    /// By identity. None was created in one of the `folders`.
    documents: BTreeSet<String>,
}

impl Selection {
    /// Every document.
    pub const ALL: Selection = Selection(None);

    /// Those that were created in these top-level folders.
    pub fn of_folders<T: AsRef<str>>(folders: impl IntoIterator<Item = T>) -> Selection {
        Selection::new(folders.into_iter().map(|it| composed(it.as_ref()).into()).collect(), [])
    }

    /// Those with these identities, and their seals.
    pub(crate) fn of_documents<'a>(identities: impl IntoIterator<Item = &'a str>) -> Selection {
        Selection::new(BTreeSet::new(), identities.into_iter().map(|it| sealed_by(it).unwrap_or(it)))
    }

    fn new<'a>(folders: BTreeSet<String>, documents: impl IntoIterator<Item = &'a str>) -> Selection {
        let is_apart = |it: &&str| home_of(it).is_some_and(|folder| !folders.contains(&*folder));
        let documents = documents.into_iter().filter(is_apart).map(String::from).collect();
        Selection(Some(Arc::new(Part { folders, documents })))
    }

    /// Whether it is [`Selection::ALL`].
    pub fn is_all(&self) -> bool {
        self.0.is_none()
    }

    /// None if it has all.
    pub fn folders(&self) -> Option<&BTreeSet<String>> {
        self.0.as_ref().map(|part| &part.folders)
    }

    /// None if it has all, or any single document.
    pub(crate) fn whole_folders(&self) -> Option<&BTreeSet<String>> {
        self.0.as_ref().filter(|part| part.documents.is_empty()).map(|part| &part.folders)
    }

    /// A quick test of equality, which may say no to an equal one.
    pub(crate) fn is_clone_of(&self, other: &Selection) -> bool {
        self.0.as_ref().map(Arc::as_ptr) == other.0.as_ref().map(Arc::as_ptr)
    }

    /// Whether it has the folder in which this name lies.
    pub fn has_name(&self, name: &str) -> bool {
        self.folders().is_none_or(|folders| folders.contains(&*folder_of(name)))
    }

    /// Whether it has the document with this identity. Seals go with their document.
    pub fn covers(&self, identity: &str) -> bool {
        let Some(part) = &self.0 else { return true };
        let identity = sealed_by(identity).unwrap_or(identity);
        home_of(identity).is_none_or(|folder| part.folders.contains(&*folder)) || part.documents.contains(identity)
    }

    /// Whether it has all that `other` has.
    pub fn includes(&self, other: &Selection) -> bool {
        match (&self.0, &other.0) {
            (Some(ours), Some(theirs)) => {
                ours.folders.is_superset(&theirs.folders) && theirs.documents.iter().all(|it| self.covers(it))
            }
            _ => self.is_all(),
        }
    }

    /// What either has.
    pub fn union(&self, other: &Selection) -> Selection {
        let (Some(ours), Some(theirs)) = (&self.0, &other.0) else { return Selection::ALL };
        Selection::new(&ours.folders | &theirs.folders, ours.documents.union(&theirs.documents).map(String::as_str))
    }

    /// What `other` must add to include this. It may overlap `other`, since a selection cannot leave single documents out.
    pub(crate) fn beyond(&self, other: &Selection) -> Selection {
        let (Some(ours), Some(theirs)) = (&self.0, &other.0) else { return self.clone() };
        Selection::new(
            &ours.folders - &theirs.folders,
            ours.documents.iter().map(String::as_str).filter(|it| !other.covers(it)),
        )
    }

    /// What both have.
    pub fn intersection(&self, other: &Selection) -> Selection {
        let (Some(ours), Some(theirs)) = (&self.0, &other.0) else {
            return if self.is_all() { other.clone() } else { self.clone() };
        };
        let documents = ours.documents.union(&theirs.documents).filter(|it| self.covers(it) && other.covers(it));
        Selection::new(&ours.folders & &theirs.folders, documents.map(String::as_str))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::naming::{NAMES, identity_of, seals_of, table_identity};

    #[test]
    fn a_document_belongs_to_the_folder_that_it_was_created_in() {
        let selection = Selection::of_folders(["ice", "me\u{301}te\u{301}o"]);
        for identity in ["ice/core", "ice/2027/log", &identity_of("ice/core", 3), &seals_of("ice/a"), "météo/a", NAMES]
        {
            assert!(selection.covers(identity), "{identity:?}");
        }
        for identity in ["ice", "icebergs/a", "crew/ice/a", &seals_of("crew/a"), &identity_of("ice", 1)] {
            assert!(!selection.covers(identity), "{identity:?}");
        }
        assert!(Selection::of_folders([TOP]).covers("ice"));
    }

    #[test]
    fn a_table_goes_with_its_folder_in_every_generation() {
        let (selection, table) = (Selection::of_folders(["ice", TOP]), |folder| table_identity("stock", folder));
        for generation in [0, 2] {
            let covers = |folder| selection.covers(&identity_of(&table(folder), generation));
            assert!(covers(None) && covers(Some("ice")) && covers(Some(TOP)) && !covers(Some("crew")));
        }
    }

    #[test]
    fn single_documents_count_in_every_operation() {
        let (ice, crew) = (Selection::of_folders(["ice"]), Selection::of_folders(["crew"]));
        let moved = Selection::of_documents(["crew/list"]);
        let both = ice.union(&moved);
        assert!(both.covers(&seals_of("crew/list")) && !both.covers("crew/rota"));
        assert!(
            both.includes(&ice) && !ice.includes(&both) && crew.includes(&moved) && !both.includes(&Selection::ALL)
        );
        assert_eq!(both.intersection(&crew), moved);
        assert_eq!((both.beyond(&ice), both.beyond(&crew)), (moved, ice));
        assert_eq!(both.union(&crew), Selection::of_folders(["crew", "ice"]));
    }
}
