//! Getting a ledger update or a subscription across that would take a link longer than a contact may last.
//!
//! It goes in [`Chunks`], which the receiver puts on its disk and lists ahead of its next greeting. The sender gives only
//! the numbers of those. Once a message is whole, both ends go by its chunks alone, or by none if it was short.

use super::access::DocAccess;
use super::context::LinkContext;
use super::hear::ForPeer;
use super::link::Link;
use super::message::{Chunk, Garbage, LongKind, Message};
use crate::catch_up::{ChunkName, Chunks, Fingerprint, MOST_CHUNKS, cut_into_chunks, name_chunk};
use crate::config::Thresholds;
use crate::identity::Key;
use crate::network::{Channel, LinkId};
use crate::store::{self, Kind};
use std::collections::BTreeMap;

/// More pieces than this are long on any link between sites, which may be far slower than it seems at first.
const MOST_PIECES: usize = 8;
/// In a subscription, roughly.
const BYTES_PER_HOLE: usize = 4;

/// What a link knows of one [`LongKind`].
pub struct LongMessages {
    /// What the neighbour keeps. None until it has said so, or has been sent a message, which replaces that.
    theirs: Option<Vec<ChunkName>>,
    ours: Chunks,
    arriving: Vec<Vec<u8>>,
}

impl LongMessages {
    /// Tells the neighbour what is kept here, if anything is.
    pub fn open(link: LinkId, key: Key, cx: &mut LinkContext) -> [LongMessages; 2] {
        let kept = [Kind::LedgerChunks, Kind::SubscriptionChunks].map(|kind| cx.docs.chunks(kind, key));
        // A neighbour that no longer trusts this peer reads only so much, and must still get to its greeting.
        let mut room = cx.docs.thresholds().limits.untrusted_bytes as usize / 2 / size_of::<ChunkName>();
        let names = kept.each_ref().map(|chunks| {
            let names = Vec::from_iter(chunks.names().take(room));
            room -= names.len();
            names
        });
        if names.iter().any(|names| !names.is_empty()) {
            cx.network.send(link, Channel::Live, store::encode(&Message::Keeps(names)));
        }
        kept.map(|ours| LongMessages { theirs: None, ours, arriving: Vec::new() })
    }
}

impl Link {
    fn short_bytes(&self, docs: &DocAccess) -> usize {
        if self.local { usize::MAX } else { self.batcher.long_bytes.min(MOST_PIECES * docs.thresholds().piece_bytes) }
    }

    /// Then it had better wait to hear what the neighbour keeps.
    pub(super) fn may_subscribe_at_length(&self, docs: &DocAccess) -> bool {
        let named = docs
            .catalog
            .iter()
            .filter(|&(doc, meta)| docs.ahead(doc).is_some() || docs.previews.at(doc).is_some() || meta.is_damaged());
        let bytes = named.map(|(_, meta)| meta.name.len()).sum::<usize>() + docs.have().holes() * BYTES_PER_HOLE;
        bytes > self.short_bytes(docs) / 2
    }

    /// Returns how many bytes that took.
    pub(super) fn send_at_any_length(&mut self, kind: LongKind, message: &Message, cx: &mut LinkContext) -> usize {
        let theirs = self.long[kind as usize].theirs.replace(Vec::new()).unwrap_or_default();
        let Some(bytes) =
            (!self.local).then(|| store::encode(message)).filter(|it| it.len() > self.short_bytes(&cx.docs))
        else {
            return self.batcher.send(cx.now, cx.network, message);
        };
        let (mut numbers, mut names, mut sent) = (BTreeMap::from_iter(theirs.into_iter().zip(0..)), Vec::new(), 0);
        for chunk in cut_into_chunks(&bytes, cx.docs.thresholds().piece_bytes) {
            let name = name_chunk(chunk);
            let chunk = numbers.remove(&name).map_or(Chunk::New(chunk), Chunk::Kept);
            cx.docs.counts().add("chunk spared", matches!(chunk, Chunk::Kept(_)).into());
            sent += self.batcher.send(cx.now, cx.network, &Message::Chunk(kind, chunk));
            names.push(name);
        }
        names.truncate(MOST_CHUNKS);
        self.long[kind as usize].theirs = Some(names);
        sent + self.batcher.send(cx.now, cx.network, &Message::Chunk(kind, Chunk::End(Fingerprint::of(&bytes))))
    }

    pub(super) fn hear_keeps(&mut self, names: [Vec<ChunkName>; 2]) -> Result<(), Garbage> {
        if names.iter().any(|names| names.len() > MOST_CHUNKS) {
            return Err(Garbage);
        }
        self.long.iter_mut().zip(names).for_each(|(long, names)| _ = long.theirs.get_or_insert(names));
        Ok(())
    }

    /// A message of this kind has come whole.
    pub(super) fn forget_chunks(&mut self, kind: LongKind, docs: &mut DocAccess) {
        docs.clear_chunks(&mut self.long[kind as usize].ours);
    }

    pub(super) fn hear_chunk(
        &mut self,
        kind: LongKind,
        chunk: Chunk,
        docs: &mut DocAccess,
    ) -> Result<Option<ForPeer>, Garbage> {
        let LongMessages { ours, arriving, .. } = &mut self.long[kind as usize];
        match chunk {
            Chunk::New(bytes) if !(1..=Thresholds::USUAL.piece_bytes).contains(&bytes.len()) => return Err(Garbage),
            Chunk::New(bytes) => {
                docs.add_chunk(ours, bytes);
                arriving.push(bytes.to_vec());
            }
            Chunk::Kept(number) => arriving.push(ours.take(number).ok_or(Garbage)?),
            Chunk::End(fingerprint) => {
                let chunks = std::mem::take(arriving);
                let bytes = chunks.concat();
                docs.clear_chunks(ours);
                if Fingerprint::of(&bytes) != fingerprint {
                    return Err(Garbage);
                }
                let for_peer = self.hear(Channel::Live, &bytes, docs)?;
                chunks.iter().for_each(|chunk| docs.add_chunk(&mut self.long[kind as usize].ours, chunk));
                return Ok(for_peer);
            }
        }
        Ok(None)
    }
}
