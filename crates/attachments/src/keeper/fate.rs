//! The two judgements about a blob that is here: whether it may be deleted, and whether another site has it.
//!
//! **Bytes are deleted only on proof.** An operator must have emptied the trash of them, and the fleet's table must have the
//! [proof](crate::catalog::Changes::tidy) that no line had them once that was stable. A line that is missing here proves nothing,
//! since its table may be damaged, late, or of a folder that this peer does not hold.
//!
//! A proof stands for good, and the same bytes can be listed again. So a peer notes that it has added them, or has seen them listed
//! since, and then keeps them until a later emptying is proven, even if their line has gone out of its sight.

use super::Keeper;
use crate::Blob;
use crate::catalog::{Order, State};
use crate::exchange::{Aim, When};
use crate::store::{Disk, Note};
use driftline_protocol::api::Firmness;
use driftline_protocol::identity::PeerId;

impl<D: Disk> Keeper<D> {
    fn is_spared(&self, blob: Blob, order: &Order) -> bool {
        self.store.has_note(blob, Note::Spared(order.number))
    }

    /// Nothing that is known here has wanted it since its last emptying.
    fn is_emptied(&self, blob: Blob) -> bool {
        let orders = self.catalog.orders(blob);
        let is_pin = |note| matches!(note, Note::Added(id) if orders.iter().all(|it| it.id != id));
        orders.iter().any(|order| !self.is_spared(blob, order))
            && !self.catalog.keeps(blob)
            && !self.store.notes(blob).any(is_pin)
    }

    /// Unless this is false, a site that asks for it should get it, even if no table here lists it.
    pub fn may_be_needed(&self, blob: Blob) -> bool {
        !(self.is_doomed(blob) || self.is_emptied(blob) && self.vantage.held.is_all())
    }

    pub(super) fn is_doomed(&self, blob: Blob) -> bool {
        self.is_emptied(blob) && self.catalog.orders(blob).iter().all(|it| it.proof.is_some())
    }

    /// Notes the proofs that it has outlived. Returns whether the disk has taken that.
    pub(super) fn spare(&mut self, blob: Blob) -> bool {
        let mut proven = self.catalog.orders(blob).iter().filter(|it| it.proof.is_some()).peekable();
        // A peer that is behind may have a proof, and still the line that was emptied.
        let is_back = proven.peek().is_some() && self.vantage.is_current && self.catalog.has_come_back(blob);
        !is_back || proven.all(|order| self.store.note(blob, Note::Spared(order.number), "").is_ok())
    }

    /// Sums up whatever may have taken the copies of other sites. It is zero if nothing has.
    pub(super) fn doubts(&self, blob: Blob) -> u64 {
        let orders = self.catalog.orders(blob).iter().map(|it| it.number.rotate_left(it.proof.is_some().into()));
        let departures = Some(self.departures()).filter(|&it| it > 0 && !self.has_a_known_holder(blob));
        orders.fold(departures.unwrap_or(0), u64::wrapping_add)
    }

    /// It rises whenever the fleet has lost a disk, and is zero until then.
    fn departures(&self) -> u64 {
        let replacements = self.crew.replacements.values().sum::<usize>() + self.catalog.replacements().len();
        // They are counted apart, since a revocation can take a line away.
        self.crew.gone.len() as u64 + ((replacements as u64) << u32::BITS)
    }

    /// It rises whenever another folder takes that peer's place: once when the ledger says so, and once if the peer does.
    pub fn replacements_of(&self, peer: PeerId) -> usize {
        let told = self.catalog.replacements().range((peer, 0)..=(peer, u64::MAX)).count();
        told + self.crew.replacements.get(&peer).unwrap_or(&0)
    }

    /// Whether it can be counted on for the bytes that it has added.
    pub(super) fn has_its_first_disk(&self, peer: PeerId) -> bool {
        !self.crew.gone.contains(&peer) && self.replacements_of(peer) == 0
    }

    /// Whoever added it is a member at another site. No note says who gave an answer, so that may be any peer that has gone.
    fn has_a_known_holder(&self, blob: Blob) -> bool {
        let is_ours = |note| matches!(note, Note::Added(_) | Note::Carried | Note::Delivered(_));
        let mut adders = self.catalog.adders(blob).peekable();
        // What no table here lists has only been passed on, unless it has a note.
        adders.peek().is_none() && !self.store.notes(blob).any(is_ours)
            || adders.any(|(by, _)| self.crew.is_elsewhere(by) && self.has_its_first_disk(by))
    }

    /// Returns whether the disk has taken that.
    pub(super) fn note_whom_it_is_carried_for(&mut self, blob: Blob) -> bool {
        let is_carried = self.store.has_note(blob, Note::Carried);
        let mut adders = self.catalog.adders(blob).filter(|(by, _)| is_carried && self.crew.here.contains(by));
        adders.all(|(by, id)| self.store.note(blob, Note::CarriedFor(by, id), "").is_ok())
    }

    /// Its line has gone with its author's revocation. The core warns of that line until an operator has decided about it.
    fn is_revoked(&self, blob: Blob) -> bool {
        let verdict = |note| match note {
            Note::CarriedFor(by, id) => Some(self.crew.revoked.contains(&by) && !self.catalog.has_sent_away(id)),
            Note::Added(_) => Some(false),
            _ => None,
        };
        let are_all_revoked = self.store.notes(blob).filter_map(verdict).min() == Some(true);
        are_all_revoked && self.vantage.is_complete && !self.catalog.keeps(blob)
    }

    /// Which answers count.
    pub(super) fn when(&self, blob: Blob) -> When {
        Some(self.doubts(blob)).filter(|&it| it != 0).map_or(When::Ever, When::Now)
    }

    /// By the word of the peer that unpacked it. That has no date, so it does not count once the blob has been emptied.
    pub(super) fn has_come_by_parcel(&self, blob: Blob) -> bool {
        self.catalog.orders(blob).is_empty() && self.unpackers(blob).any(|it| self.crew.is_elsewhere(it))
    }

    /// Those that have said so from the folder that they have now.
    pub(super) fn unpackers(&self, blob: Blob) -> impl Iterator<Item = PeerId> {
        let still_count = self.catalog.unpackers(blob).filter(|&(by, then)| then >= self.replacements_of(by));
        still_count.map(|(by, _)| by)
    }

    /// It has been at another site, by a note or because it came from there.
    pub(super) fn has_ever_left(&self, blob: Blob) -> bool {
        let has = |test: fn(Note) -> bool| self.store.notes(blob).any(test);
        // Folder format 12 did not note what a shipmate had sent.
        let is_ours =
            || self.catalog.uses(blob).any(|it| it.state == State::Live && self.crew.here.contains(&it.stamp.by));
        has(|it| matches!(it, Note::Delivered(_)))
            || !has(|it| matches!(it, Note::Added(_) | Note::Carried)) && !is_ours()
    }

    pub(super) fn is_delivered(&self, blob: Blob) -> bool {
        let doubts = self.doubts(blob);
        let is_noted = self.store.notes(blob).any(|it| matches!(it, Note::Delivered(_)));
        if is_noted {
            self.store.has_note(blob, Note::Delivered(doubts))
        } else {
            doubts == 0 && self.has_ever_left(blob)
        }
    }

    /// Whether a copy that another site tells of now is sure to outlast the emptyings that are known here.
    pub(super) fn may_ask(&self, blob: Blob) -> bool {
        let orders = self.catalog.orders(blob);
        let is_being_added = |note| matches!(note, Note::Added(id) if self.adding.contains(&id));
        // An order can come before its folder's table, and the line that it is about then only seems to keep the blob.
        let is_outlived = |order: &Order| self.catalog.uses(blob).any(|it| order.is_seen || it.id != order.id);
        let is_known_to_all = |order: &Order| order.firmness == Firmness::Stable && self.vantage.is_current;
        // A proof can be made until a checkpoint has the line that keeps the blob.
        orders.is_empty()
            || self.catalog.is_cut(blob)
                && !self.store.notes(blob).any(is_being_added)
                && orders.iter().all(|it| is_outlived(it) || is_known_to_all(it))
    }

    /// All but what is wanted of it.
    pub(super) fn judge(&self, blob: Blob) -> Aim {
        if !self.store.is_whole(blob) {
            return Aim::default();
        }
        let (orders, is_delivered) = (self.catalog.orders(blob), self.is_delivered(blob));
        // Until the proof, a peer with some folders cannot tell that it is not listed in another.
        let is_unwanted =
            self.is_doomed(blob) || self.is_emptied(blob) && (self.vantage.held.is_all() || self.has_ever_left(blob));
        let is_at_stake = !is_delivered && !is_unwanted && !self.is_revoked(blob);
        let is_listed = self.catalog.uses(blob).next().is_some();
        Aim {
            want: None,
            is_at_stake,
            asks: (is_at_stake && self.may_ask(blob)).then(|| self.when(blob)),
            is_a_copy: orders.iter().all(|order| is_listed && (order.proof.is_none() || self.is_spared(blob, order))),
            delivered: is_delivered.then(|| self.when(blob)),
        }
    }
}
