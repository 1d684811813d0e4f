//! A document's net change between two versions, in as few bytes as can be managed.
//!
//! [`script`] says what changed, [`model`] and [`text`] predict it, and the range coder spends bits on what they did not.

mod checksum;
mod context;
mod gone;
mod header;
mod ids;
mod model;
mod odds;
mod predictor;
mod script;
mod text;
mod turns;

use crate::bytes::TRUNCATED;
use crate::coding::{Coder, Reader, Writer};
use crate::fingerprint::Fingerprint;
use crate::outline::Outline;
use crate::sequence::run::{COUNTER_LIMIT, KEY_LIMIT};
use crate::{Document, Error, Id, Span, StreamId, Version};
use checksum::Checksum;
use context::BLOATED;
use gone::Gone;
use header::Header;
pub(crate) use model::Typists;
use script::{Action, Common, Step};
use std::collections::BTreeMap;

impl Document {
    /// What a replica that holds all of `since` needs to become this document, which holds exactly `cut`.
    ///
    /// Unless `since` is empty, it must include `stable`, and this document must not have been purged beyond that.
    pub fn delta(&self, since: &Version, cut: &Version, stable: &Version) -> Vec<u8> {
        self.outline().delta(Common { since, stable }, (since, cut, Typists::One), &Version::default())
    }

    /// Like [`Document::delta`], and frees the document before the long part.
    ///
    /// Here `stable` may be beyond `since`, for a receiver that was not purged beyond `since`. That costs a few bytes for each
    /// run that is left, or else for each that has gone, if `had` is not empty but has the [`ids_in`] such a copy.
    pub fn into_delta(self, since: &Version, cut: &Version, stable: &Version, had: &Version) -> Vec<u8> {
        self.into_outline().delta(Common { since, stable }, (since, cut, Typists::One), had)
    }

    /// About how much memory [`Document::with_delta`] needs for what a delta adds. It is held to what it says here.
    pub fn unpacked_bytes(delta: &[u8]) -> u64 {
        let body = delta.split_last_chunk::<4>().map_or(&[][..], |(body, _checksum)| body);
        Header::default().code(&mut Reader::new(body)).unpacked_bytes()
    }

    /// The document that wrote the delta, purged to `stable`.
    ///
    /// This one must hold all of `since`, and nothing beyond `cut`. It must not have been purged beyond `stable`, which
    /// is what the writer used. Anything else is a [`Error::Mismatch`] or [`Error::Corrupt`], never a wrong text.
    pub fn with_delta(self, since: &Version, cut: &Version, stable: &Version, bytes: &[u8]) -> Result<Document, Error> {
        let old = if since.is_empty() { Outline::default() } else { self.into_outline() };
        let mut document = old.with_delta(since, (since, cut, Typists::One), stable, bytes)?.into_document()?;
        document.purge(stable);
        Ok(document)
    }
}

/// Those of all its characters and markers.
pub fn ids_in(Document { sequence, .. }: &Document) -> Version {
    let mut spans = Vec::new();
    sequence.for_each_run(|run| spans.push(Span { start: sequence.streams.id(run.name), len: run.len }));
    spans.into_iter().collect()
}

impl Outline {
    /// All of it. Ids that are `rare` in it may cost more bits, and the others cost fewer.
    pub(crate) fn whole_delta(&self, rare: &Version, cut: &Version, typists: Typists) -> Vec<u8> {
        let nothing = &Version::default();
        self.delta(Common { since: nothing, stable: nothing }, (rare, cut, typists), nothing)
    }

    fn delta(
        &self,
        common @ Common { since, .. }: Common,
        (rare, cut, typists): (&Version, &Version, Typists),
        had: &Version,
    ) -> Vec<u8> {
        let (mut writer, mut checksum) = (Writer::default(), Checksum::default());
        let (header, texts) = Header::survey(common, self);
        header.code(&mut writer);
        let (mut model, history) = (header.model(rare, cut, typists), self.fingerprint(since));
        let gone = common.is_passed_by().then(|| self.gone_of(had, common));
        if since.is_empty() || gone.is_some() {
            writer.uniform(1 << 32, history.0.into());
        }
        if let Some(gone) = &gone {
            gone.code(&mut writer, since, u64::MAX).expect("its ids were a document's");
        }
        script::write(common, self, |step| {
            checksum.add_step(&step);
            model.step(&mut writer, &step).expect("the header allows for every delete");
        });
        let packed = text::write(&mut writer, &texts.kept, &texts.added);
        let mut body = writer.finish_open();
        let spans = gone.map_or(0, |gone| gone.listed.spans().count());
        body.resize(body.len().max(header.least_bytes() as usize).max(spans), 0);
        body.extend(packed);
        body.extend(checksum.finish(history, self, &body).to_le_bytes());
        body
    }

    pub(crate) fn with_delta(
        mut self,
        since: &Version,
        (rare, cut, typists): (&Version, &Version, Typists),
        stable: &Version,
        bytes: &[u8],
    ) -> Result<Outline, Error> {
        let (body, expected) = bytes.split_last_chunk().ok_or(TRUNCATED)?;
        let mut reader = Reader::new(body);
        let header = Header::default().code(&mut reader);
        if header.least_bytes() > body.len() as u64 {
            return Err(BLOATED);
        }
        let is_passed_by = Common { since, stable }.is_passed_by();
        let history = match since.is_empty() || is_passed_by {
            true => Fingerprint(reader.uniform(1 << 32, 0) as u32),
            false => self.fingerprint(since),
        };
        if is_passed_by {
            self = self.without(Gone::default().code(&mut reader, since, body.len() as u64)?, since);
        }
        let (mut model, mut checksum) = (header.model(rare, cut, typists), Checksum::default());
        let mut frontier = self.frontier.iter().map(|next| (next.stream, next.counter)).collect();
        let steps = (0..header.steps).map(|_| {
            let step = model.step(&mut reader, &Step { skip: 0, action: Action::Restate { barrier: false } })?;
            checksum.add_step(&step);
            advance(&mut frontier, &step.action).map(|()| step)
        });
        let played = script::play(&self, Common { since, stable }, steps)?;
        let mut new = Outline {
            text: played.text(&text::read(&mut reader, &played.kept, header.added_bytes as usize, body)?),
            pieces: played.pieces,
            frontier: frontier.into_iter().map(|(stream, counter)| through_cut(Id { stream, counter }, cut)).collect(),
            clock: header.clock,
            floor: header.floor.max(self.floor),
            purged: Fingerprint::default(),
            thin: header.thin || self.thin,
        };
        new.purged = history - new.fingerprint(since);
        // A fuzzer cannot forge this checksum, though an attacker could, so its build goes on without.
        if checksum.finish(history, &new, body) == u32::from_le_bytes(*expected) || cfg!(fuzzing) {
            Ok(new)
        } else {
            Err(Error::Mismatch)
        }
    }
}

/// Moves each stream's next counter past the ids of `action`. Refuses numbers so large that they could overflow.
fn advance(frontier: &mut BTreeMap<StreamId, u64>, action: &Action) -> Result<(), Error> {
    let added = match action {
        Action::Add(piece) if piece.span.end().counter >= COUNTER_LIMIT || piece.key >= KEY_LIMIT => {
            return Err(Error::Mismatch);
        }
        Action::Add(piece) => Some(piece.span.end()),
        _ => None,
    };
    for next in added.into_iter().chain(action.deletes().iter().map(|delete| delete.plus(1))) {
        let counter = frontier.entry(next.stream).or_default();
        *counter = next.counter.max(*counter);
    }
    Ok(())
}

/// A document that has a stream up to `next` also has whatever `cut` has of it from there on, even if nothing is left.
fn through_cut(next: Id, cut: &Version) -> Id {
    let rest = cut.ranges(next.stream).iter().find(|range| range.contains(&next.counter)).cloned();
    Id { counter: rest.map_or(next.counter, |range| range.end.min(COUNTER_LIMIT - 1).max(next.counter)), ..next }
}
