//! A model of the core's parcels. Each has one table and some enclosures, and the laptops of a site share the other's last word.

use crate::fleet::Fleet;
use crate::tables::{Seat, TABLES, Table};
use driftline_attachments::Blob;
use driftline_protocol::api::{Awaited, Wish};
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;
use std::rc::Rc;

/// What a laptop says of itself in each parcel of a pack.
pub struct Word {
    number: usize,
    from: usize,
    seat: Seat,
    wishes: Vec<Wish>,
}

#[derive(Clone)]
pub struct Parcel {
    /// A site.
    pub to: usize,
    word: Rc<Word>,
    table: Table,
    enclosed: Vec<Blob>,
    /// Its sender, whose parcels count for nothing once it is retired.
    sender: driftline_protocol::identity::PeerId,
}

#[derive(Default)]
pub struct Post {
    /// By the site that has read it, and the one that it is from.
    words: BTreeMap<[usize; 2], Rc<Word>>,
    /// All that were ever packed.
    pub parcels: Vec<Parcel>,
}

impl Post {
    pub fn wishes_at(&self, site: usize) -> Vec<Wish> {
        self.words.range([site, 0]..[site + 1, 0]).flat_map(|(_, word)| &word.wishes).copied().collect()
    }
}

impl Fleet {
    /// As the driver does.
    pub fn pack(&mut self, peer: usize, to: usize) -> Vec<Parcel> {
        let (keeper, from) = (&self.peers[peer].keeper, self.peers[peer].site);
        let theirs = self.post.words.get(&[from, to]);
        let lines = self.tables.lines_lacked(peer, theirs.map(|it| &it.seat));
        let awaited = Awaited { lines, wishes: theirs.map(|it| it.wishes.clone()).unwrap_or_default() };
        let its_peers = self.peers.iter().filter(|it| it.site == to).map(|it| it.id).collect();
        let copies = keeper.copies_to_tell(&awaited, &its_peers);
        let replacements = keeper.replacements_of(self.peers[peer].id);
        self.change(peer, |changes| {
            copies.into_iter().for_each(|blob| changes.note_copy(blob, replacements));
            Ok(())
        });
        let keeper = &self.peers[peer].keeper;
        let (number, seat) = (self.post.parcels.len(), self.tables.seats[peer].clone());
        let word = Rc::new(Word { number, from, seat, wishes: keeper.wishes(&awaited.wishes) });
        let sender = self.peers[peer].id;
        let mut parcels = TABLES.map(|table| Parcel { to, word: word.clone(), table, enclosed: Vec::new(), sender });
        for blob in keeper.owed_to(&awaited).blobs {
            parcels[*[0, 1, 2, 3].choose(&mut self.rng).unwrap()].enclosed.push(blob);
        }
        self.post.parcels.extend(parcels.clone());
        parcels.into()
    }

    /// Returns how many of its enclosures were new and could be kept, and how many could not.
    pub fn unpack(&mut self, peer: usize, parcel: &Parcel) -> [usize; 2] {
        let Parcel { to, word, table, enclosed, sender } = parcel;
        if self.peers.iter().all(|it| it.id != *sender) {
            return [0, 0];
        }
        let last = self.post.words.entry([*to, word.from]).or_insert_with(|| word.clone());
        if last.number < word.number {
            *last = word.clone();
        }
        self.tables.share_from(&word.seat, peer, *table, usize::MAX);
        self.read_tables(peer);
        let errands = self.post.wishes_at(*to);
        self.peers.iter_mut().filter(|it| it.site == *to).for_each(|it| it.keeper.set_errands(&errands));
        let mut counts = [0, 0];
        for &blob in enclosed {
            if !self.peers[peer].keeper.store().is_whole(blob) {
                let draft = self.upload(peer, &self.contents[&blob].clone());
                let is_kept = draft.is_some_and(|draft| self.peers[peer].keeper.receive(&draft).is_ok());
                counts[usize::from(!is_kept)] += 1;
                if !is_kept {
                    continue;
                }
            }
            let replacements = self.peers[peer].keeper.replacements_of(self.peers[peer].id);
            self.change(peer, |changes| {
                changes.note_copy(blob, replacements);
                Ok(())
            });
        }
        (0..self.peers.len()).for_each(|it| self.advance(it));
        counts
    }
}
