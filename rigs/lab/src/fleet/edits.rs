//! Every edit as its client made it, and what each version of it deletes. All ids here are first ids.

use super::Fleet;
use super::orders::Order;
use driftline_protocol::api::{Observation, Output};
use driftline_protocol::change::{Change, Index};
use driftline_text::{Edit, Id, Span, Version};
use std::collections::BTreeMap;
use std::sync::Arc;

/// One client's edit.
pub(super) struct Made {
    pub author: usize,
    pub ids: Span,
    pub inserts: Vec<Insert>,
    /// By the claim that the version was issued under, which is zero for the first.
    pub targets: BTreeMap<Index, Version>,
}

pub(super) struct Insert {
    pub ids: Span,
    pub text: String,
    pub anchor: Option<Id>,
    pub footing: Option<Id>,
}

/// By document, and by first id.
#[derive(Default)]
pub(super) struct Edits(pub BTreeMap<Arc<str>, BTreeMap<Id, Made>>);

impl Edits {
    /// The edits that were made to delete an anchor of the one with this first id.
    pub fn deleters_of_anchors(&self, doc: &str, edit: Id) -> Version {
        let Some((all, made)) = self.0.get(doc).and_then(|all| Some((all, all.get(&edit)?))) else {
            return Version::default();
        };
        let anchors = Version::from_iter(made.inserts.iter().filter_map(|it| it.anchor.map(Span::from)));
        all.values().filter(|it| it.targets[&Index(0)].overlaps(&anchors)).map(|it| it.ids).collect()
    }
}

fn targets(change: &Change) -> Version {
    Vec::from_iter(change.edits.iter().filter(|edit| matches!(edit, Edit::Delete { .. })).flat_map(Edit::names)).into()
}

impl Fleet {
    pub(super) fn note_edits(&mut self, peer: usize, outputs: &[Output]) {
        let host = &mut self.machines[peer].host;
        let (late, renumberings) = (std::mem::take(&mut host.late_outputs), &host.record.renumberings);
        for output in late.iter().chain(outputs) {
            match output {
                Output::Observation(Observation::Issued { doc, change, footings, .. }) => {
                    let change = renumberings.under_first_ids(change);
                    let anchored = change.edits.iter().filter_map(|edit| match edit {
                        Edit::Insert { anchor, text, .. } => Some((edit.span(), text.to_string(), *anchor)),
                        Edit::Delete { .. } => None,
                    });
                    let footings = footings.iter().map(|footing| footing.map(|id| renumberings.first_id(id)));
                    let inserts = anchored.zip(footings).map(|((ids, text, anchor), footing)| Insert {
                        ids,
                        text,
                        anchor,
                        footing,
                    });
                    let (ids, targets) = (change.span(), [(Index(0), targets(&change))].into());
                    let made = Made { author: peer, ids, inserts: inserts.collect(), targets };
                    self.edits.0.entry(doc.clone()).or_default().insert(ids.start, made);
                }
                Output::Observation(Observation::Reissued { doc, change, claim }) => {
                    let change = renumberings.under_first_ids(change);
                    if let Some(made) = self.edits.0.get_mut(doc).and_then(|all| all.get_mut(&change.span().start)) {
                        made.targets.insert(*claim, targets(&change));
                    }
                }
                _ => {}
            }
        }
    }

    /// Holds the footings that the peer has just noted against its texts before and after the poll.
    pub(super) fn check_footings(&mut self, peer: usize, outputs: &[Output]) {
        let machine = &mut self.machines[peer];
        for output in outputs {
            let Output::Observation(Observation::Issued { doc, change, settled, .. }) = output else { continue };
            let Some(cut) = self.setup.fleet_record.cut_of(*settled) else { continue };
            let later = machine.host.inspect(|it| Some(Order::of(it.peek_ids(doc).ok()?))).flatten();
            let Some((earlier, later)) = machine.orders.last_shown(doc).zip(later) else { continue };
            let made = &self.edits.0[doc][&machine.host.record.renumberings.first_id(change.span().start)];
            let ground = later.ids().intersection(&cut);
            let is_all_that_happened = earlier.ids().intersection(&cut).without(&made.targets[&Index(0)]) == ground
                && earlier.turned_pairs(&later).is_empty();
            for insert in made.inserts.iter().filter(|_| is_all_that_happened).take(8) {
                let due = match (insert.anchor, later.position(insert.ids.start)) {
                    (anchor, _) if anchor.is_none_or(|anchor| cut.contains(anchor)) => anchor,
                    (_, Some(at)) => later.last_before(at, &ground),
                    _ => continue,
                };
                if insert.footing != due {
                    let footing = insert.footing;
                    machine
                        .host
                        .record
                        .fail(self.now, format!("gives {:?} the footing {footing:?}, for {due:?}", insert.ids));
                }
            }
        }
    }
}
