//! `reach` never says more than is so: an edit is on a disk at another site, or on every member's, before its author
//! is told that.

use super::{Evidence, Record, seconds, show};
use driftline_protocol::api::Reach;
use driftline_protocol::time::Time;
use driftline_text::{Span, Version};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

/// What a peer said of how far its own edits had got.
#[derive(Clone, Copy, Debug)]
pub struct Assurance {
    pub at: Time,
    pub ids: Span,
    pub reach: Reach,
    /// The epoch that it had read, whose members are "everyone".
    pub epoch: u64,
}

/// When each edit reached one peer's disk. Losing it later does not make an assurance false.
#[derive(Default)]
pub struct Arrivals {
    all: Version,
    /// In order of time.
    gains: Vec<(Time, Version)>,
    /// It lost a disk that nobody had looked at since then, and that may have had anything.
    unknown_since: Option<Time>,
    /// What it held at the last look, while another such look would add nothing.
    last_look: Option<Arc<Version>>,
    gaps: Vec<Gap>,
}

/// A time in which a document lay outside the peer's folders, or was arriving. The ids that came then brought no text.
struct Gap {
    doc: Arc<str>,
    times: Range<Time>,
    /// Of all its changes, once the run is over.
    ids: Version,
}

impl Arrivals {
    /// Those of `ids` that are new arrived no earlier than `since`.
    pub fn note(&mut self, since: Time, ids: &Version) {
        if !self.all.includes(ids) {
            self.gains.push((since, ids.without(&self.all)));
            self.all.merge(ids);
        }
    }

    pub fn includes(&self, ids: &Version) -> bool {
        self.all.includes(ids)
    }

    pub fn is_new_look(&mut self, have: &Arc<Version>) -> bool {
        let is_new = !self.last_look.as_ref().is_some_and(|last| Arc::ptr_eq(last, have));
        if is_new {
            self.last_look = Some(have.clone());
        }
        is_new
    }

    /// What the peer answers for has changed, or what its ids mean.
    pub fn look_again(&mut self) {
        self.last_look = None;
    }

    pub fn lose_track(&mut self, since: Time) {
        self.unknown_since.get_or_insert(since);
    }

    /// From `now` on it lacks these documents, and no others.
    pub fn note_lacked(&mut self, now: Time, docs: &BTreeSet<Arc<str>>) {
        let mut new = docs.clone();
        for gap in self.gaps.iter_mut().filter(|gap| gap.times.end == Time::NEVER) {
            if !new.remove(&gap.doc) {
                gap.times.end = now;
            }
        }
        self.gaps.extend(new.into_iter().map(|doc| Gap { doc, times: now..Time::NEVER, ids: Version::default() }));
    }

    /// `changes` are all that were ever made to each document.
    pub fn note_changes(&mut self, changes: &BTreeMap<Arc<str>, Vec<Span>>) {
        self.gaps.iter_mut().for_each(|gap| gap.ids = changes[&gap.doc].iter().copied().collect());
    }

    /// Like [`Arrivals::by`], without those of which it has had only the ids.
    fn copies_by(&self, at: Time, ids: Span) -> Version {
        let gaps = self.gaps.iter().filter(|gap| gap.times.contains(&at) && gap.ids.touches(ids));
        gaps.fold(self.by(at, ids), |held, gap| {
            let before = self.by(Time { micros: gap.times.start.micros - 1 }, ids);
            held.without(&gap.ids.without(&before))
        })
    }

    fn by(&self, at: Time, ids: Span) -> Version {
        let wanted = Version::from_iter([ids]);
        if self.unknown_since.is_some_and(|since| since <= at) {
            return wanted;
        }
        let gains = self.gains.iter().take_while(|(since, _)| *since <= at).filter(|(_, gained)| gained.touches(ids));
        gains.flat_map(|(_, gained)| Vec::from_iter(wanted.intersection(gained).spans())).collect()
    }
}

/// The first false assurance, if there is any.
pub fn failure(evidence: &Evidence) -> Option<String> {
    let mut all = evidence.records.iter().flat_map(|record| record.assurances.iter().map(move |said| (record, said)));
    all.find_map(|(record, said)| {
        let (at, ids) = (seconds(said.at), show(said.ids));
        Some(format!("at {at}, {} says that {ids} {}", record.name, fault_of(said, record, evidence)?))
    })
}

fn fault_of(&Assurance { at, ids, reach, epoch }: &Assurance, author: &Record, evidence: &Evidence) -> Option<String> {
    match reach {
        Reach::ThisPeer => None,
        Reach::AnotherSite => {
            let mut held = Version::default();
            let is_apart =
                |other: &Record| other.site != author.site || other.left_its_site.min(author.left_its_site) <= at;
            let mut elsewhere = evidence.records.iter().filter(|other| other.name != author.name && is_apart(other));
            let is_so = elsewhere.any(|other| {
                held.merge(&other.arrivals.copies_by(at, ids));
                held.covers(ids)
            });
            (!is_so).then(|| "has reached another site, and no disk there has had it".to_owned())
        }
        Reach::Everyone => {
            let members = evidence.fleet_record.agreed().epochs.get(&epoch)?.clone();
            let mut others = members.iter().map(|&(member, _)| &evidence.records[member]);
            let lacking = others.find(|other| other.name != author.name && !other.arrivals.by(at, ids).covers(ids))?;
            Some(format!("has reached everyone, and {} has never had it", lacking.name))
        }
    }
}
