//! The moves that damage a disk: flipped bits, zeroed sectors, unreadable and vanished blobs, and lost commits.
//!
//! Half of the seeds spare one sound copy, as TigerBeetle's simulator does: that of a member which has all that the victim
//! has compacted. The others spare nothing, and an operator gives up a document that is damaged on every disk.

use super::Storm;
use crate::fleet::Crash;
use crate::host::Order;
use driftline_protocol::Inspector;
use driftline_protocol::change::Index;
use driftline_protocol::ledger::Standing;
use driftline_protocol::store::{Harm, Kind, Region};
use rand::Rng;
use rand::seq::IndexedRandom;
use std::time::Duration;

const HARMS: [Harm; 6] =
    [Harm::FlipBit, Harm::FlipBit, Harm::FlipBit, Harm::ZeroSector, Harm::Unreadable, Harm::Vanish];

/// Most bytes are in a few slots, so the others are aimed at.
const TARGETS: [Kind; 15] = [
    Kind::Segment,
    Kind::Segments,
    Kind::Base,
    Kind::Base,
    Kind::Journal,
    Kind::Journal,
    Kind::Stranded,
    Kind::OldCopy,
    Kind::Preview,
    Kind::Receipts,
    Kind::Reports,
    Kind::Unreported,
    Kind::Dates,
    Kind::Partial,
    Kind::Kept,
];

const OF_A_DOCUMENT: [Kind; 6] =
    [Kind::Base, Kind::Journal, Kind::Stranded, Kind::OldCopy, Kind::Preview, Kind::Unreported];

/// Chance would hardly ever hit both copies of these.
const KEPT_TWICE: [Kind; 10] = [
    Kind::Segments,
    Kind::Metadata,
    Kind::Metadata,
    Kind::Metadata,
    Kind::Head,
    Kind::Ledger,
    Kind::Council,
    Kind::Progress,
    Kind::Archive,
    Kind::Losses,
];

impl Storm {
    pub(super) fn damage(&mut self, peer: usize) -> bool {
        let peer = self.adrift.choose(&mut self.rng).copied().filter(|_| self.rng.random()).unwrap_or(peer);
        self.strike(peer, Storm::draw_places)
    }

    /// Several of its slots at once, since each is mended from the others.
    pub(super) fn damage_one_document(&mut self, peer: usize) -> bool {
        let peer = self.adrift.choose(&mut self.rng).copied().unwrap_or(peer);
        self.strike(peer, Storm::draw_slots_of_a_document)
    }

    /// A peer that was cut off is in contact just until it has stranded changes.
    pub(super) fn damage_in_mid_return(&mut self, _: usize) -> bool {
        let Some(&peer) = self.adrift.choose(&mut self.rng) else { return false };
        self.fleet.run_for(Duration::from_secs(self.rng.random_range(0..150)));
        self.heal(peer);
        let is_stranded = (0..400).any(|_| {
            self.fleet.run_for(Duration::from_millis(150));
            self.fleet.inspect(peer, |it| it.health().all_stranded) > Some(0)
        });
        if is_stranded {
            self.fleet.run_for(Duration::from_millis(self.rng.random_range(0..2) * self.rng.random_range(0..5000)));
            self.fleet.isolate(&[peer]);
            self.adrift.push(peer);
            (0..self.rng.random_range(0..4)).for_each(|_| _ = self.write(peer));
        }
        let draw = if self.rng.random() { Storm::draw_places } else { Storm::draw_slots_of_a_document };
        is_stranded && self.strike(peer, draw)
    }

    fn strike(&mut self, peer: usize, draw_places: fn(&mut Storm, usize) -> Vec<Region<'static>>) -> bool {
        if self.spares_a_copy && !self.spare_another_than(peer) || !self.may_lose_disk(peer, Vec::new()) {
            return false;
        }
        let standing = (0..self.invited).find_map(|via| self.fleet.standing(via, peer));
        // The only voter would go on deciding what its heir never reads.
        if self.council_lost_its_disk || self.rng.random_bool(0.4) {
            self.fleet.stop(peer);
        } else if self.rng.random_ratio(1, 3) {
            // That may be in the middle of a flush.
            self.fleet.crash(peer, Crash::TornWrite);
        }
        let harm = *HARMS.choose(&mut self.rng).expect("not empty");
        let is_done = (0..8).any(|_| {
            let places = draw_places(self, peer);
            !places.is_empty() && self.fleet.damage(peer, harm, &places)
        });
        if is_done {
            if self.fleet.may_lack_reports(peer) {
                self.writers.forget(peer);
            }
            for (name, is_so) in [
                ("fuzz: damage to a peer that is cut off", self.adrift.contains(&peer)),
                ("fuzz: damage to a removed peer", standing == Some(Standing::Removed)),
                ("fuzz: damage to a running peer", self.fleet.is_awake(peer)),
            ] {
                *self.counts.entry(name).or_default() += u64::from(is_so);
            }
        }
        if self.rng.random() {
            self.restart(peer);
            self.write(peer);
        }
        is_done
    }

    pub(super) fn give_up(&mut self, _: usize) -> bool {
        let doc = self.documents.choose(&mut self.rng).expect("not empty").clone();
        self.order(Order::GiveUp(doc), &[])
    }

    /// What is still damaged may wait for the member that is away. If every member's copy is, the operator gives it up.
    pub(super) fn give_up_the_hopeless(&mut self, host: usize) {
        if self.spares_a_copy || !(0..self.invited).any(|peer| self.fleet.was_damaged(peer)) {
            return;
        }
        for _ in 0..2 {
            self.fleet.settle();
            if (0..self.invited).any(|peer| !self.fleet.damaged(peer).is_empty()) {
                self.fleet.keep_away(None);
            }
        }
        self.restore_council();
        self.give_up_what_nobody_has(host);
    }

    /// For a fleet that has long been in contact. Returns whether there was any such document.
    pub(super) fn give_up_what_nobody_has(&mut self, host: usize) -> bool {
        let (mut members, mut docs) = (self.fleet.in_good_standing(), self.fleet.damaged(host));
        // A newcomer that has been refused has no document at all, and so no damaged one.
        members.retain(|&peer| self.fleet.standing(host, peer).is_some());
        docs.retain(|doc| {
            members.iter().all(|&peer| self.fleet.damaged(peer).contains(doc) || !self.fleet.holds(peer, doc))
        });
        for doc in &docs {
            *self.counts.entry("fuzz: a document is damaged on every disk").or_default() += 1;
            self.fleet.order(host, Order::GiveUp(doc.clone()));
        }
        !docs.is_empty()
    }

    fn draw_places(&mut self, peer: usize) -> Vec<Region<'static>> {
        match self.rng.random_range(0..11) {
            0..3 => vec![Region::Log],
            3..5 => vec![Region::Anywhere],
            5 => vec![Region::Anywhere; self.rng.random_range(2..20)],
            6 => {
                let kind = KEPT_TWICE.choose(&mut self.rng).expect("not empty");
                vec![Region::BothCopies(kind.slot(self.rng.random_range(0..5) * self.rng.random_range(0..2)))]
            }
            _ => {
                let kind = TARGETS.choose(&mut self.rng).expect("not empty");
                let of_a_document = self.rng.random_range(0..self.documents.len() as u32);
                let segments = if *kind == Kind::Segment { self.fleet.segments_on_disk(peer) } else { Vec::new() };
                vec![Region::Slot(kind.slot(segments.choose(&mut self.rng).copied().unwrap_or(of_a_document)))]
            }
        }
    }

    fn draw_slots_of_a_document(&mut self, peer: usize) -> Vec<Region<'static>> {
        let mut slots = self.fleet.slots_on_disk(peer, &OF_A_DOCUMENT);
        let number = slots.choose(&mut self.rng).map(|slot| slot.number);
        slots.retain(|slot| Some(slot.number) == number && self.rng.random());
        let others = self.fleet.slots_on_disk(peer, &[Kind::Receipts, Kind::Reports, Kind::Layer]);
        slots.extend(others.into_iter().filter(|_| self.rng.random_bool(0.1)));
        let mut twice = self.fleet.slots_on_disk(peer, &KEPT_TWICE);
        twice.retain(|slot| slot.kind != Kind::Metadata || Some(slot.number) == number);
        let both = twice.choose(&mut self.rng).copied().filter(|_| self.rng.random_bool(0.25));
        slots.into_iter().map(Region::Slot).chain(both.map(Region::BothCopies)).collect()
    }

    /// Makes sure of a member with a sound disk that holds all that `peer` has read of. It is spared until the calm.
    fn spare_another_than(&mut self, peer: usize) -> bool {
        let newest = |inspector: &mut Inspector| inspector.ledger().map(|it| it.newest().index);
        let Some(newest) = self.fleet.inspect(peer, newest).map(|newest| newest.unwrap_or(Index(0))) else {
            return false;
        };
        let mut candidates = self.spared.map_or_else(|| self.fleet.in_good_standing(), |spared| vec![spared]);
        candidates.retain(|&other| {
            let holds_it = self.fleet.inspect(other, |it| it.health().held >= newest && it.health().damaged.is_empty());
            other != peer && !self.expelled.contains(&other) && holds_it == Some(true)
        });
        let chosen = candidates.choose(&mut self.rng).copied();
        self.spared = self.spared.or(chosen);
        chosen.is_some()
    }
}
