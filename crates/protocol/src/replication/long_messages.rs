//! Getting a ledger update or a subscription across that would take a link longer than a contact may last.
//!
//! It goes in [`Chunks`], which the receiver puts on its disk and lists ahead of its next greeting. The sender gives only
//! the numbers of those. Once a message is whole, both ends go by its chunks alone, or by none if it was short.

use super::access::DocAccess;
use super::batcher::{Batcher, Medium};
use super::context::LinkContext;
use super::message::{Chunk, Garbage, LongKind, Message};
use crate::catch_up::{ChunkName, Chunks, Fingerprint, MOST_CHUNKS, cut_into_chunks, name_chunk};
use crate::config::Thresholds;
use crate::identity::Key;
use crate::network::{Channel, LinkId};
use crate::store::{self, Kind};
use crate::time::Time;
use std::collections::BTreeMap;

/// More pieces than this are long on any link between sites, which may be far slower than it seems at first.
const MOST_PIECES: usize = 8;
/// In a subscription, roughly.
const BYTES_PER_HOLE: usize = 4;
/// For a greeting and a request to join.
const INTRODUCTION_BYTES: usize = 2 << 10;

/// What a link knows of each [`LongKind`].
pub struct LongMessages([OfAKind; 2]);

struct OfAKind {
    /// What the neighbour keeps. None until it has said so, or has been sent a message, which replaces that.
    theirs: Option<Vec<ChunkName>>,
    ours: Chunks,
    arriving: Vec<Vec<u8>>,
    arriving_since: Option<Time>,
}

/// None within a site, where nothing is long.
fn short_bytes(batcher: &Batcher, docs: &DocAccess) -> Option<usize> {
    (batcher.medium != Medium::Local).then(|| batcher.long_bytes.min(MOST_PIECES * docs.thresholds().piece_bytes))
}

/// Such a subscription had better wait until the neighbour has said what it keeps.
pub fn may_subscribe_at_length(batcher: &Batcher, docs: &DocAccess) -> bool {
    short_bytes(batcher, docs).is_some_and(|short_bytes| {
        let is_ahead = |doc| docs.ahead(doc).is_some() || docs.previews.at(doc).is_some();
        let named = docs.catalog.iter().filter(|&(doc, meta)| is_ahead(doc) || meta.is_damaged());
        let name_bytes: usize = named.map(|(_, meta)| meta.identity.len()).sum();
        name_bytes + docs.have().holes() * BYTES_PER_HOLE > short_bytes / 2
    })
}

/// A neighbour that does not trust this peer reads only so much, and must still get to what follows the list.
fn bytes_for_the_list(docs: &DocAccess) -> usize {
    let limit = docs.thresholds().limits.untrusted_bytes as usize;
    let with_only_a_greeting = if docs.me().is_some() { limit / 4 } else { 0 };
    limit.saturating_sub(INTRODUCTION_BYTES).max(with_only_a_greeting)
}

impl LongMessages {
    /// Tells the neighbour what is kept here, if anything is.
    pub fn open(link: LinkId, key: Key, cx: &mut LinkContext) -> LongMessages {
        let kept = [Kind::LedgerChunks, Kind::SubscriptionChunks].map(|kind| cx.docs.chunks(kind, key));
        let mut room = bytes_for_the_list(&cx.docs) / size_of::<ChunkName>();
        let names = kept.each_ref().map(|chunks| {
            let names = Vec::from_iter(chunks.names().take(room));
            room -= names.len();
            names
        });
        if names.iter().any(|names| !names.is_empty()) {
            cx.network.send(link, Channel::Live, store::encode(&Message::Keeps(names)));
        }
        LongMessages(kept.map(|ours| OfAKind { theirs: None, ours, arriving: Vec::new(), arriving_since: None }))
    }

    /// The network sees only short messages, and would take the link for idle.
    pub fn receiving_since(&self) -> Option<Time> {
        self.0.iter().filter_map(|it| it.arriving_since).min()
    }

    /// Every message of these kinds must go this way, however short. Returns how many bytes it took.
    /// A short one that `can_wait` goes [unhurried](Batcher::send_unhurried).
    pub fn send(
        &mut self,
        kind: LongKind,
        message: &Message,
        can_wait: bool,
        batcher: &mut Batcher,
        cx: &mut LinkContext,
    ) -> usize {
        let theirs = self.0[kind as usize].theirs.replace(Vec::new()).unwrap_or_default();
        let if_long = |short_bytes| Some(store::encode(message)).filter(|bytes| bytes.len() > short_bytes);
        let Some(bytes) = short_bytes(batcher, &cx.docs).and_then(if_long) else {
            let send = if can_wait { Batcher::send_unhurried } else { Batcher::send };
            return send(batcher, cx.now, cx.network, message);
        };
        let (mut numbers, mut names, mut sent) = (BTreeMap::from_iter(theirs.into_iter().zip(0..)), Vec::new(), 0);
        for chunk in cut_into_chunks(&bytes, cx.docs.thresholds().piece_bytes) {
            let name = name_chunk(chunk);
            let chunk = numbers.remove(&name).map_or(Chunk::New(chunk), Chunk::KeptBase);
            cx.docs.counts().bump(if matches!(chunk, Chunk::KeptBase(_)) { "chunk spared" } else { "chunk sent" });
            sent += batcher.send(cx.now, cx.network, &Message::Chunk(kind, chunk));
            names.push(name);
        }
        names.truncate(MOST_CHUNKS);
        self.0[kind as usize].theirs = Some(names);
        sent + batcher.send(cx.now, cx.network, &Message::Chunk(kind, Chunk::End(Fingerprint::of(&bytes))))
    }

    pub fn hear_keeps(&mut self, names: [Vec<ChunkName>; 2]) -> Result<(), Garbage> {
        if names.iter().any(|names| names.len() > MOST_CHUNKS) {
            return Err(Garbage);
        }
        self.0.iter_mut().zip(names).for_each(|(it, names)| _ = it.theirs.get_or_insert(names));
        Ok(())
    }

    /// Returns all the message's chunks, if this ends it.
    pub fn hear(
        &mut self,
        kind: LongKind,
        chunk: Chunk,
        docs: &mut DocAccess,
    ) -> Result<Option<Vec<Vec<u8>>>, Garbage> {
        let OfAKind { ours, arriving, arriving_since, .. } = &mut self.0[kind as usize];
        *arriving_since = (!matches!(chunk, Chunk::End(_))).then(|| arriving_since.unwrap_or(docs.now()));
        match chunk {
            Chunk::New(bytes) if !(1..=Thresholds::USUAL.piece_bytes).contains(&bytes.len()) => return Err(Garbage),
            Chunk::New(bytes) => {
                docs.add_chunk(ours, bytes);
                arriving.push(bytes.to_vec());
            }
            Chunk::KeptBase(number) => arriving.push(ours.take(number).ok_or(Garbage)?),
            Chunk::End(fingerprint) => {
                docs.clear_chunks(ours);
                let is_sound = Fingerprint::of(&arriving.concat()) == fingerprint;
                return if is_sound { Ok(Some(std::mem::take(arriving))) } else { Err(Garbage) };
            }
        }
        Ok(None)
    }

    /// A message has come whole: in these chunks, or in none.
    pub fn keep_only(&mut self, kind: LongKind, chunks: &[Vec<u8>], docs: &mut DocAccess) {
        let ours = &mut self.0[kind as usize].ours;
        docs.clear_chunks(ours);
        chunks.iter().for_each(|chunk| docs.add_chunk(ours, chunk));
    }
}
