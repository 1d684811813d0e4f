//! The old streams of a fleet that is founded with a long past, kept once for all its peers.

use crate::heap::Account;
use driftline_protocol::config::{Config, DecodedArchive};
use driftline_protocol::decode_archive;
use driftline_protocol::store::{MemoryDisk, Store};
use driftline_text::Version;

/// With fewer, each peer decodes its own, as a real one does. So the fuzzer and the tests that weigh a peer share nothing.
const LEAST_STREAMS: usize = 250_000;

pub struct OldStreams {
    decoded: DecodedArchive,
    /// What a copy of its own would cost a peer.
    heap: Account,
}

impl OldStreams {
    pub fn of(first_disk: &MemoryDisk, first_cut: &Version) -> Option<OldStreams> {
        (first_cut.stream_count() >= LEAST_STREAMS).then(|| {
            let store = &mut Store::open(Box::new(first_disk.fork())).expect("a new disk works");
            let mut heap = Account::default();
            heap.charge(|| decode_archive(store, &Version::default()));
            OldStreams { decoded: decode_archive(store, first_cut), heap }
        })
    }

    /// For a peer that is about to start from the disk that it was founded with. Its `heap` pays as if it shared nothing.
    pub fn lend(&self, config: &mut Config, heap: &mut Account) {
        (config.decoded_archive, *heap) = (self.decoded.clone(), self.heap);
    }
}
