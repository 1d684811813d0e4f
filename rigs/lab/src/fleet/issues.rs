//! Every change that was issued, in order, and what its author's old copy had shown by then.

use super::{Fleet, Machine};
use driftline_protocol::api::{Observation, Output};
use driftline_protocol::change::{Change, Index};
use driftline_text::{Edit, Id, Version};
use std::sync::Arc;

/// One version of one change.
pub struct Issue {
    pub doc: Arc<str>,
    /// Its author, or its carrier.
    pub peer: usize,
    pub change: Change,
    /// How far that peer had read the ledger.
    pub read: Index,
    pub kind: IssueKind,
}

pub enum IssueKind {
    Live,
    Stranded {
        /// What the peer had withdrawn, and did not hold again.
        withdrawn: Version,
        /// What the document read after the peer last withdrew some of it.
        first_text: Arc<str>,
    },
    Again,
}

impl Issue {
    /// All that it inserts.
    pub fn text(&self) -> String {
        let edits = self.change.edits.iter();
        edits.map(|edit| if let Edit::Insert { text, .. } = edit { &**text } else { "" }).collect()
    }

    /// Leaving out its own text.
    pub fn anchors(&self) -> impl Iterator<Item = Id> {
        let (span, edits) = (self.change.span(), self.change.edits.iter());
        let anchors = edits.filter_map(|edit| if let Edit::Insert { anchor, .. } = edit { *anchor } else { None });
        anchors.filter(move |anchor| !(span.start..span.end()).contains(anchor))
    }

    pub fn is_again(&self) -> bool {
        matches!(self.kind, IssueKind::Again)
    }
}

impl Fleet {
    pub(super) fn note_issues(&mut self, peer: usize, outputs: &[Output]) {
        let Machine { host, client, .. } = &mut self.machines[peer];
        for output in std::mem::take(&mut host.late_outputs).iter().chain(outputs) {
            let Output::Observation(observation) = output else { continue };
            let (doc, change, read, kind) = match observation {
                Observation::Issued { doc, change, read, stranded: false } => (doc, change, read, IssueKind::Live),
                Observation::Issued { doc, change, read, .. } => {
                    let first_text = client.after_withdrawal.get(doc).cloned().unwrap_or_default();
                    (doc, change, read, IssueKind::Stranded { withdrawn: client.withdrawn.clone(), first_text })
                }
                Observation::Reissued { doc, change, claim } => (doc, change, claim, IssueKind::Again),
                Observation::Withdrawn { doc, ids } => {
                    self.ever_withdrawn.merge(ids);
                    let text = host.inspect(|inspector| inspector.peek(doc).ok()).flatten();
                    client.after_withdrawal.insert(doc.clone(), text.unwrap_or_default().into());
                    continue;
                }
                _ => continue,
            };
            self.issues.push(Issue { doc: doc.clone(), peer, change: change.clone(), read: *read, kind });
        }
    }
}
