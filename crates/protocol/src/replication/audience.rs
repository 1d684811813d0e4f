//! Which links a change is offered to.
//!
//! Most of a hub's children may hold only a few folders, so that nine links in ten have no use for a change. They are listed by folder.

use super::link::Link;
use crate::selection::{Selection, folder_holding};
use std::collections::BTreeMap;

/// Links by their places, in order.
#[derive(Default)]
pub struct Audience {
    /// What each link served when the lists were made. None if it had no feed.
    served: Vec<Option<Selection>>,
    by_folder: BTreeMap<String, Vec<usize>>,
    /// Those that serve more than whole folders, or all.
    of_any: Vec<usize>,
    /// The others.
    of_folders: Vec<usize>,
}

impl Audience {
    /// Call it whenever a link may have come, gone or subscribed.
    pub fn review(&mut self, links: &[Link]) {
        let served = || links.iter().map(|link| link.overlap().map(|it| &it.served));
        let is_same = |pair| match pair {
            (Some(now), Some(then)) => Selection::is_clone_of(now, then),
            (now, then) => now.is_none() && then.is_none(),
        };
        if links.len() != self.served.len() || !served().zip(self.served.iter().map(Option::as_ref)).all(is_same) {
            *self = Audience::of(served().map(Option::<&Selection>::cloned).collect());
        }
    }

    fn of(served: Vec<Option<Selection>>) -> Audience {
        let mut audience = Audience::default();
        for (at, selection) in served.iter().enumerate().filter_map(|(at, it)| Some((at, it.as_ref()?))) {
            let Some(folders) = selection.whole_folders() else {
                audience.of_any.push(at);
                continue;
            };
            audience.of_folders.push(at);
            folders.iter().for_each(|folder| audience.by_folder.entry(folder.clone()).or_default().push(at));
        }
        Audience { served, ..audience }
    }

    /// The places of the links that serve the document with this identity.
    pub fn of_document(&self, identity: &str) -> impl Iterator<Item = usize> {
        let listed = match self.of_folders.first().and_then(|_| folder_holding(identity)) {
            Some(folder) => self.by_folder.get(&*folder).map_or(&[][..], Vec::as_slice),
            None => &self.of_folders,
        };
        let serves = move |at: &&usize| self.served[**at].as_ref().is_some_and(|it| it.covers(identity));
        listed.iter().chain(self.of_any.iter().filter(serves)).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::naming::{NAMES, identity_of, seals_of, table_identity};

    #[test]
    fn a_document_has_just_the_links_that_serve_it_and_most_are_not_asked() {
        let mut served = Vec::from_iter((0..90).map(|it| Some(Selection::of_folders([format!("f{}", it % 9)]))));
        let with_one_moved_in = Selection::of_folders(["f2"]).union(&Selection::of_documents(["f1/list"]));
        served.extend([None, Some(Selection::ALL), Some(with_one_moved_in), Some(Selection::of_folders(["/"]))]);
        let audience = Audience::of(served.clone());
        assert_eq!(audience.of_any.len(), 2);
        let others = [seals_of("f1/list"), identity_of("f2/log", 3), table_identity("stock", Some("f3"))];
        for identity in
            ["f1/list", "f1/log", "top", "other/log", NAMES].into_iter().chain(others.iter().map(|it| &**it))
        {
            let mut found = Vec::from_iter(audience.of_document(identity));
            found.sort();
            let serves = |at: &usize| served[*at].as_ref().is_some_and(|it| it.covers(identity));
            assert_eq!(found, Vec::from_iter((0..served.len()).filter(serves)), "{identity}");
        }
    }
}
