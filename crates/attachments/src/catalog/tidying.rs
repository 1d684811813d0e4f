//! What may be done only once a checkpoint is stable: clearing the lines that have left, and proving that a blob may go.
//!
//! Every member has seen a stable line, and all that it wrote before is in the newest checkpoint. Take a peer that holds all of
//! that checkpoint, in every folder, and finds a blob only in emptied lines that are stable. Then no member can still see a line
//! from which to list the blob again, and none has done so unseen. Only a new addition can, whose author has the bytes.

use super::departures::{Ended, Mark};
use super::emptyings::{OFFER, order_line, proof_line};
use super::{Catalog, Changes, Entry, Line, Order, State};
use driftline_protocol::api::Firmness::{self, Stable};
use driftline_protocol::identity::PeerId;
use std::collections::BTreeSet;

impl Catalog {
    /// The lines that are marked as having left, and whose heirs have yet to come.
    fn heirless(&self) -> impl Iterator<Item = &Line> {
        let files = self.live.values().chain(self.trash.values()).take_while(|_| !self.marked_ids.is_empty());
        let lines = files.flat_map(|file| &file.lines);
        lines.map(|line| &**line).filter(|line| !self.marks_of(line).is_empty())
    }

    /// The emptied lines of this peer's that the fleet's table lacks, as do those of folder format 12.
    fn untold(&self, by: PeerId) -> impl Iterator<Item = &Line> {
        self.emptied_lines().filter(move |line| line.entry.stamp.by == by && !self.emptyings.tells_of(line))
    }

    /// Whether [`Changes::tell_of_emptyings`] has anything to do for this peer.
    pub fn has_untold_emptyings(&self, by: PeerId) -> bool {
        self.untold(by).next().is_some()
    }

    /// Whether the bytes of any file have ever been let go.
    pub fn has_proofs(&self) -> bool {
        self.orders.values().flatten().any(|it| it.proof.is_some())
    }

    /// Whether [`Changes::tidy`] will have anything to do when more is stable.
    pub fn is_untidy(&self) -> bool {
        let is_unproven = |blob| !self.keeps(blob) && self.orders(blob).iter().any(|it| it.proof.is_none());
        !self.left.is_empty()
            || !self.emptyings.offers.is_empty()
            || self.has_crossed_renames()
            || self.emptied_lines().any(|line| line.entry.contents.blobs().any(is_unproven))
            || self.heirless().next().is_some()
    }
}

impl Changes<'_> {
    /// For an author that does not hold the entry's folder: [`Changes::tidy`] is to list it again if no table has a trace of it.
    pub fn offer(&mut self, entry: &Entry) {
        self.fleets_table().add.push(format!("{OFFER}{}", entry.line()));
    }

    /// For an operator.
    pub fn tell_of_emptyings(&mut self, by: PeerId) {
        for Line { number, entry, .. } in self.catalog.untold(by) {
            self.fleets_table().add.push(order_line(*number, entry.id, entry.contents.blobs()));
        }
    }

    /// Only for a member that holds every folder and all of the newest checkpoint, whose stable one every member has acknowledged.
    /// Any such may do it, and one is enough. Repeat it until nothing changes.
    pub fn tidy(&mut self) {
        let catalog = self.catalog;
        let mut offered = BTreeSet::new();
        for (line, entry) in &catalog.emptyings.offers {
            self.fleets_table().remove.push(line.clone());
            if entry.state == State::Live && !catalog.has_a_trace_of(entry) {
                offered.extend(entry.contents.blobs());
                self.add_as_it_was(entry, &entry.line());
            }
        }
        let is_stable = |marks: &[Mark]| marks.iter().any(|it| it.firmness == Stable);
        // A peer that loses sight of the file must first have had the chance to spare it.
        let is_known = |order: &Order| order.proof.is_none_or(|it| it == Stable);
        for Ended { line, heir } in &catalog.left {
            let (marks, Some(heir)) = (catalog.marks_of(line), heir.as_ref().filter(|it| it.firmness == Stable)) else {
                continue;
            };
            if marks.is_empty() {
                self.mark(line, &heir.path);
            } else if is_stable(marks) && line.entry.contents.blobs().flat_map(|it| catalog.orders(it)).all(is_known) {
                self.remove_unchecked(line);
            }
        }
        // The heir is lost, as with its author's disk, so the file has stayed where it was.
        for line in catalog.heirless() {
            let marks = catalog.marks_of(line).iter().filter(|it| it.firmness == Stable);
            marks.for_each(|mark| self.table_unchecked(&line.entry.path).remove.push(mark.text.clone()));
        }
        let emptied = BTreeSet::from_iter(catalog.emptied_lines().flat_map(|line| line.entry.contents.blobs()));
        for blob in emptied.into_iter().filter(|&blob| !catalog.keeps(blob) && !offered.contains(&blob)) {
            let orders = catalog.orders(blob);
            if orders.iter().map(|it| it.firmness).min() == Some(Firmness::Stable) {
                let unproven = orders.iter().filter(|it| it.proof.is_none());
                unproven.for_each(|order| self.fleets_table().add.push(proof_line(order.number, blob)));
            }
        }
    }
}
