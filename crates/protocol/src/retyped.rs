//! What the fleet knows of text that was typed again under new ids: from a fork's abandoned side, or after a write-off or an emptying.
//!
//! Several peers may bring the same text, each with edits of its own. So a [hidden](crate::hidden) document says which new ids
//! stand for which old ones, and which old ones those who came first had deleted:
//!
//! ```text
//! STREAM COUNTER STREAM COUNTER LENGTH     old ids, and the new ones
//! set SET STREAM COUNTER LENGTH            a part of a set of old ids, which many documents may share
//! done DOCUMENT SET                        none of that set is to be typed in the document with this hash
//! void DOCUMENT SET                        and whichever of that set arrives there by syncing is to be deleted
//! held DOCUMENT SET                        that set is left for a person to compare, so nobody is to wait for it
//! awaited STREAM                           someone waits for that stream's author to bring its edits
//! ended STREAM                             and that author has no more of them to bring
//! marked SET                               those new ids repeat earlier ones, and have been put under a conflict
//! ```

mod planner;
mod typist;

pub use planner::{Part, Passage, passages, split};
pub use typist::{Made, Typist, slice};

use crate::api::{AbandonedCopy, Rejection, Revision};
use crate::change::DocId;
use crate::documents::Documents;
use crate::env::Env;
use crate::hidden;
use crate::identity::PeerId;
use crate::naming::hash_of;
use crate::recovery::Recovery;
use crate::store;
use driftline_text::{Id, Span, StreamId, Version};
use std::collections::{BTreeMap, BTreeSet};

const MOST_LINES: usize = 1000;
/// Text may be typed again more than once. Faulty lines could go round in a circle.
const MOST_ROUNDS: usize = 16;

/// The notes, as they bear on one document.
pub struct Retyped {
    notes: DocId,
    /// Of the notes. None if this has more than they and the `unsaved` lines say.
    revision: Option<Revision>,
    doc_hash: u64,
    /// By the first of the old ids, the new ones.
    arrivals: BTreeMap<Id, Span>,
    /// Old ids that an earlier line has too, and the new ones of the later line.
    spares: Vec<(Span, Span)>,
    marked: Vec<u64>,
    sets: BTreeMap<u64, Vec<Span>>,
    /// These two are by the hash of a document.
    done: BTreeMap<u64, Vec<u64>>,
    held: BTreeMap<u64, Vec<u64>>,
    /// Of all documents, each with a set.
    void: Vec<(u64, u64)>,
    awaited: BTreeSet<StreamId>,
    ended: BTreeSet<StreamId>,
    unsaved: Vec<String>,
}

fn span(stream: u64, counter: u64, len: u64) -> Option<Span> {
    Some(Span { start: Id { stream: StreamId(stream), counter }, len }).filter(AbandonedCopy::is_run)
}

impl Retyped {
    /// `notes` is the hidden document.
    pub fn read(env: &mut Env, documents: &mut Documents, notes: DocId, identity: &str) -> Result<Retyped, Rejection> {
        let (arrivals, spares, marked, sets, done, held, void, awaited, ended, unsaved) = Default::default();
        let (revision, doc_hash) = (Some(documents.catalog[notes].revision), hash_of(identity.as_bytes()));
        let mut retyped = Retyped {
            notes,
            revision,
            doc_hash,
            arrivals,
            spares,
            marked,
            sets,
            done,
            held,
            void,
            awaited,
            ended,
            unsaved,
        };
        hidden::lines(env, documents, notes)?.iter().for_each(|line| _ = retyped.take_in(&line.text));
        Ok(retyped)
    }

    /// The same, for a pass through many documents. It uses the `last` reading again, if that is still true.
    pub fn read_again<'a>(
        last: &'a mut Option<Retyped>,
        env: &mut Env,
        documents: &mut Documents,
        notes: DocId,
        identity: &str,
    ) -> Result<&'a mut Retyped, Rejection> {
        let now = (notes, Some(documents.catalog[notes].revision));
        let retyped = match last.take().filter(|it| (it.notes, it.revision) == now && it.unsaved.is_empty()) {
            Some(earlier) => Retyped { doc_hash: hash_of(identity.as_bytes()), ..earlier },
            None => Retyped::read(env, documents, notes, identity)?,
        };
        Ok(last.insert(retyped))
    }

    fn take_in(&mut self, line: &str) -> Option<()> {
        let (word, numbers) = line.split_at(line.find(|it: char| it.is_ascii_digit())?);
        match (word, &numbers.split(' ').map(|it| it.parse().ok()).collect::<Option<Vec<u64>>>()?[..]) {
            ("", &[stream, counter, new_stream, new_counter, len]) => {
                self.take_arrival(span(stream, counter, len)?, span(new_stream, new_counter, len)?.start)
            }
            ("set ", &[set, stream, counter, len]) => {
                self.sets.entry(set).or_default().push(span(stream, counter, len)?)
            }
            ("done ", &[doc, set]) => self.done.entry(doc).or_default().push(set),
            ("held ", &[doc, set]) => self.held.entry(doc).or_default().push(set),
            ("void ", &[doc, set]) => self.void.push((doc, set)),
            ("marked ", &[set]) => self.marked.push(set),
            ("awaited ", &[stream]) => _ = self.awaited.insert(StreamId(stream)),
            ("ended ", &[stream]) => _ = self.ended.insert(StreamId(stream)),
            _ => {}
        }
        Some(())
    }

    /// The arrivals never overlap: the first line counts.
    fn take_arrival(&mut self, old: Span, new: Id) {
        let earlier = self.arrivals.range(..old.end()).rev().map(|(&start, new)| Span { start, len: new.len });
        let taken = Version::from(Vec::from_iter(earlier.take_while(|it| it.end() > old.start)));
        for (part, is_taken) in split(old, &taken) {
            let new = Span { start: new.plus(part.start.counter - old.start.counter), ..part };
            match is_taken {
                true if self.translate_once(part) == [new] => {}
                true => self.spares.push((part, new)),
                false => _ = self.arrivals.insert(part.start, new),
            }
        }
    }

    fn add(&mut self, line: String) {
        self.take_in(&line);
        self.unsaved.push(line);
    }

    /// The same characters, in the same order, by their newest ids.
    pub fn translate(&self, runs: impl IntoIterator<Item = Span>) -> Vec<Span> {
        let mut runs = Vec::from_iter(runs);
        for _ in 0..MOST_ROUNDS {
            let newer = Vec::from_iter(runs.iter().flat_map(|&ids| self.translate_once(ids)));
            if std::mem::replace(&mut runs, newer) == runs {
                break;
            }
        }
        runs
    }

    fn translate_once(&self, ids: Span) -> Vec<Span> {
        let (mut parts, mut end) = (Vec::new(), ids.end().counter);
        let overlaps = |(old, new): &(&Id, &Span)| old.plus(new.len) > ids.start;
        for (old, new) in self.arrivals.range(..ids.end()).rev().take_while(overlaps) {
            let (from, to) = (old.counter.max(ids.start.counter), end.min(old.counter + new.len));
            parts.push(Span::new(ids.start.stream, to..end));
            parts.push(Span { start: new.start.plus(from - old.counter), len: to - from });
            end = from;
        }
        parts.push(Span::new(ids.start.stream, ids.start.counter..end));
        parts.into_iter().rev().filter(|part| part.len > 0).collect()
    }

    /// The old ids that nobody is to type: each has come already, or was deleted by a peer that came first.
    pub fn settled(&self) -> Version {
        let arrived = self.arrivals.iter().map(|(&start, new)| Span { start, len: new.len });
        let done = self.done.get(&self.doc_hash).into_iter().flatten();
        Vec::from_iter(arrived.chain(done.filter_map(|set| self.sets.get(set)).flatten().copied())).into()
    }

    /// The characters that had the `old` ids have been typed as one passage, from `next` on.
    pub fn note_arrival(&mut self, old: &[Span], mut next: Id) {
        for &Span { start, len } in old {
            self.add(format!("{} {} {} {} {len}", start.stream.0, start.counter, next.stream.0, next.counter));
            next = next.plus(len);
        }
    }

    /// Translates as if [`Retyped::note_arrival`] had been called, but tells the fleet nothing.
    pub fn assume(&mut self, old: &[Span], mut next: Id) {
        self.revision = None;
        for &Span { start, len } in old {
            self.arrivals.insert(start, Span { start: next, len });
            next = next.plus(len);
        }
    }

    /// Whichever of the document's characters among these has not arrived was deleted.
    pub fn note_done(&mut self, ids: &Version) {
        if self.settled().includes(ids) {
            return;
        }
        let set = self.note_set(ids);
        self.add(format!("done {} {set}", self.doc_hash));
    }

    /// The old ids that were not typed because of a doubt. Some may have come since.
    pub fn held(&self) -> Version {
        self.held.get(&self.doc_hash).map(|sets| self.union_of(sets)).unwrap_or_default()
    }

    pub fn note_held(&mut self, ids: &Version) {
        let new = ids.without(&self.held());
        if !new.is_empty() {
            let set = self.note_set(&new);
            self.add(format!("held {} {set}", self.doc_hash));
        }
    }

    /// Text that was typed a second time, by its old ids and its new ones.
    pub fn unmarked_spares(&self) -> impl Iterator<Item = (Span, Span)> {
        let marked = self.union_of(&self.marked);
        self.spares.iter().copied().filter(move |&(_, new)| !marked.covers(new))
    }

    pub fn note_marked(&mut self, new: &Version) {
        let set = self.note_set(new);
        self.add(format!("marked {set}"));
    }

    fn union_of(&self, sets: &[u64]) -> Version {
        Vec::from_iter(sets.iter().filter_map(|set| self.sets.get(set)).flatten().copied()).into()
    }

    pub fn note_awaited(&mut self, stream: StreamId) {
        if !self.awaited.contains(&stream) {
            self.add(format!("awaited {}", stream.0));
        }
    }

    /// Notes that the `author` will bring no more of its streams that are awaited.
    pub fn end_awaited(&mut self, author: PeerId) {
        for stream in (&self.awaited - &self.ended).into_iter().filter(|&it| PeerId::author_of(it) == author) {
            self.add(format!("ended {}", stream.0));
        }
    }

    pub fn has_ended(&self, stream: StreamId) -> bool {
        self.ended.contains(&stream)
    }

    /// The fleet lacks these ids, and none of them is to stand in the document if it comes.
    pub fn note_void(&mut self, ids: &Version) {
        let noted = self.void.iter().filter(|it| it.0 == self.doc_hash).filter_map(|(_, set)| self.sets.get(set));
        if !Version::from(Vec::from_iter(noted.flatten().copied())).includes(ids) {
            let set = self.note_set(ids);
            self.add(format!("void {} {set}", self.doc_hash));
        }
    }

    /// All that is noted so, by the hash of its document.
    pub fn all_void(&self) -> BTreeMap<u64, Version> {
        let mut all = BTreeMap::<u64, Version>::new();
        for (doc, set) in &self.void {
            all.entry(*doc).or_default().extend(self.sets.get(set).into_iter().flatten().copied());
        }
        all
    }

    fn note_set(&mut self, ids: &Version) -> u64 {
        let set = hash_of(&store::encode(&Vec::from_iter(ids.spans())));
        if !self.sets.contains_key(&set) {
            ids.spans()
                .for_each(|it| self.add(format!("set {set} {} {} {}", it.start.stream.0, it.start.counter, it.len)));
        }
        set
    }

    /// It belongs in the same commit as the changes that it tells of.
    pub fn save(&mut self, env: &mut Env, documents: &mut Documents, recovery: &mut Recovery) -> Result<(), Rejection> {
        let (lines, mut most) = (std::mem::take(&mut self.unsaved), MOST_LINES);
        let (mut rest, was_current) =
            (&lines[..], self.revision.take() == Some(documents.catalog[self.notes].revision));
        while !rest.is_empty() {
            let (next, later) = rest.split_at(most.min(rest.len()));
            match hidden::replace(env, documents, recovery, self.notes, &BTreeSet::new(), next) {
                Err(Rejection::TooLarge) if next.len() > 1 => most = next.len() / 2,
                result => rest = result.map(|_| later)?,
            }
        }
        self.revision = was_current.then(|| documents.catalog[self.notes].revision);
        Ok(())
    }
}
