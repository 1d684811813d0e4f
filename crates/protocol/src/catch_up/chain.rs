//! Sending a base that has segments, one **part** at a time, so that neither end ever has all its markers in memory.
//!
//! A neighbour that holds the root is sent the segments that it lacks. Nearly each completes a checkpoint, and so extends
//! that neighbour's base at once. Any other needs the root and all the segments. Parts that only count together are a
//! **chain**: the receiver stages them on its disk until the last has come, and a chain outlasts the link that it began on.

use super::net_change::{Fingerprint, Form, Joint, NetChange, Recipient};
use crate::change::{DocId, Index, highest_clock};
use crate::documents::{Documents, Segments, StoredSegment};
use crate::env::Env;
use crate::ledger::Checkpoint;
use crate::store::{self, Store};
use crate::time::Time;
use driftline_text::{Document, Segment};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;

const MAX_STAGED_CHAINS: usize = 16;
/// A long weekend.
const SENDER_AWAITED_FOR: Duration = Duration::from_secs(4 * 86_400);

#[derive(Serialize, Deserialize)]
enum Part {
    /// A snapshot that has taken no edits since this checkpoint.
    Root(Index, Vec<u8>),
    Segment(StoredSegment),
    /// The receiver has every segment, and learns only that they make a newer checkpoint.
    Nothing,
}

/// The next part for this recipient, and whether it is the base's last. None if the base is damaged.
pub fn next_part(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    recipient: Recipient,
) -> Option<(NetChange, bool)> {
    let (level, purged) = (documents.level(doc).clone(), documents.purge_level(doc).clone());
    let passes_write_off = !documents.progress.write_offs(recipient.level.index, level.index).is_empty();
    let (me, most_bytes) = (documents.me(), env.thresholds.limits.unpacked_delta_bytes);
    let segments = documents.stored(env, doc).segments(|store, _| Segments::load(store, doc))?;
    let has_root = recipient.level.index >= segments.root_at.max(Index(1)) && !passes_write_off;
    let since = if has_root { recipient.level.clone() } else { Checkpoint::default() };

    // None stands for the root.
    let first = if has_root { segments.count_within(since.index) } else { 0 };
    let places = Vec::from_iter((!has_root).then_some(None).into_iter().chain((first..segments.count()).map(Some)));
    // A chain is named by its last part alone. Its older ones still count after the sender has put them into its root.
    let name_of = |place: &Option<usize>| {
        let last = place.map(|place| segments.identity(place)).ok_or(segments.root_at);
        Fingerprint::of(&store::encode(&(me, documents.name(doc), since.index, last)))
    };
    let names = Vec::from_iter(places.iter().map(name_of));
    let staged = names.iter().rposition(|name| recipient.staged.contains(name));
    let next = staged.map_or(0, |at| at + 1);
    let ends_base = next + 1 >= places.len();

    let (mut at, mut is_last) = (level, ends_base);
    let part = match places.get(next) {
        None => Part::Nothing,
        Some(None) => {
            let root = documents.stored(env, doc).root()?;
            let compact = Some(root.snapshot())
                .filter(|it| Document::unpacked_snapshot_bytes(it).is_ok_and(|it| it <= most_bytes));
            Part::Root(segments.root_at, compact.unwrap_or_else(|| root.snapshot_fast()))
        }
        Some(&Some(place)) => {
            let mut segment = documents.stored(env, doc).segments(|store, it| it.read(store, place))?;
            // The last of a chain completes the checkpoint that its header names.
            if let Some(completed) = segment.completes.take_if(|_| has_root || ends_base).filter(|_| !ends_base) {
                (at, is_last) = (completed, true);
            }
            if Segment::unpacked_bytes(&segment.bytes).is_ok_and(|bytes| bytes > most_bytes) {
                segment.bytes = Segment::from_bytes(&segment.bytes).ok()?.to_bytes_fast();
            }
            Part::Segment(segment)
        }
    };
    let joint = Joint { follows: staged.map(|at| names[at]), through: names.get(next).copied().filter(|_| !is_last) };
    let purged = if has_root { Checkpoint::default() } else { purged };
    Some((NetChange { since, at, purged, form: Form::Part(joint), bytes: store::encode(&part).into() }, ends_base))
}

/// The parts of a chain that have come.
pub(super) struct Chain {
    doc: DocId,
    /// None if they extend the base that is here.
    pub(super) root: Option<Document>,
    pub(super) segments: Segments,
    /// The checkpoint whose edits were taken out of those segments, since the document has them.
    pub(super) since: Checkpoint,
    grew: Time,
}

impl Chain {
    pub(super) fn discard(self, store: &mut Store) {
        self.segments.discard(store);
    }

    /// Checks a part, and stages it. The last of a chain `completes` a checkpoint. None if it is garbage.
    fn add(&mut self, env: &mut Env, read: Index, bytes: &[u8], completes: Option<&Checkpoint>) -> Option<()> {
        let (most_bytes, most_clock) = (env.thresholds.limits.unpacked_delta_bytes, highest_clock(read));
        let extends = self.since.index > Index(0);
        match postcard::from_bytes(bytes).ok()? {
            Part::Root(at, bytes) if !extends && self.root.is_none() => {
                Document::unpacked_snapshot_bytes(&bytes).ok().filter(|&bytes| bytes <= most_bytes)?;
                self.root = Some(Document::from_snapshot(bytes).ok().filter(|it| it.clock() <= most_clock)?);
                self.segments.root_at = at;
            }
            // Another neighbour was quicker. Segments are found by their checkpoints, so those must stay in order.
            Part::Segment(stored) if extends && stored.info.at <= self.since.index => {}
            Part::Segment(mut stored) if extends || self.root.is_some() => {
                Segment::unpacked_bytes(&stored.bytes).ok().filter(|&bytes| bytes <= most_bytes)?;
                let mut segment = Segment::from_bytes(&stored.bytes).ok().filter(|it| it.clock() <= most_clock)?;
                if stored.info.basis < self.since.index {
                    segment = segment.without(&self.since.cut);
                    stored.bytes = segment.to_bytes();
                }
                stored.completes = completes.cloned().or(stored.completes);
                self.segments.push(&mut env.store, &stored, segment);
                self.segments.summarise(&mut env.store).ok()?;
            }
            Part::Nothing if extends || self.root.is_some() => {}
            _ => return None,
        }
        self.grew = env.now;
        Some(())
    }
}

/// The chains whose last parts have yet to come, oldest first. A start forgets them.
#[derive(Default)]
pub struct StagedChains(Vec<(Fingerprint, Chain)>);

impl StagedChains {
    /// What each has so far.
    pub fn names(&self) -> BTreeSet<Fingerprint> {
        self.0.iter().map(|&(name, _)| name).collect()
    }

    /// Returns the chain if this part completes it. Fails if it is garbage, or follows parts that are not here.
    pub(super) fn add(
        &mut self,
        env: &mut Env,
        documents: &Documents,
        doc: DocId,
        change: &NetChange,
        Joint { follows, through }: Joint,
    ) -> Result<Option<Chain>, ()> {
        let mut chain = match follows {
            Some(name) => {
                self.0.remove(self.0.iter().position(|(it, chain)| (*it, chain.doc) == (name, doc)).ok_or(())?).1
            }
            None => {
                let level = documents.level(doc);
                let since = if (Index(1)..level.index).contains(&change.since.index) { level } else { &change.since };
                Chain { doc, root: None, segments: Segments::default(), since: since.clone(), grew: env.now }
            }
        };
        let completes = through.is_none().then_some(&change.at);
        if chain.add(env, documents.progress.read(), &change.bytes, completes).is_none() {
            chain.discard(&mut env.store);
            return Err(());
        }
        let Some(name) = through else { return Ok(Some(chain)) };
        env.counts.bump("part of a chain staged");
        self.discard_where(&mut env.store, |other, _| other == name);
        self.0.push((name, chain));
        let excess = self.0.len().saturating_sub(MAX_STAGED_CHAINS);
        self.0.drain(..excess).for_each(|(_, chain)| chain.discard(&mut env.store));
        Ok(None)
    }

    /// The document has a newer base, so they are of no use.
    pub fn forget(&mut self, store: &mut Store, doc: DocId) {
        self.discard_where(store, |_, chain| chain.doc == doc);
    }

    pub(super) fn expire(&mut self, env: &mut Env) {
        self.discard_where(&mut env.store, |_, chain| env.now - chain.grew > SENDER_AWAITED_FOR);
    }

    fn discard_where(&mut self, store: &mut Store, test: impl Fn(Fingerprint, &Chain) -> bool) {
        self.0.extract_if(.., |(name, chain)| test(*name, chain)).for_each(|(_, chain)| chain.discard(store));
    }
}
