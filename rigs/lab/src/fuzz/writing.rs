//! The fuzzer's edits. No character is written twice, so each can be followed, and they crowd the same few places.

use super::places::Places;
use crate::fleet::{Fleet, Reading};
use driftline_text::Splice;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

/// Characters of one, two, three and four bytes.
fn character(number: u32) -> char {
    let code = match number {
        0..26 => u32::from('a') + number,
        26..52 => u32::from('A') + number - 26,
        52..116 => 0x410 + number - 52,
        _ if number.is_multiple_of(5) => 0x20000 + number,
        _ => 0x4E00 + number,
    };
    char::from_u32(code).expect("no seed writes enough to reach the surrogates")
}

#[derive(Default)]
pub struct Writers {
    written: u32,
    /// Where the last edit ended, on whichever peer and in whichever document.
    last_place: usize,
    /// Readings to base later edits on.
    earlier: Vec<(usize, Reading)>,
    pub places: Places,
}

impl Writers {
    pub fn fresh_text(&mut self, characters: u32) -> String {
        self.written += characters;
        (self.written - characters..self.written).map(character).collect()
    }

    /// Forgets this peer's readings, which only the disk that gave them can vouch for.
    pub fn forget(&mut self, peer: usize) {
        self.earlier.retain(|(reader, _)| *reader != peer);
        self.places.forget(peer);
    }

    /// One client request.
    pub fn write(&mut self, rng: &mut SmallRng, fleet: &mut Fleet, peer: usize, doc: &str) {
        if fleet.is_reader(peer) {
            return fleet.tempt(peer, doc);
        }
        let Some(now) = fleet.read(peer, doc) else { return fleet.create(peer, doc) };
        let (mut length, first) = (now.text.chars().count(), self.written);
        let is_saved = match rng.random_range(0..20) {
            0 | 1 => fleet.append_to(peer, &now, &self.fresh_text(rng.random_range(1..4))),
            2..5 => {
                let own: Vec<_> =
                    self.earlier.iter().filter(|(reader, then)| *reader == peer && then.doc == now.doc).collect();
                let base = own[own.len().saturating_sub(3)..].choose(rng).map_or(&now, |(_, then)| then).clone();
                let patch = self.patch(rng, &mut base.text.chars().count());
                self.places.deletes(&base.text, std::slice::from_ref(&patch));
                fleet.edit_from(peer, &base, patch)
            }
            kind => {
                let patches = Vec::from_iter((0..if kind < 7 { 3 } else { 1 }).map(|_| self.patch(rng, &mut length)));
                self.places.deletes(&now.text, &patches);
                fleet.edit(peer, &now, patches)
            }
        };
        let fresh = Vec::from_iter((first..self.written).map(character));
        self.note_typed(fleet, peer, &now, &fresh, is_saved);
        self.earlier.push((peer, now));
    }

    /// An append whose sync takes its time. Returns its text if it was saved.
    pub fn append_patiently(&mut self, fleet: &mut Fleet, peer: usize, now: &Reading) -> Option<String> {
        let text = self.fresh_text(1);
        let is_saved = fleet.append_patiently(peer, now, &text);
        self.note_typed(fleet, peer, now, &Vec::from_iter(text.chars()), is_saved);
        is_saved.then_some(text)
    }

    /// One request of these patches, on a text that was just read. Says whether it was saved.
    pub fn edit(&mut self, fleet: &mut Fleet, peer: usize, now: &Reading, patches: Vec<Splice>) -> bool {
        let fresh = Vec::from_iter(patches.iter().flat_map(|patch| patch.inserted.chars()));
        self.places.deletes(&now.text, &patches);
        let is_saved = fleet.edit(peer, now, patches);
        self.note_typed(fleet, peer, now, &fresh, is_saved);
        is_saved
    }

    /// Goes back to a text that this peer has shown. What comes back has new characters, so that each can still be followed.
    pub fn restore(&mut self, rng: &mut SmallRng, fleet: &mut Fleet, peer: usize, doc: &str) -> bool {
        const LONGEST_BYTES: usize = 600;
        let Some(now) = fleet.read(peer, doc).filter(|now| now.text.len() < LONGEST_BYTES) else { return false };
        let own = self.earlier.iter().filter(|(reader, then)| *reader == peer && then.doc == now.doc);
        let own = Vec::from_iter(own.map(|(_, then)| &then.text).filter(|text| text.len() < LONGEST_BYTES));
        let Some(then) = own.choose(rng).map(|&text| text.clone()) else { return false };
        let (mut rest, mut patches, mut position, mut missing) = (now.text.as_str(), Vec::new(), 0, 0);
        for wanted in then.chars().map(Some).chain([None]) {
            let Some((added, later)) = wanted.map_or(Some((rest, "")), |wanted| rest.split_once(wanted)) else {
                missing += 1;
                continue;
            };
            if missing > 0 || !added.is_empty() {
                let inserted = self.fresh_text(missing).into();
                patches.push(Splice { position, deleted: added.chars().count(), inserted });
            }
            (rest, position, missing) = (later, position + missing as usize + 1, 0);
        }
        let fresh = Vec::from_iter(patches.iter().flat_map(|patch| patch.inserted.chars()));
        self.places.deletes(&now.text, &patches);
        let is_saved = fleet.restore_version(peer, &now, patches);
        self.note_typed(fleet, peer, &now, &fresh, is_saved);
        is_saved
    }

    /// One patch to the text of an earlier reading.
    pub fn edit_from(&mut self, fleet: &mut Fleet, peer: usize, base: &Reading, patch: Splice) -> bool {
        let fresh = Vec::from_iter(patch.inserted.chars());
        self.places.deletes(&base.text, std::slice::from_ref(&patch));
        let is_saved = fleet.edit_from(peer, base, patch);
        self.note_typed(fleet, peer, base, &fresh, is_saved);
        is_saved
    }

    fn note_typed(&mut self, fleet: &Fleet, peer: usize, now: &Reading, fresh: &[char], is_saved: bool) {
        self.places.typed(peer, fresh.iter().copied());
        if let Some(text) = fleet.after_own_edit(peer).filter(|_| is_saved) {
            self.places.saved(peer, &now.doc, fresh, text);
        }
    }

    /// A patch that fits a text of this `length`, which it then updates.
    fn patch(&mut self, rng: &mut SmallRng, length: &mut usize) -> Splice {
        let position = if rng.random_bool(0.4) { self.last_place.min(*length) } else { rng.random_range(0..=*length) };
        let (deleted, inserted) = match rng.random_range(0..100) {
            0 => (*length, 0),
            1..4 => (0, rng.random_range(5..40)),
            4..14 => (rng.random_range(1..4), rng.random_range(1..4)),
            _ if rng.random_range(0..*length + 12) >= 12 => (rng.random_range(1..5), 0),
            _ => (0, rng.random_range(1..4)),
        };
        let deleted = deleted.min(*length - position);
        (*length, self.last_place) = (*length - deleted + inserted as usize, position + inserted as usize);
        Splice { position, deleted, inserted: self.fresh_text(inserted).into() }
    }
}
