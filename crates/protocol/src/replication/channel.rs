//! The two ends of one of a link's channels: its codecs, which lean on all that the channel has carried.
//!
//! Live messages overtake bulk, so each channel needs its own. Those for bulk begin as copies of the live ones, which spares
//! them learning names and habits again, and are dropped when there is no more bulk.

use super::access::DocAccess;
use super::context::LinkContext;
use super::dates::{DateReader, DateWriter};
use super::message::{CHANGES, Message};
use super::old_streams::Offers;
use super::outgoing::Outgoing;
use super::stubs::{StubWriter, StubsAhead};
use crate::change::DocId;
use crate::codec::{ChangeDecoder, ChangeEncoder, Coding, Prediction, VersionDecoder, VersionEncoder};
use crate::network::{Channel, LinkId, Network};
use crate::store;
use crate::time::Time;
use driftline_text::Version;
use std::sync::Arc;
use std::time::Duration;

/// Changes that are not coded yet make up so small a part of a piece at most, since their size is only a guess.
const UNCODED_SHARE: usize = 8;

/// Gathers changes into a batch. Any other message goes after that, so the neighbour hears all in the order given.
#[derive(Clone)]
pub struct ChannelWriter {
    link: LinkId,
    channel: Channel,
    pub changes: ChangeEncoder,
    /// The messages that the batch has been cut into so far.
    pieces: Vec<Vec<u8>>,
    stubs: StubWriter,
    pub cuts: VersionEncoder,
    /// They go ahead of the next message.
    offers: Vec<Vec<u8>>,
    dates: DateWriter,
}

impl ChannelWriter {
    pub fn live(now: Time, link: LinkId, coding: Coding) -> ChannelWriter {
        let (changes, cuts, dates) = (ChangeEncoder::new(coding), VersionEncoder::new(), DateWriter::new(now));
        ChannelWriter {
            link,
            channel: Channel::Live,
            changes,
            pieces: Vec::new(),
            stubs: StubWriter::default(),
            cuts,
            offers: Vec::new(),
            dates,
        }
    }

    /// Has the neighbour copy its reader at the same point.
    pub fn begin_bulk(&mut self, network: &mut Network) -> ChannelWriter {
        self.send(&Message::BeginBulk, network);
        ChannelWriter { channel: Channel::Bulk, ..self.clone() }
    }

    /// These must be sent in the order that they are made.
    pub fn code_cut(&mut self, cut: &Arc<Version>, offers: &mut Offers, long_bytes: usize) -> Vec<u8> {
        self.cuts.encode_sparing(cut, |against| {
            let (offer, named) = offers.make(cut, against, long_bytes)?;
            self.offers.push(store::encode(&Message::OldStreams(offer)));
            Some(named)
        })
    }

    /// Must come before any change or base of this document, so that the neighbour can tell when it was edited.
    pub fn date(&mut self, doc: DocId, tolerance: Duration, cx: &mut LinkContext) {
        if self.dates.is_tick_overdue(cx.now) {
            self.flush(cx.network);
        }
        if self.changes.is_empty() {
            self.dates.tick_if_due(cx.now);
        }
        self.dates.note(doc, &cx.docs, tolerance);
    }

    /// It codes the change itself, unless that has been predicted for it.
    pub fn push(&mut self, change: &Outgoing, prediction: Option<Prediction>, cx: &mut LinkContext) {
        self.make_room(change.unpacked_bytes, cx);
        self.stubs.push(change.stub(&mut cx.docs));
        if let Some(prediction) = prediction {
            self.changes.push_predicted(prediction, false);
        } else if self.changes.is_coded()
            && let Some(uncoded) = change.uncoded(&cx.docs)
        {
            self.changes.gather(uncoded, change.coded_bytes(), cx.docs.thresholds().piece_bytes / UNCODED_SHARE);
        } else {
            self.changes.push(change.doc, cx.docs.identity(change.doc), change.change);
        }
    }

    pub fn push_echo(&mut self, prediction: Prediction, cx: &mut LinkContext) {
        self.make_room(prediction.unpacked_bytes(), cx);
        self.changes.push_predicted(prediction, true);
    }

    /// If the batch would unpack to more than the neighbour takes, what it has so far leaves first.
    fn make_room(&mut self, unpacked_bytes: u64, cx: &mut LinkContext) {
        if self.changes.unpacked_bytes() + unpacked_bytes > cx.docs.thresholds().limits.unpacked_batch_bytes {
            self.flush(cx.network);
        }
    }

    /// A message is read only when all of it has come, so a long batch would wait for its own end at every relay.
    pub fn cut_at(&mut self, piece_bytes: usize) {
        if self.open_bytes() >= piece_bytes {
            let piece = self.finish();
            self.pieces.extend(self.dates.unsent.drain(..).chain([piece]));
        }
    }

    fn finish(&mut self) -> Vec<u8> {
        [&[CHANGES][..], &self.changes.finish()].concat()
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty() && self.pieces.is_empty()
    }

    pub fn batch_bytes(&self) -> usize {
        self.pieces.iter().map(Vec::len).sum::<usize>() + self.open_bytes() + self.stubs.bytes()
    }

    /// Of the changes that are in no piece yet. The dates that go ahead of them can take far more than they do.
    fn open_bytes(&self) -> usize {
        if self.changes.is_empty() {
            return 0;
        }
        self.changes.len().max(1) + self.dates.unsent.iter().map(Vec::len).sum::<usize>()
    }

    /// Sends the batch, if there is one.
    pub fn flush(&mut self, network: &mut Network) {
        if let Some(ahead) = self.stubs.finish() {
            network.send(self.link, self.channel, store::encode(&Message::StubsAhead(ahead)));
        }
        self.pieces.drain(..).for_each(|piece| network.send(self.link, self.channel, piece));
        if !self.changes.is_empty() {
            let batch = self.finish();
            self.transmit(batch, network);
        }
    }

    /// Returns its size.
    pub fn send(&mut self, message: &Message, network: &mut Network) -> usize {
        self.flush(network);
        self.transmit(store::encode(message), network)
    }

    fn transmit(&mut self, bytes: Vec<u8>, network: &mut Network) -> usize {
        let len = bytes.len();
        self.offers
            .drain(..)
            .chain(self.dates.unsent.drain(..))
            .chain([bytes])
            .for_each(|bytes| network.send(self.link, self.channel, bytes));
        len
    }
}

#[derive(Clone)]
pub struct ChannelReader {
    pub changes: ChangeDecoder,
    pub cuts: VersionDecoder,
    pub dates: DateReader,
    pub stubs: StubsAhead,
    /// The subscription that its documents answer. Bulk for an old one may still come after the next has begun.
    pub serial: u32,
}

impl ChannelReader {
    pub fn new(docs: &DocAccess) -> ChannelReader {
        let changes = ChangeDecoder::new(docs.thresholds().limits.unpacked_batch_bytes);
        ChannelReader {
            changes,
            cuts: VersionDecoder::new(),
            dates: DateReader::new(docs.now()),
            stubs: StubsAhead::default(),
            serial: 0,
        }
    }
}
