//! What travels in a packet. The first byte holds the protocol's version and the packet's kind.
//!
//! A [`Segment`] belongs to a session and is coded by hand, because nearly every packet is one. A [`Control`] stands
//! alone: it asks after a parent, or opens or ends a session.

use super::offer::{FolderHashes, Offer, Tree};
use super::twins::Start;
use crate::identity::PeerId;
use crate::ledger::{Bookmark, Credentials, TicketProof};
use crate::time::Time;
use driftline_text::coding::{put_varint, take_varint};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::ops::Range;
use std::time::Duration;

/// Fits a QUIC datagram inside 1,200 bytes of UDP payload, which is the least that QUIC asks of a path.
pub const MAX_PACKET_BYTES: usize = 1150;
/// Fits inside the 576 bytes that every host must accept.
pub const NARROW_PACKET_BYTES: usize = 480;
/// What QUIC, UDP and IP add to each packet.
pub const OVERHEAD_BYTES: usize = 75;
/// The most runs of bytes that a receiver keeps beyond a gap. An acknowledgement names them all.
pub const MAX_ISLANDS: usize = 48;

const VERSION: u8 = 4;
const CONTROL: u8 = 0;
const ACK_ONLY: u8 = 1;
const PARITY: u8 = 2;
const BARE: u8 = 3;
/// The kinds of a segment with data, to which its [`Urgency`] is added.
const LIVE: u8 = 4;
const LIVE_BESIDE_BULK: u8 = 8;
const BULK: u8 = 12;
const ACK_DELAY_UNIT_MICROS: u64 = 4_000;
const CLOCK_UNIT_MICROS: u64 = 2_000;
const COUNTER_UNIT_BYTES: u64 = 32;
const REORDERED: u8 = 0x80;
const REPORTS_BULK: u8 = 0x40;

/// Drawn at random by the end that accepts a session, so that no packet outlives a restart of either end.
/// A packet has the id by which its receiver knows the session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionId(pub u32);

impl SessionId {
    /// The two ends' ids differ in three bytes, so a packet that is sent back does not pass for an answer.
    pub fn at_the_other_end(self) -> SessionId {
        SessionId(self.0 ^ 0x01_0101)
    }
}

#[derive(Debug, PartialEq)]
pub enum Packet<'a> {
    Segment(Segment<'a>),
    Bare(Bare<'a>),
    Parity(Parity<'a>),
    Control(Control),
}

#[derive(Debug, PartialEq)]
pub struct Segment<'a> {
    pub session: SessionId,
    pub ack: Ack,
    /// A segment without data is never acknowledged.
    pub data: Option<Data<'a>>,
}

/// Bytes of the background channel, with no acknowledgement. Leaving that out saves 1% of a long transfer.
#[derive(Debug, PartialEq)]
pub struct Bare<'a> {
    pub session: SessionId,
    pub number: u64,
    /// In the bulk stream.
    pub offset: u64,
    pub bytes: &'a [u8],
}

/// All that the receiver holds, so that a lost acknowledgement costs nothing once the next arrives.
#[derive(Debug, PartialEq)]
pub struct Ack {
    /// The highest packet number seen. They start at 1.
    pub number: u64,
    /// How long ago that packet arrived.
    pub delay_micros: u64,
    pub arrival: Arrival,
    pub live: Held,
    /// Left out unless the other end is waiting to hear of it.
    pub bulk: Option<Held>,
    /// Packets have lately overtaken each other, so a gap may not be a loss.
    pub reordered: bool,
}

impl Ack {
    /// Its field holds a second at most.
    pub fn is_delay_exact(&self) -> bool {
        self.delay_micros < u64::from(u8::MAX) * ACK_DELAY_UNIT_MICROS
    }
}

/// What has arrived of one stream.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Held {
    /// Every byte before this offset has been read.
    pub through: u64,
    pub islands: SmallVec<[Range<u64>; 2]>,
}

impl Held {
    /// Without the number of its islands.
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.through);
        let mut at = self.through;
        for island in &self.islands {
            put_varint(out, island.start - at);
            put_varint(out, island.end - island.start);
            at = island.end;
        }
    }

    fn decode(bytes: &mut &[u8], islands: u8) -> Option<Held> {
        let mut held = Held { through: take_number(bytes)?, islands: SmallVec::new() };
        let mut at = held.through;
        for _ in 0..islands {
            let start = at.checked_add(take_number(bytes)?)?;
            at = start.checked_add(take_number(bytes)?)?;
            held.islands.push(start..at);
        }
        Some(held)
    }
}

/// The receiver's clock, and its count of bytes, when the highest packet arrived. Both wrap round.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Arrival {
    clock: u16,
    counter: u16,
}

impl Arrival {
    pub fn new(now: Time, received_bytes: u64) -> Arrival {
        Arrival {
            clock: (now.micros / CLOCK_UNIT_MICROS) as u16,
            counter: (received_bytes / COUNTER_UNIT_BYTES) as u16,
        }
    }

    /// How much longer its packet took than one that was sent this much before it. Exact within a minute either way.
    pub fn micros_later_than(self, earlier: Arrival, sent_apart: Duration) -> i64 {
        let (apart, unit) = (sent_apart.as_micros() as u64, CLOCK_UNIT_MICROS);
        let units = self.clock.wrapping_sub(earlier.clock).wrapping_sub((apart / unit) as u16) as i16;
        i64::from(units) * unit as i64 - (apart % unit) as i64
    }

    /// Exact up to 2 MiB, and no more than that is ever in flight.
    pub fn bytes_since(self, earlier: Arrival) -> u64 {
        u64::from(self.counter.wrapping_sub(earlier.counter)) * COUNTER_UNIT_BYTES
    }
}

#[derive(Debug, PartialEq)]
pub struct Data<'a> {
    pub urgency: Urgency,
    pub content: Content,
    /// Never used twice, even for the same bytes.
    pub number: u64,
    pub offset: u64,
    /// Empty in a ping.
    pub bytes: &'a [u8],
}

/// Which stream a packet's bytes belong to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    Live,
    /// The sender is also waiting to hear of some bulk.
    LiveBesideBulk,
    /// It is not to be read until the live stream has been, as far as this offset.
    Bulk {
        after: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// The acknowledgement may wait for company.
    Ordinary,
    /// Acknowledge at once.
    Probe,
    /// The sender hears no acknowledgements. The receiver should find out whether it is heard itself.
    Stalled,
    /// The acknowledgement is not worth a packet. It goes with the next, whenever that is.
    Unhurried,
}

/// Stands in for any one packet of a stretch of the live stream. Its header is shorter than theirs, so it always fits.
#[derive(Debug, PartialEq)]
pub struct Parity<'a> {
    pub session: SessionId,
    pub bytes: Range<u64>,
    pub columns: &'a [u8],
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Control {
    /// "Would you be my parent?" It commits nobody, and keeps the transport's connection warm.
    Solicit {
        /// The sender's clock, echoed in the answer.
        sent_micros: u64,
        /// The sender's own tree, if it is a member: the receiver may find it the better one.
        tree: Option<Tree>,
        /// Of the sender's roster.
        epoch: u64,
        /// Where its ledger ends, if it has a reason to ask for a comparison.
        read: Option<Bookmark>,
        /// The sender's parent has fallen silent.
        orphaned: bool,
        /// From a peer that its own roster lacks.
        invitation: Option<TicketProof>,
        join: Option<EarlyJoin>,
    },
    Answer {
        sent_micros: u64,
        offer: Offer,
        /// The same, if either has.
        read: Option<Bookmark>,
        /// What the last process with the receiver's key to open a link here said of itself.
        your_last: Option<Start>,
        /// If the solicitation's join was granted.
        welcome: Option<Welcome>,
    },
    Join(Join),
    Welcome(Welcome),
    Refuse {
        nonce: u32,
    },
    /// Asks when it arrived, to gauge the sender's uplink.
    Mark {
        train: u32,
        place: u8,
        filler: Vec<u8>,
    },
    Marked {
        train: u32,
        place: u8,
        arrived_micros: u64,
    },
    /// Only takes up the sender's uplink, between two marks.
    Filler(Vec<u8>),
    /// The sender has no such session, or has just ended it.
    Reset {
        session: SessionId,
    },
    /// The receiver has said that its ledger ends here, and the sender's never passed that way.
    Forked(Bookmark),
    /// The sender has been retired or revoked since the receiver's roster. That changes only what the receiver's status says.
    Expelled,
    /// For a solicitor that the sender's roster, of this epoch, lacks. A member says as much by its answer.
    Unknown {
        epoch: u64,
    },
    /// The sender has joined since the receiver's roster.
    Admitted(Credentials),
    /// For the other side of a fork: a part of an encoded [`Revocation`](crate::ledger::Revocation), which may not fit a packet.
    Revoked {
        offset: usize,
        bytes: Vec<u8>,
    },
    /// The sender is running, and all its other packets have waited this long for its disk.
    Late(Duration),
    /// The receiver's tree has another folder with the sender's key at its root, so no link will open that could tell of this start.
    Started(Start),
}

/// Asks for a session.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Join {
    pub nonce: u32,
    pub start: Start,
    pub end: End,
    pub rtt_micros: u32,
    pub purpose: Purpose,
    /// From a peer that its own roster lacks.
    pub invitation: Option<TicketProof>,
    /// As in an answer.
    pub your_last: Option<Start>,
}

/// What the sender of a join asks to be.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Purpose {
    Child,
    /// It knows that the receiver has children enough, and has found nobody else.
    InsistentChild,
    /// One end of a side link, with these folders.
    Side(FolderHashes),
    /// One that catches up through the receiver, beside its parent.
    Supply,
}

/// A join that rides on a solicitation. It counts only if the receiver has lost the sender's parent too.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EarlyJoin {
    pub lost: PeerId,
    pub join: Join,
}

/// Grants a join.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Welcome {
    pub nonce: u32,
    pub start: Start,
    pub session: SessionId,
    pub end: End,
}

/// What each end of a new session needs to know of the other, even of a guest that no roster names.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct End {
    /// A hash of its site's name.
    pub site: [u8; 8],
    /// None if it has no cap.
    pub down_kbit: Option<u32>,
}

impl Control {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![VERSION << 4 | CONTROL]).expect("a call can be coded")
    }
}

impl Segment<'_> {
    /// The caller may go on appending data, which runs to the end of the packet.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let Segment { session, ack, data } = self;
        out.push(VERSION << 4 | data.as_ref().map_or(ACK_ONLY, Data::kind));
        out.extend_from_slice(&session.0.to_le_bytes());
        out.push((ack.delay_micros / ACK_DELAY_UNIT_MICROS).min(u8::MAX.into()) as u8);
        let flags = if ack.reordered { REORDERED } else { 0 } | if ack.bulk.is_some() { REPORTS_BULK } else { 0 };
        out.push(ack.live.islands.len() as u8 | flags);
        out.extend([ack.arrival.clock, ack.arrival.counter].map(u16::to_le_bytes).as_flattened());
        put_varint(out, ack.number);
        ack.live.encode(out);
        if let Some(bulk) = &ack.bulk {
            out.push(bulk.islands.len() as u8);
            bulk.encode(out);
        }
        if let Some(data) = data {
            put_varint(out, data.number);
            put_varint(out, data.offset);
            if let Content::Bulk { after } = data.content {
                put_varint(out, after);
            }
            out.extend_from_slice(data.bytes);
        }
    }
}

impl Data<'_> {
    fn kind(&self) -> u8 {
        let content = match self.content {
            Content::Live => LIVE,
            Content::LiveBesideBulk => LIVE_BESIDE_BULK,
            Content::Bulk { .. } => BULK,
        };
        content + self.urgency as u8
    }

    fn decode(kind: u8, mut bytes: &[u8]) -> Option<Data<'_>> {
        let urgency = [Urgency::Ordinary, Urgency::Probe, Urgency::Stalled, Urgency::Unhurried][usize::from(kind % 4)];
        let (number, offset) = (take_number(&mut bytes)?, take_number(&mut bytes)?);
        let content = match kind - kind % 4 {
            LIVE => Content::Live,
            LIVE_BESIDE_BULK => Content::LiveBesideBulk,
            BULK => Content::Bulk { after: take_number(&mut bytes)? },
            _ => return None,
        };
        Some(Data { urgency, content, number, offset, bytes })
    }
}

impl<'a> Bare<'a> {
    /// The caller may go on appending data, which runs to the end of the packet.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.push(VERSION << 4 | BARE);
        out.extend_from_slice(&self.session.0.to_le_bytes());
        put_varint(out, self.number);
        put_varint(out, self.offset);
        out.extend_from_slice(self.bytes);
    }

    fn decode(bytes: &[u8]) -> Option<Bare<'_>> {
        let (&session, mut bytes) = bytes.split_first_chunk()?;
        let (number, offset) = (take_number(&mut bytes)?, take_number(&mut bytes)?);
        Some(Bare { session: SessionId(u32::from_le_bytes(session)), number, offset, bytes })
    }

    /// It need not wait for any of the live stream.
    pub fn data(&self) -> Data<'a> {
        let Bare { number, offset, bytes, .. } = *self;
        Data { urgency: Urgency::Ordinary, content: Content::Bulk { after: 0 }, number, offset, bytes }
    }
}

impl Parity<'_> {
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(16 + self.columns.len());
        out.push(VERSION << 4 | PARITY);
        out.extend_from_slice(&self.session.0.to_le_bytes());
        put_varint(&mut out, self.bytes.start);
        put_varint(&mut out, self.bytes.end - self.bytes.start);
        out.extend_from_slice(self.columns);
        out
    }

    fn decode(bytes: &[u8]) -> Option<Parity<'_>> {
        let (&session, mut rest) = bytes.split_first_chunk()?;
        let start = take_number(&mut rest)?;
        let bytes = start..start + take_number(&mut rest)?;
        Some(Parity { session: SessionId(u32::from_le_bytes(session)), bytes, columns: rest })
    }
}

impl Packet<'_> {
    /// `None` for garbage, and for another version of the protocol.
    pub fn decode(bytes: &[u8]) -> Option<Packet<'_>> {
        let (&first, rest) = bytes.split_first().filter(|_| bytes.len() <= MAX_PACKET_BYTES)?;
        let kind = match (first >> 4, first & 0xf) {
            (VERSION, CONTROL) => return postcard::from_bytes(rest).ok().map(Packet::Control),
            (VERSION, BARE) => return Bare::decode(rest).map(Packet::Bare),
            (VERSION, PARITY) => return Parity::decode(rest).map(Packet::Parity),
            (VERSION, kind) => kind,
            _ => return None,
        };
        let (&[a, b, c, d, delay, flags], rest) = rest.split_first_chunk()?;
        let (&clock, rest) = rest.split_first_chunk()?;
        let (&counter, mut rest) = rest.split_first_chunk()?;
        let ack = Ack {
            number: take_number(&mut rest)?,
            delay_micros: u64::from(delay) * ACK_DELAY_UNIT_MICROS,
            arrival: Arrival { clock: u16::from_le_bytes(clock), counter: u16::from_le_bytes(counter) },
            live: Held::decode(&mut rest, flags & !(REORDERED | REPORTS_BULK))?,
            bulk: match flags & REPORTS_BULK {
                0 => None,
                _ => Some(rest.split_off_first().and_then(|&islands| Held::decode(&mut rest, islands))?),
            },
            reordered: flags & REORDERED != 0,
        };
        let data = if kind == ACK_ONLY { None } else { Some(Data::decode(kind, rest)?) };
        Some(Packet::Segment(Segment { session: SessionId(u32::from_le_bytes([a, b, c, d])), ack, data }))
    }
}

/// At most 56 bits, so that sums of a few of these cannot overflow.
fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    take_varint(bytes).filter(|number| number >> 56 == 0)
}
