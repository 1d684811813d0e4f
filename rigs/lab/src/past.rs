//! The past that a scenario's fleet is founded with: its starts, returns and replaced laptops. It follows from the seed.

use crate::chance::generator;
use crate::scenario;
use driftline_protocol::Past;
use driftline_protocol::config::Thresholds;
use driftline_protocol::identity::{PeerId, Profile, Secret};
use driftline_protocol::ledger::{Founder, LedgerPast, PastEvent};
use driftline_text::{Span, StreamId, Version};
use rand::Rng;
use rand::seq::SliceRandom;

/// So much of a first text is from one start.
const CHARACTERS_FROM_A_START: usize = 200;
/// Besides, each start has made up to so many edits that have left nothing.
const MOST_OTHER_IDS: u64 = 20_000;
/// A claim has a range for each run of typing that died.
const RUNS_IN_A_CLAIM: u64 = 100;
const IDS_IN_A_RUN: u64 = 20;

/// None if the fleet is new. `secret` is that of the first of the `members`.
pub fn draw(
    seed: u64,
    past: &scenario::Past,
    members: &[Founder],
    secret: Secret,
    documents: &[(String, String)],
) -> Option<Past> {
    if *past == scenario::Past::default() {
        return None;
    }
    let rng = &mut generator(seed, "past", 0);
    let stream = |start: usize| {
        let group = u16::try_from(start / Thresholds::USUAL.group_streams).unwrap_or(u16::MAX);
        (StreamId::grouped(group, (start % members.len()) as u16, rng.random()), 0)
    };
    let mut streams = Vec::from_iter((0..past.starts).map(stream));
    let mut turns = Vec::from_iter(0..streams.len());
    turns.shuffle(rng);
    let mut turns = turns.into_iter().cycle();
    let ids_of = |(_, text): &(String, String)| {
        let len = text.chars().count().max(1);
        let lens = (0..len).step_by(CHARACTERS_FROM_A_START).map(|at| (len - at).min(CHARACTERS_FROM_A_START) as u64);
        Vec::from_iter(lens.zip(&mut turns).map(|(len, start)| {
            let (stream, end) = &mut streams[start];
            *end += len;
            Span::new(*stream, *end - len..*end)
        }))
    };
    let text_ids = documents.iter().map(ids_of).collect();
    streams.iter_mut().for_each(|(_, end)| *end += rng.random_range(1..=MOST_OTHER_IDS));

    let mut is_return = [vec![true; past.returns], vec![false; past.retired]].concat();
    is_return.shuffle(rng);
    let event = |(number, &is_returning): (usize, &bool)| {
        let member = rng.random_range(0..members.len());
        if !is_returning {
            let (key, name) = (Secret(rng.random()).key(), format!("replaced-{number}"));
            return PastEvent::Retirement(Profile { key, name, ..members[member].profile.clone() });
        }
        // It is that member's first start after this event.
        let start = (number + 1) * streams.len() / (is_return.len() + 1) / members.len() * members.len() + member;
        let claimed =
            streams.get(start + members.len()).or(streams.get(start)).into_iter().flat_map(|&(stream, end)| {
                let runs = (0..RUNS_IN_A_CLAIM).map(|run| 3 * IDS_IN_A_RUN * run).take_while(move |&first| first < end);
                runs.map(move |first| Span::new(stream, first..end.min(first + IDS_IN_A_RUN)))
            });
        PastEvent::Return(PeerId(member as u16), claimed.collect())
    };
    let ledger = LedgerPast { days: past.days, events: is_return.iter().enumerate().map(event).collect(), secret };
    let cut = Version::from(Vec::from_iter(streams.into_iter().map(|(stream, end)| Span::new(stream, 0..end))));
    Some(Past { cut, text_ids, ledger })
}

/// No stream before this one changes in a run.
#[cfg(feature = "real")]
pub fn first_living_stream(past: &scenario::Past) -> StreamId {
    let group = u16::try_from(past.starts / Thresholds::USUAL.group_streams).unwrap_or(u16::MAX);
    if group == 0 { StreamId(0) } else { StreamId::grouped(group, 0, 0) }
}
