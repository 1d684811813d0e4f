//! The receiver's side: finding the streams that a neighbour has named, here or there.

use super::offers::MOST_NAMES;
use super::talk::{Answer, Digest, Names, Offer, Talk, digest, outline};
use crate::codec::decode_version;
use crate::network::Channel;
use crate::replication::access::DocAccess;
use crate::replication::message::Garbage;
use crate::time::Time;
use driftline_text::{StreamId, Version};
use std::collections::VecDeque;
use std::ops::RangeInclusive;

/// So many requests are unanswered at most. Their streams fill a satellite link for a round trip or two.
const WINDOW: usize = 64;
/// Far more than the names that a window of requests can bring, at each level of the largest cut.
const MOST_UNASKED: usize = 1 << 16;
/// A quick fetch goes into the archive bit by bit too. One commit of all of it would take several times its size in memory.
const MOST_UNKEPT: usize = 4096;

struct Wanted {
    streams: RangeInclusive<StreamId>,
    digest: Digest,
    /// Of what this peer has there.
    outline: Version,
}

/// One offer that is being worked through.
pub struct Fetch {
    /// The one that the offer came on.
    pub channel: Channel,
    pub began: Time,
    offer: u32,
    /// Where a range may be found. The first has the most.
    own: [Version; 3],
    /// The ranges that have been found or sent.
    pub found: Version,
    /// Those that have been sent, and are not in the archive yet.
    unkept: Version,
    /// The next is the last.
    unasked: Vec<Wanted>,
    asked: VecDeque<Wanted>,
}

impl Fetch {
    pub fn begin(channel: Channel, offer: Offer, docs: &mut DocAccess) -> Result<Fetch, Garbage> {
        let [newest, held] = [docs.progress.newest(), docs.progress.held()].map(|it| Version::clone(&it.cut));
        let mut all = docs.archive().clone();
        all.merge(&newest);
        let (found, unkept, unasked, asked) = Default::default();
        let own = [all, newest, held];
        let mut fetch = Fetch { channel, began: docs.now(), offer: offer.number, own, found, unkept, unasked, asked };
        fetch.look_for(&offer.names, docs)?;
        docs.counts().bump(if fetch.is_complete() { "old streams found" } else { "old streams lacked" });
        Ok(fetch)
    }

    pub fn is_complete(&self) -> bool {
        self.unasked.is_empty() && self.asked.is_empty()
    }

    /// What to tell the neighbour once it is complete.
    pub fn done(&self) -> Talk {
        Talk::Done(self.offer)
    }

    pub fn next_request(&mut self) -> Option<Talk> {
        let wanted = self.unasked.pop_if(|_| self.asked.len() < WINDOW)?;
        let (streams, outline) = (wanted.streams.clone(), digest(&wanted.outline));
        self.asked.push_back(wanted);
        Some(Talk::Request { offer: self.offer, streams, outline })
    }

    pub fn hear(&mut self, answer: Answer, docs: &mut DocAccess) -> Result<(), Garbage> {
        let wanted = self.asked.pop_front().ok_or(Garbage)?;
        let (part, what) = match answer {
            Answer::Smaller(names) => {
                docs.counts().bump("old streams named again");
                return self.look_for(&names, docs);
            }
            Answer::Streams(bytes) => (decode_version(&bytes, &Version::default())?, "old streams fetched"),
            Answer::Ends(bytes) => (decode_version(&bytes, &wanted.outline)?, "ends of old streams fetched"),
        };
        if digest(&part) != wanted.digest {
            return Err(Garbage);
        }
        docs.counts().bump(what);
        self.found.merge(&part);
        self.unkept.merge(&part);
        if self.unkept.stream_count() >= MOST_UNKEPT || docs.now() - self.began >= docs.thresholds().resumable_after {
            docs.counts().bump("old streams kept for the next link");
            docs.add_to_archive(&std::mem::take(&mut self.unkept));
            // A group that came in two answers has been put together twice.
            self.found.share(docs.archive());
        }
        Ok(())
    }

    fn look_for(&mut self, names: &Names, docs: &DocAccess) -> Result<(), Garbage> {
        if names.ranges.len() > MOST_NAMES || self.unasked.len() > MOST_UNASKED {
            return Err(Garbage);
        }
        for (streams, wanted) in names.iter() {
            match self.own.iter().map(|own| own.within(&streams)).find(|part| digest(part) == wanted) {
                Some(part) => self.found.merge(&part),
                None => {
                    let outline = outline(&self.own[0].within(&streams), docs.thresholds().group_streams);
                    self.unasked.push(Wanted { streams, digest: wanted, outline });
                }
            }
        }
        Ok(())
    }
}
