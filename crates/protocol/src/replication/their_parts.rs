//! What a neighbour has of transfers that were cut short, and the bases on their way that it may come to have parts of.

use super::context::LinkContext;
use super::message::TransferLane;
use crate::catch_up::{Brings, Fingerprint, NamedPart, Prefix, Shipment};
use crate::change::DocId;
use crate::documents::Documents;
use crate::identity::PeerId;
use crate::network::{Channel, LinkId};
use crate::time::Time;
use std::time::Duration;

/// No sound subscription names more, and each may cost a pass through a base.
const MOST_NAMED: usize = 16;
/// Time for a base that has arrived to be decoded and saved.
const KEPT_AFTER_ARRIVAL: Duration = Duration::from_secs(60);

/// As its subscription named them.
#[derive(Default)]
pub struct TheirParts(Vec<(DocId, Brings, Prefix)>);

impl TheirParts {
    pub fn new(named: &[NamedPart], documents: &Documents) -> TheirParts {
        let known = named.iter().filter_map(|it| Some((documents.catalog.find(&it.doc)?, it.brings, it.prefix)));
        TheirParts(known.take(MOST_NAMED).collect())
    }

    pub fn has_any_of(&self, doc: DocId) -> bool {
        self.0.iter().any(|&(of, ..)| of == doc)
    }

    /// The longest that these bytes begin with.
    pub fn find(&self, doc: DocId, brings: Brings, bytes: &[u8]) -> Option<Prefix> {
        let alike = self.0.iter().filter(|named| (named.0, named.1) == (doc, brings)).map(|named| named.2);
        alike.filter(|prefix| prefix.begins(bytes)).max_by_key(|prefix| prefix.len)
    }

    /// The same, for a transfer that begins. It will outgrow the part.
    pub fn take(&mut self, doc: DocId, brings: Brings, bytes: &[u8]) -> Option<Prefix> {
        let prefix = self.find(doc, brings, bytes)?;
        self.0.retain(|&named| named != (doc, brings, prefix));
        Some(prefix)
    }
}

struct BaseInFlight {
    lane: TransferLane,
    doc: DocId,
    shipment: Shipment,
    keep_at: Time,
    kept: Option<Fingerprint>,
    /// Where it ends on its channel, once all of it has been handed to the link.
    end: Option<(Channel, u64)>,
}

/// Puts on the disk each base that is slow to arrive, and takes it off again once it has.
#[derive(Default)]
pub struct BasesInFlight {
    /// In the order that they began.
    all: Vec<BaseInFlight>,
    /// The last kept one to arrive, and when it did.
    arrived: Option<(Fingerprint, Time)>,
}

impl BasesInFlight {
    pub fn begin(&mut self, lane: TransferLane, doc: DocId, shipment: Shipment, keep_at: Time) {
        self.all.push(BaseInFlight { lane, doc, shipment, keep_at, kept: None, end: None });
    }

    /// This lane's base has all been handed to the link.
    pub fn note_sent(&mut self, lane: TransferLane, channel: Channel, end: u64) {
        let unsent = self.all.iter_mut().filter(|base| base.lane == lane && base.end.is_none());
        unsent.for_each(|base| base.end = Some((channel, end)));
    }

    pub fn follow(&mut self, link: LinkId, to: PeerId, cx: &mut LinkContext) {
        let has_arrived = |(channel, end)| end <= cx.network.undelivered(link, channel).start;
        for kept in self.all.extract_if(.., |base| base.end.is_some_and(has_arrived)).filter_map(|base| base.kept) {
            if let Some((earlier, _)) = self.arrived.replace((kept, cx.now)) {
                cx.docs.let_go_of_base(to, earlier);
            }
        }
        let is_in_place = |&mut (_, at): &mut (_, Time)| cx.now - at > KEPT_AFTER_ARRIVAL && cx.network.is_alive(link);
        if let Some((kept, _)) = self.arrived.take_if(is_in_place) {
            cx.docs.let_go_of_base(to, kept);
        }
        for lane in [TransferLane::Wanted, TransferLane::Ordinary] {
            // Nothing has arrived of those behind it.
            let first = self.all.iter_mut().find(|base| base.lane == lane);
            if let Some(base) = first.filter(|base| base.kept.is_none() && base.keep_at <= cx.now) {
                base.kept = Some(cx.docs.keep_base(to, base.doc, &base.shipment));
            }
        }
    }
}
