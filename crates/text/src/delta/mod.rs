//! A document's net change between two versions, in as few bytes as can be managed.
//!
//! [`script`] says what changed, [`model`] and [`text`] predict it, and [`coder`] spends bits on what they did not.

mod coder;
mod ids;
mod model;
mod predictor;
mod script;
mod text;

use crate::bytes::TRUNCATED;
use crate::fingerprint::Fingerprint;
use crate::outline::Outline;
use crate::sequence::run::{COUNTER_LIMIT, KEY_LIMIT, LOWEST};
use crate::{Document, Error, Id, Version, utf8};
use coder::{Coder, NumberOdds, Reader, Writer};
use ids::Ids;
use model::Model;
use script::{Action, Script, Step};

/// No delta unpacks to more than this many times its size, or this much more. One that would is padded.
const MAX_RATIO: u64 = 256;
const FREE_BYTES: u64 = 1 << 16;
/// What a step, or a second delete of a marker, counts for.
const STEP_BYTES: u64 = 64;
const BLOATED: Error = Error::Corrupt("they claim to hold more than they can");

impl Document {
    /// What a replica that holds all of `since` needs to become this document, which holds exactly `cut`.
    ///
    /// Unless `since` is empty, this document must not have been purged beyond it.
    pub fn delta(&self, since: &Version, cut: &Version) -> Vec<u8> {
        let outline = self.outline();
        let (script, mut writer) = (Script::between(since, &outline), Writer::new());
        let header = Header::of(&outline, &script).code(&mut writer);
        let (mut model, history) = (header.model(since, cut), outline.fingerprint(since));
        if since.is_empty() {
            writer.uniform(1 << 32, history.0.into());
        }
        for step in &script.steps {
            model.step(&mut writer, step).expect("the header allows for every delete");
        }
        let packed = text::write(&mut writer, &script.kept, &script.added);
        let mut body = writer.finish();
        body.resize(body.len().max((header.weight().saturating_sub(FREE_BYTES) / MAX_RATIO + 1) as usize), 0);
        body.extend(packed);
        let checksum = checksum(history, &outline, &script.steps, &body);
        body.extend(checksum.to_le_bytes());
        body
    }

    /// The document that wrote the delta, purged to `stable`.
    ///
    /// This one must hold all of `since`, and nothing beyond `cut`. Neither may have been purged beyond `stable`, which
    /// `since` must include. Anything else is a [`Error::Mismatch`] or [`Error::Corrupt`], never a wrong text.
    pub fn with_delta(
        &self,
        since: &Version,
        cut: &Version,
        stable: &Version,
        bytes: &[u8],
    ) -> Result<Document, Error> {
        let old = if since.is_empty() { Outline::default() } else { self.outline() };
        let mut document = old.with_delta(since, cut, bytes)?.into_document()?;
        document.purge(stable);
        Ok(document)
    }
}

impl Outline {
    pub(crate) fn with_delta(self, since: &Version, cut: &Version, bytes: &[u8]) -> Result<Outline, Error> {
        let (body, expected) = bytes.split_last_chunk().ok_or(TRUNCATED)?;
        let mut reader = Reader::new(body);
        let header = Header::default().code(&mut reader);
        if header.weight() > FREE_BYTES + MAX_RATIO * body.len() as u64 {
            return Err(BLOATED);
        }
        let history =
            if since.is_empty() { Fingerprint(reader.uniform(1 << 32, 0) as u32) } else { self.fingerprint(since) };
        let (mut model, unknown) =
            (header.model(since, cut), Step { skip: 0, action: Action::Restate { barrier: false } });
        let steps = (0..header.steps).map(|_| model.step(&mut reader, &unknown).and_then(bounded));
        let steps = steps.collect::<Result<Vec<Step>, Error>>()?;

        let (mut new, live) = script::play(&self, since, &steps)?;
        let kept = std::mem::take(&mut new.text);
        let added = text::read(&mut reader, &kept, header.added_bytes as usize, body)?;
        let mut sources = [added.as_str(), kept.as_str()];
        new.text.extend(live.into_iter().map(|(len, shared)| utf8::take(&mut sources[usize::from(shared)], len)));
        if checksum(history, &new, &steps, body) != u32::from_le_bytes(*expected) {
            return Err(Error::Mismatch);
        }
        Ok(Outline {
            frontier: frontier(self.frontier, &steps, cut),
            clock: header.clock,
            floor: header.floor.max(self.floor),
            purged: history - new.fingerprint(since),
            thin: header.thin || self.thin,
            ..new
        })
    }
}

#[derive(Default)]
struct Header {
    thin: bool,
    clock: u64,
    floor: u64,
    /// The lowest key, other than a barrier's, that is added.
    first_key: u64,
    steps: u64,
    echoes: u64,
    /// How long a typical skip is.
    skip_bits: u64,
    added_bytes: u64,
}

impl Header {
    fn of(outline: &Outline, Script { steps, added, .. }: &Script) -> Header {
        let keys =
            steps.iter().filter_map(|step| if let Action::Add(piece) = &step.action { Some(piece.key) } else { None });
        let skips = steps.iter().filter_map(|step| step.skip.checked_ilog2()).map(u64::from);
        Header {
            thin: outline.thin,
            clock: outline.clock,
            floor: outline.floor,
            first_key: keys.filter(|&key| key != LOWEST).min().unwrap_or(outline.clock),
            steps: steps.len() as u64,
            echoes: steps.iter().map(|step| step.action.deletes().len().saturating_sub(1) as u64).sum(),
            skip_bits: (1 + skips.clone().sum::<u64>() / skips.count().max(1) as u64).min(15),
            added_bytes: added.len() as u64,
        }
    }

    fn code(&self, coder: &mut impl Coder) -> Header {
        let (thin, skip_bits) = (coder.uniform(2, self.thin.into()) == 1, coder.uniform(16, self.skip_bits));
        let mut number = |bits, value| coder.number(&mut NumberOdds::about(bits), value);
        let clock = number(15, self.clock);
        let first_key = clock.saturating_sub(number(8, self.clock - self.first_key));
        let floor = clock.saturating_sub(number(9, self.clock - self.floor));
        let (steps, echoes, added_bytes) = (number(6, self.steps), number(0, self.echoes), number(8, self.added_bytes));
        Header { thin, clock, floor, first_key, steps, echoes, skip_bits, added_bytes }
    }

    /// Roughly the memory that reading it takes.
    fn weight(&self) -> u64 {
        self.steps.saturating_add(self.echoes).saturating_mul(STEP_BYTES).saturating_add(self.added_bytes)
    }

    fn model(&self, since: &Version, cut: &Version) -> Model {
        Model::new(Ids::new(since, cut, self.first_key..self.clock), self.thin, self.skip_bits as u32, self.echoes)
    }
}

/// Refuses numbers so large that adding them could overflow.
fn bounded(step: Step) -> Result<Step, Error> {
    match &step.action {
        Action::Add(piece) if piece.span.end().counter >= COUNTER_LIMIT || piece.key >= KEY_LIMIT => {
            Err(Error::Mismatch)
        }
        _ => Ok(step),
    }
}

/// How far each stream has written: past every id in the document, and on through what the cut has of it from there.
fn frontier(mut frontier: Vec<Id>, steps: &[Step], cut: &Version) -> Vec<Id> {
    for Step { action, .. } in steps {
        let added = if let Action::Add(piece) = action { Some(piece.span.end()) } else { None };
        for next in added.into_iter().chain(action.deletes().iter().map(|delete| delete.plus(1))) {
            match frontier.last_mut() {
                Some(last) if last.stream == next.stream => *last = next.max(*last),
                _ => frontier.push(next),
            }
        }
    }
    frontier.sort_unstable_by_key(|next| (next.stream, std::cmp::Reverse(next.counter)));
    frontier.dedup_by_key(|next| next.stream);
    for next in &mut frontier {
        let rest = cut.ranges(next.stream).iter().find(|range| range.contains(&next.counter));
        next.counter = rest.map_or(next.counter, |range| range.end.min(COUNTER_LIMIT - 1).max(next.counter));
    }
    frontier
}

/// Covers the bytes, the ids that they were read as, and the history, text and ids that the receiver supplied.
fn checksum(history: Fingerprint, new: &Outline, steps: &[Step], body: &[u8]) -> u32 {
    let mix = |sum: u64, word: u64| (sum ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
    let mix_id = |sum, id: &Id| mix(mix(sum, id.stream.0), id.counter);
    let (mut sum, mut end, mut position) = (u64::from(history.0), None, 0u64);
    for piece in new.pieces.iter().filter(|piece| piece.is_live()) {
        if end.replace(piece.span.end()) != Some(piece.span.start) {
            sum = mix_id(mix(sum, position), &piece.span.start);
        }
        position = position.wrapping_add(piece.span.len);
    }
    for Step { action, .. } in steps {
        if let Action::Add(piece) = action {
            sum = mix_id(mix(sum, piece.key), &piece.span.start);
        }
        sum = action.deletes().iter().fold(sum, mix_id);
    }
    let mut hasher = crc32fast::Hasher::new();
    [body, new.text.as_bytes(), &sum.to_le_bytes()].into_iter().for_each(|bytes| hasher.update(bytes));
    hasher.finalize()
}
