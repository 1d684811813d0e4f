//! Renaming, trashing and restoring, and what every peer must make of that in the end.

use super::Fleet;
use super::client::identity_of;
use driftline_protocol::api::{Collision, Filing, Rejection, Reply, Request, Trashed};
use driftline_protocol::naming::{is_hidden, pinned};
use driftline_protocol::selection::Selection;
use driftline_protocol::{Inspector, Registry};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// All that a peer shows of names.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Shelves {
    /// The identity of each document in the list, by its name.
    pub listed: BTreeMap<Arc<str>, Arc<str>>,
    pub trash: Vec<Trashed>,
    pub collisions: Vec<Collision>,
}

impl Shelves {
    fn within(&self, folders: &Selection) -> Shelves {
        let mut part = self.clone();
        part.listed.retain(|name, _| folders.has_name(name));
        part.trash.retain(|it| folders.has_name(&it.doc.name));
        part.collisions = part.collisions.into_iter().filter_map(|it| it.within(folders)).collect();
        part
    }

    fn of(inspector: &mut Inspector) -> Result<Shelves, Rejection> {
        let mut inspector = inspector.by_name();
        let listed = inspector.documents()?.into_iter().map(|it| (it.name, it.identity)).collect();
        inspector.may_list()?;
        let mut registry = Registry::of(&mut inspector);
        Ok(Shelves { listed, trash: registry.trash(), collisions: registry.collisions() })
    }
}

impl Fleet {
    /// The names that the documents have afterwards. None if the peer is not awake, or crashes over it.
    pub fn file(&mut self, peer: usize, filing: Filing) -> Option<Result<Vec<Arc<str>>, Rejection>> {
        self.poll_for_input(peer);
        self.say(format_args!("{peer} is asked {filing:?}"));
        if matches!(filing, Filing::Empty { .. }) {
            // It may take effect with no answer.
            let trash = self.inspect(peer, |it| {
                let all = it.documents().unwrap_or_default().into_iter().map(|doc| doc.identity);
                Vec::from_iter(all.filter(|doc| it.known(&pinned(doc)).is_some_and(|doc| doc.is_trashed)))
            });
            trash.into_iter().flatten().for_each(|doc| self.expect_emptying(&doc));
        }
        let [reply] = self.call(peer, [&Request::File { id: None, filing }])?;
        Some(reply.map(|reply| match reply {
            Reply::Filed(docs) => docs.into_iter().map(|doc| doc.name).collect(),
            other => panic!("a filing was answered with {other:?}"),
        }))
    }

    /// From now on the leader may delete this document's text, and peers need not list it.
    pub fn expect_emptying(&self, doc: &str) {
        self.setup.fleet_record.empty(doc);
    }

    /// None unless the peer is awake, and gives its list.
    pub fn shelves(&mut self, peer: usize) -> Option<Shelves> {
        self.inspect(peer, Shelves::of)?.ok()
    }

    /// For members that have the same edits. They show the same names, and each document is listed or in the trash, unless
    /// an operator has given it up or emptied the trash of it.
    pub(super) fn faults_of_names(&mut self, members: &[usize]) -> Vec<String> {
        let (mut faults, mut first) = (Vec::new(), None::<(usize, Shelves)>);
        let mut members = members.to_vec();
        members.sort_by_key(|&peer| !self.chosen_folders(peer).is_all());
        for peer in members {
            let Some(shelves) = self.shelves(peer) else { continue };
            let chosen = self.chosen_folders(peer).clone();
            if !chosen.is_all() {
                let due = first.as_ref().map(|(other, all)| (other, all.within(&chosen))).filter(|it| it.1 != shelves);
                faults.extend(due.map(|(other, due)| format!("{peer} shows {shelves:?}, and {other} there {due:?}")));
                continue;
            }
            let mut found = BTreeSet::from_iter(shelves.trash.iter().map(|it| identity_of(&it.doc)));
            found.extend(shelves.listed.values().cloned());
            let mut all = self.inspect(peer, |it| it.names().unwrap_or_default()).unwrap_or_default();
            let record = &self.setup.fleet_record;
            all.retain(|doc| {
                !found.contains(doc) && !is_hidden(doc) && record.closed_at(doc).is_none() && !record.is_emptied(doc)
            });
            faults.extend(all.iter().map(|doc| format!("{peer} has {doc:?}, and shows it nowhere")));
            let (other, theirs) = first.get_or_insert((peer, shelves.clone()));
            faults.extend((*theirs != shelves).then(|| format!("{peer} shows {shelves:?}, and {other} {theirs:?}")));
        }
        faults
    }
}
