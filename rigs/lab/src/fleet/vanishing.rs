//! No text that a peer has shown leaves it for good without a delete, a report or a recorded loss.

use super::Fleet;
use crate::check::LastLook;
use driftline_protocol::api::Lost;
use driftline_text::{Id, Version};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The characters that one peer's present disk has had in each document's text.
#[derive(Default)]
pub(super) struct EverShown {
    synced: BTreeMap<Arc<str>, Version>,
    /// Since the last read, which has the peer sync. A power cut may take them.
    unsynced: BTreeMap<Arc<str>, Version>,
}

impl EverShown {
    pub(super) fn note(&mut self, doc: &Arc<str>, ids: &Version) {
        self.unsynced.entry(doc.clone()).or_default().merge(ids);
    }

    pub(super) fn note_sync(&mut self) {
        for (doc, ids) in std::mem::take(&mut self.unsynced) {
            self.synced.entry(doc).or_default().merge(&ids);
        }
    }

    pub(super) fn note_crash(&mut self) {
        self.unsynced.clear();
    }

    /// The peer has dropped the document's folder, and so no longer answers for what it showed there.
    pub(super) fn let_go(&mut self, doc: &str) {
        self.synced.remove(doc);
        self.unsynced.remove(doc);
    }
}

impl Fleet {
    /// For a member at rest, of which this is the last `look`.
    pub(super) fn vanished_in_silence(&self, peer: usize, look: &LastLook) -> Option<String> {
        let machine = &self.machines[peer];
        machine.ever_shown.synced.iter().filter(|(doc, _)| look.documents.contains_key(*doc)).find_map(
            |(doc, shown)| {
                let gone = shown.without(&machine.orders.last_shown(doc)?.ids());
                let edits = || self.edits.0.get(doc).into_iter().flat_map(|all| all.values());
                let mut explained = Version::from_iter(look.reports.iter().map(|it| it.ids));
                edits().flat_map(|it| it.targets.values()).for_each(|targets| explained.merge(targets));

                let mut handed_back = String::new();
                for loss in look.losses.iter().filter(|it| it.doc.as_deref().is_none_or(|name| name == &**doc)) {
                    match &loss.what {
                        // These stand for what could no longer be read.
                        Lost::Unknown | Lost::GivenUp(_) if machine.is_damaged => return None,
                        Lost::Text(text) | Lost::GivenUp(text) | Lost::Differed(text) | Lost::Emptied(text) => {
                            handed_back.push_str(text)
                        }
                        Lost::Edit { ids, .. } => explained.insert(*ids),
                        _ => {}
                    }
                }
                let open = gone.without(&explained);
                // Others' text may stand between an insert's characters. One that was handed back stands for one that has gone.
                let mut spare = BTreeMap::<char, usize>::new();
                handed_back.chars().for_each(|it| *spare.entry(it).or_default() += 1);
                let mut inserts = edits().flat_map(|it| &it.inserts).filter(|it| open.touches(it.ids));
                let (id, it): (Id, char) = inserts.find_map(|insert| {
                    let mut in_order = handed_back.chars();
                    let mut is_handed_back = |it: char| {
                        let left = spare.get_mut(&it).filter(|left| **left > 0);
                        left.map(|left| *left -= 1).is_some() && in_order.any(|other| other == it)
                    };
                    let mut characters = (0..).map(|at| insert.ids.start.plus(at)).zip(insert.text.chars());
                    characters.find(|&(id, it)| open.contains(id) && !is_handed_back(it))
                })?;
                Some(format!(
                    "peer-{peer} showed {it:?} ({id:?}) in {doc}, which has gone with no delete, report or loss"
                ))
            },
        )
    }
}
