//! What is checked or noted after every poll.

use super::Fleet;
use driftline_protocol::Inspector;
use driftline_protocol::api::{Output, State, Witness};
use driftline_text::Version;
use rand::Rng;
use std::collections::BTreeSet;

impl Fleet {
    pub(super) fn scrutinise(&mut self, peer: usize, outputs: &[Output]) {
        let (mut changed, mut acknowledged) = (BTreeSet::new(), None);
        for output in outputs {
            let Output::Witness(witness) = output else { continue };
            match witness {
                Witness::Issued { doc, change, .. } => self.changes.entry(doc.clone()).or_default().push(change.span()),
                Witness::Grew { doc } | Witness::Discarded { doc, .. } | Witness::Withdrawn { doc, .. } => {
                    changed.insert(doc);
                }
                Witness::Acknowledged { checkpoint, cut } => acknowledged = Some((checkpoint, cut)),
                Witness::Reissued { .. } | Witness::MayDiscard { .. } => {}
            }
        }
        let host = &mut self.machines[peer].host;
        host.note_epoch();
        if let Some(state) = host.inspect(|inspector| inspector.state()) {
            host.record.is_removed = state == State::Removed;
        }
        if !outputs.is_empty() {
            host.entrust_all();
        }
        if let Some((checkpoint, cut)) = acknowledged {
            let unseen = |inspector: &mut Inspector| {
                let mut all = self.changes.iter().flat_map(|(doc, changes)| changes.iter().map(move |&ids| (doc, ids)));
                let unseen = all.find(|&(doc, ids)| cut.touches(ids) && !inspector.shows(doc, ids));
                unseen.filter(|_| inspector.health().stranded == 0).map(|(_, ids)| ids)
            };
            if let Some(Some(ids)) = host.inspect(unseen) {
                host.record
                    .fail(self.now, format!("acknowledged checkpoint {}, and does not show {ids:?}", checkpoint.0));
            }
        }
        for doc in changed.into_iter().filter(|_| self.rng.random_bool(self.plan.audit_chance)) {
            let changes = self.changes.get(doc).into_iter().flatten().copied();
            host.audit(self.now, doc, |inspector| {
                Some(Version::from_iter(changes.filter(|&ids| inspector.shows(doc, ids))))
            });
        }
    }
}
