//! Keeps the checker's record of one peer, and the times at which it saved and showed edits.

use super::Cast;
use super::user::Unanswered;
use crate::chance::generator;
use crate::check::Record;
use crate::delay::Pair;
use anyhow::{Context, Result};
use driftline::ids::Ids;
use driftline::live::{FromClient, Wish};
use driftline::testimony::{Reader, Testimony};
use driftline_protocol::api::State;
use driftline_protocol::time::Time;
use driftline_text::Span;
use rand::rngs::SmallRng;

/// A sampled pair, on its way from its author's thread to its receiver's.
pub struct Awaited {
    pub doc: usize,
    pub ids: Span,
    pub pair: Pair,
}

pub struct Clerk {
    peer: usize,
    pub record: Record,
    rng: SmallRng,
    pub save_seconds: Vec<f64>,
    /// An `await`'s tag is its place here.
    pub awaited: Vec<Awaited>,
}

impl Clerk {
    pub fn new(peer: usize, name: &str, seed: u64) -> Clerk {
        Clerk {
            peer,
            record: Record::new(peer, name),
            rng: generator(seed, "pairs", peer),
            save_seconds: Vec::new(),
            awaited: Vec::new(),
        }
    }

    /// Takes in all that the peer has written to its witness file since the last call.
    pub fn read(&mut self, cast: &Cast, testimony: &mut Reader) -> Result<()> {
        let number = |name: &str| cast.numbers.get(name).copied().with_context(|| format!("{name} is no peer"));
        for (unix_micros, said) in testimony.read()? {
            match said {
                Testimony::Witness(witness) => {
                    self.record.witness(&cast.annals, cast.clock.at_unix_micros(unix_micros), &witness);
                }
                Testimony::Standing { state, epoch } => {
                    self.record.is_removed = state == State::Removed;
                    let Some((epoch, members)) = epoch else { continue };
                    let members = members.iter().map(|(name, admitted)| Ok((number(name)?, *admitted)));
                    cast.annals.epoch(epoch, members.collect::<Result<_>>()?);
                }
            }
        }
        Ok(())
    }

    /// [`Clerk::read`] must come first.
    pub fn saved(&mut self, cast: &Cast, now: Time, edit: Unanswered, ids: Span) {
        self.record.saved(now, edit.number, ids);
        self.save_seconds.push((now - edit.submitted).as_secs_f64());
        for pair in cast.sampler.sample(&mut self.rng, self.peer, edit.doc, now) {
            // A thread that has ended has failed the run.
            let _ = cast.inboxes[pair.receiver].send(Awaited { doc: edit.doc, ids, pair });
        }
    }

    /// Asks about each pair from `first` on that this peer has not shown.
    pub fn awaits(&self, first: usize) -> impl Iterator<Item = FromClient> {
        let waiting = self.awaited.iter().zip(0..).skip(first).filter(|(awaited, _)| awaited.pair.shown.is_none());
        waiting.map(|(awaited, tag)| FromClient {
            doc: Some(crate::load::document_name(awaited.doc).into()),
            wish: Wish::Await { ids: Ids(awaited.ids), tag },
        })
    }

    pub fn shown(&mut self, tag: u64, at: Time) {
        if let Some(Awaited { pair, .. }) = self.awaited.get_mut(tag as usize) {
            pair.shown.get_or_insert(at.max(pair.saved));
        }
    }
}
