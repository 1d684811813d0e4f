//! The table that every peer holds, whichever folders it has: which blobs have been emptied, and which of those may go.
//!
//! An operator's *order* names the blobs of an entry that it has emptied the trash of. That deletes nothing, since another line may
//! have them. A *proof* says that none had, once the order was stable. [`Changes::tidy`](super::Changes::tidy) writes it.
//!
//! It also says who has unpacked a blob from a parcel, since a site with no link can ask nobody, and whose folder has been put back.
//! And it has the [offers](super::Changes::offer) of authors that cannot see whether their files are still listed.

use super::{Entry, Line, Row};
use crate::Blob;
use crate::blob::Tag;
use driftline_protocol::api::Firmness;
use driftline_protocol::identity::PeerId;
use std::collections::{BTreeMap, BTreeSet};

/// One emptying of one blob.
#[derive(Clone, Copy, Debug)]
pub struct Order {
    /// The number of the emptied entry's line.
    pub number: u64,
    /// Of that entry.
    pub id: u64,
    /// That line is in a table that this peer has.
    pub is_seen: bool,
    /// Of the less firm of that line and its order.
    pub firmness: Firmness,
    /// Of the line that proves that no table had the blob after this.
    pub proof: Option<Firmness>,
}

/// `E NUMBER ID TAG,TAG`, with tabs. It has no path and no whole hash, since peers without the folder get it too.
pub(super) fn order_line(number: u64, id: u64, blobs: impl Iterator<Item = Blob>) -> String {
    let tags = Vec::from_iter(blobs.map(|blob| blob.tag.to_string()));
    format!("E\t{number:x}\t{id:x}\t{}", tags.join(","))
}

/// `P NUMBER TAG`, with tabs.
pub(super) fn proof_line(number: u64, blob: Blob) -> String {
    format!("P\t{number:x}\t{}", blob.tag)
}

/// `C PEER TAG REPLACEMENTS`, with tabs. The last is left out if it is zero.
pub(super) fn copy_line(peer: PeerId, blob: Blob, replacements: usize) -> String {
    let rest = if replacements > 0 { format!("\t{replacements}") } else { String::new() };
    format!("C\t{}\t{}{rest}", peer.0, blob.tag)
}

/// `R PEER FOLDER`, with tabs. The second is the number that a copy of that peer's folder has taken.
pub(super) fn replacement_line(peer: PeerId, folder: u64) -> String {
    format!("R\t{}\t{folder:x}", peer.0)
}

/// Then the entry's line follows.
pub(super) const OFFER: &str = "A\t";

/// What the fleet's table says.
#[derive(Default)]
pub(super) struct Emptyings {
    orders: Vec<(Tag, Order)>,
    proofs: BTreeMap<(Tag, u64), Firmness>,
    numbers: BTreeSet<u64>,
    pub copies: BTreeSet<(Tag, PeerId, usize)>,
    pub replacements: BTreeSet<(PeerId, u64)>,
    /// By their lines.
    pub offers: BTreeMap<String, Entry>,
}

impl Emptyings {
    pub fn of(rows: &[Row]) -> Emptyings {
        let mut all = Emptyings::default();
        rows.iter().for_each(|row| _ = all.take(row));
        all
    }

    fn take(&mut self, &Row { ref text, is_operators, firmness }: &Row) -> Option<()> {
        let hex = |text| u64::from_str_radix(text, 16).ok();
        match Vec::from_iter(text.split('\t'))[..] {
            ["E", number, id, tags, ..] if is_operators => {
                let order = Order { number: hex(number)?, id: hex(id)?, is_seen: false, firmness, proof: None };
                self.orders.extend(tags.split(',').filter_map(Tag::parse).map(|tag| (tag, order)));
                self.numbers.insert(order.number);
            }
            ["P", number, tag, ..] => {
                let firmest = self.proofs.entry((Tag::parse(tag)?, hex(number)?)).or_insert(firmness);
                *firmest = firmness.max(*firmest);
            }
            ["C", peer, tag, ref rest @ ..] => {
                let replacements = rest.first().and_then(|it| it.parse().ok()).unwrap_or(0);
                self.copies.insert((Tag::parse(tag)?, PeerId(peer.parse().ok()?), replacements));
            }
            ["R", peer, folder, ..] => _ = self.replacements.insert((PeerId(peer.parse().ok()?), hex(folder)?)),
            ["A", ..] => _ = self.offers.insert(text.clone(), Entry::parse(text.strip_prefix(OFFER)?)?),
            _ => {}
        }
        Some(())
    }

    /// Whether the peers without its folder have been told of this emptied entry.
    pub fn tells_of(&self, emptied: &Line) -> bool {
        self.numbers.contains(&emptied.number)
    }

    /// Its own, and those that the `emptied` entries of the folders' tables are by themselves.
    pub fn orders<'a>(&self, emptied: impl Iterator<Item = &'a Line>) -> BTreeMap<Tag, Vec<Order>> {
        let of_lines = emptied.flat_map(|&Line { ref entry, number, firmness, .. }| {
            entry
                .contents
                .blobs()
                .map(move |blob| (blob.tag, Order { number, id: entry.id, is_seen: true, firmness, proof: None }))
        });
        let mut all = BTreeMap::<Tag, Vec<Order>>::new();
        for (tag, order) in self.orders.iter().copied().chain(of_lines) {
            let orders = all.entry(tag).or_default();
            match orders.iter_mut().find(|it| it.number == order.number) {
                Some(same) => (same.firmness, same.is_seen) = (same.firmness.min(order.firmness), order.is_seen),
                None => orders.push(Order { proof: self.proofs.get(&(tag, order.number)).copied(), ..order }),
            }
        }
        all
    }
}
