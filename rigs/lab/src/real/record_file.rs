//! A host's record: one file that only grows, and is only good between programs of one build.
//!
//! It is a row of pages. Each has its writer and its length as little-endian `u32`s, and then entries in postcard. A page
//! is written with one call before anything that follows from it happens, so a runner that is killed loses nothing.

use super::deduplicator::Difference;
use super::gauge::Reading;
use super::side_channel::Awaited;
use super::usage::Usage;
use crate::check::{Ask, LastLook};
use crate::scenario::Scenario;
use anyhow::{Context, Result};
use driftline_links::Lateness;
use driftline_protocol::api::{Observation, Rejection};
use driftline_protocol::change::Index;
use driftline_protocol::time::Time;
use driftline_text::{Span, Version};
use rustc_hash::FxBuildHasher;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::File;
use std::hash::BuildHasher;
use std::io::{Read, Write};
use std::path::Path;
use std::time::Duration;

/// Into how many equal parts a run is cut, for all that is shown over time.
pub const SLICES: usize = 72;
/// The writer of the pages that are no peer runner's.
const HOST: u32 = u32::MAX;

/// Each slice, with the time at which it ends. Slice 0 is the set-up, and ends at the start.
pub fn slices(ends: Time) -> impl Iterator<Item = (usize, Time)> {
    (0..=SLICES).map(move |slice| (slice, Time { micros: ends.micros * slice as u64 / SLICES as u64 }))
}

/// What all the records of one run have in common.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Opening {
    scenario: u64,
    /// Counted from 1970.
    pub start: Duration,
    pub hosts: usize,
}

impl Opening {
    pub fn new(scenario: &Scenario, start: Duration, hosts: usize) -> Opening {
        Opening { scenario: FxBuildHasher.hash_one(format!("{scenario:?}")), start, hosts }
    }
}

#[derive(Serialize, Deserialize)]
pub enum HostEntry {
    /// Each runner's first entry. Differences begin anew after it.
    Began {
        opening: Opening,
        host: usize,
        at: Time,
        cores: usize,
        file_system: Option<String>,
    },
    Cut {
        checkpoint: Index,
        spans: Difference<Span>,
    },
    /// Each member comes with when it was last admitted.
    Epoch {
        epoch: u64,
        members: Difference<(usize, Index)>,
    },
    /// What the cue at that place asks for `about` one peer.
    Agreed {
        cue: usize,
        about: usize,
    },
    Usage(Box<Usage>),
    Ended,
}

/// What a peer runner saw. Most of these stand for a call to the checker's record of its peer.
#[derive(Serialize, Deserialize)]
pub enum Entry {
    /// Edits are numbered from 1, in the order of these.
    Asked(Time, Ask),
    Saved {
        at: Time,
        number: u64,
        doc: usize,
        ids: Span,
    },
    /// The edit of that number was refused as `busy`.
    PutOff(u64),
    Rejected {
        at: Time,
        number: u64,
        why: Rejection,
    },
    TurnedAway(usize),
    Failed(Time, String),
    Observation(Time, Observation),
    Acknowledged(Time, Index),
    MayDiscard {
        at: Time,
        checkpoint: Index,
        epoch: u64,
    },
    ReadStable(Index),
    IsRemoved(bool),
    /// How many bytes of the observation file have been taken in.
    ObservationBytesRead(u64),
    /// One more of the cues that concern it.
    Obeyed,
    Entrusted(Held),
    BackedUp(usize),
    LostDisk {
        backup: Option<usize>,
    },
    WritesLost(usize),
    /// Pairs are tagged from 0, in the order of these.
    Awaited(Awaited),
    Shown {
        tag: u64,
        at: Time,
    },
    /// How many pairs it has sampled, for other peer runners to await.
    Sampled(usize),
    Reading {
        slice: usize,
        reading: Reading,
        late: Box<Lateness>,
    },
    Census {
        slice: usize,
        markers: u64,
        in_contact: usize,
    },
    MemoryMultiple(f64),
    /// What it has is taken out of the look.
    Look(Box<LastLook>, Held),
}

/// The ids that a peer holds. An old fleet is founded with megabytes of them, so those are named and not listed.
#[derive(Serialize, Deserialize)]
pub struct Held {
    has_first_cut: bool,
    others: Version,
}

impl Held {
    pub fn new(ids: Version, first_cut: &Version) -> Held {
        let has_first_cut = ids.includes(first_cut);
        Held { has_first_cut, others: if has_first_cut { ids.without(first_cut) } else { ids } }
    }

    pub fn ids(mut self, first_cut: &Version) -> Version {
        if self.has_first_cut {
            self.others.merge(first_cut);
        }
        self.others
    }
}

pub type Page<'a> = &'a [u8];

pub fn add(page: &mut Vec<u8>, entry: &impl Serialize) {
    *page = postcard::to_extend(entry, std::mem::take(page)).expect("it is plain data");
}

pub fn entries<T: DeserializeOwned>(pages: &[Page]) -> impl Iterator<Item = Result<T>> {
    pages.iter().flat_map(|&(mut rest)| {
        std::iter::from_fn(move || {
            let taken = (!rest.is_empty()).then(|| postcard::take_from_bytes(std::mem::take(&mut rest)))?;
            let entry = taken.map(|(entry, after)| (entry, rest = after).0);
            Some(entry.context("the record is damaged, or from another build"))
        })
    })
}

/// Each whole page, with its writer.
fn pages(mut rest: &[u8]) -> impl Iterator<Item = (u32, Page<'_>)> {
    std::iter::from_fn(move || {
        let (writer, after) = rest.split_first_chunk()?;
        let (len, after) = after.split_first_chunk()?;
        let page;
        (page, rest) = after.split_at_checked(u32::from_le_bytes(*len) as usize)?;
        Some((u32::from_le_bytes(*writer), page))
    })
}

/// Any thread may write in it.
pub struct RecordFile(File);

impl RecordFile {
    /// Also returns what it has so far, less any page that is torn.
    pub fn open(path: &Path) -> Result<(RecordFile, Vec<u8>)> {
        let (file, mut bytes) = (File::options().read(true).create(true).append(true).open(path), Vec::new());
        let mut file = file.with_context(|| format!("cannot write {}", path.display()))?;
        file.read_to_end(&mut bytes)?;
        bytes.truncate(pages(&bytes).map(|(_, page)| 2 * size_of::<u32>() + page.len()).sum());
        file.set_len(bytes.len() as u64)?;
        Ok((RecordFile(file), bytes))
    }

    pub fn note(&self, entry: &HostEntry) {
        self.write(HOST, &postcard::to_allocvec(entry).expect("it is plain data"));
    }

    /// A gap would mislead the checker, so a runner that cannot write stops.
    pub fn write(&self, writer: u32, page: Page) {
        let framed = [&writer.to_le_bytes(), &(page.len() as u32).to_le_bytes(), page].concat();
        (&self.0).write_all(&framed).expect("the record can be written");
    }
}

/// A record file, sorted by writer.
pub struct Record<'a> {
    pub host: Vec<HostEntry>,
    runners: BTreeMap<u32, Vec<Page<'a>>>,
}

impl<'a> Record<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Record<'a>> {
        let mut runners = BTreeMap::<u32, Vec<_>>::new();
        pages(bytes).for_each(|(writer, page)| runners.entry(writer).or_default().push(page));
        Ok(Record { host: entries(&runners.remove(&HOST).unwrap_or_default()).collect::<Result<_>>()?, runners })
    }

    /// Whose it is, and of which run. None if it is empty.
    pub fn opening(&self) -> Option<(usize, &Opening)> {
        let HostEntry::Began { opening, host, .. } = self.host.first()? else { return None };
        Some((*host, opening))
    }

    pub fn pages_of(&self, peer: usize) -> &[Page<'a>] {
        self.runners.get(&(peer as u32)).map_or(&[], Vec::as_slice)
    }
}
