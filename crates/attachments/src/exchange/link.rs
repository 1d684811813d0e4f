//! One neighbour: the questions and answers that stand between the two, and the transfers each way.

use super::message::{Answer, Distance, Message, Over, Question, Urgency};
use super::passing::Passing;
use crate::blob::Tag;
use crate::store::{Disk, Store, data_bytes};
use crate::{Blob, RANGE_BYTES};
use driftline_protocol::network::background::{Neighbour, Pipe};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

/// How many ranges of one blob may be on their way. That bounds what waits for a slow disk.
const WINDOW_RANGES: u32 = 64;
/// Of each [`Rank`], so that small files need not wait a round trip each.
const TRANSFERS_AT_ONCE: usize = 12;
/// What may wait in the core. A preview or a question waits behind it, so between sites it is only two ranges.
const QUEUE_BYTES: usize = RANGE_BYTES as usize + 2048;
const LOCAL_QUEUE_BYTES: usize = 512 << 10;
const TOPICS_IN_A_MESSAGE: usize = 2000;
/// No tree is deeper. It ends an offer that goes round in a circle while the tree changes.
const MOST_LINKS: u8 = 32;
/// What is kept for a neighbour. A sound one comes nowhere near these, and what a faulty one adds is ignored.
const MOST_TOPICS: usize = 1 << 18;
const MOST_TRANSFERS: usize = 1024;

pub type Outbox = Vec<(Pipe, Vec<u8>)>;

/// What stands about one blob.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Topic {
    pub our_question: Question,
    pub their_answer: Answer,
    pub their_question: Question,
    pub our_answer: Answer,
}

/// Transfers that the neighbour has to fetch first may be slow, so they have places of their own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub urgency: Urgency,
    pub is_relayed: bool,
}

struct Incoming {
    blob: Blob,
    rank: Rank,
    told: Urgency,
    /// Asked for, in the order in which they will come.
    awaited: VecDeque<u32>,
    /// Every range before this one is here or awaited.
    next: u32,
    /// The hashes that the last slice began with.
    proof: Vec<u8>,
}

struct Outgoing {
    blob: Blob,
    urgency: Urgency,
    owed: VecDeque<u32>,
    proof: Vec<u8>,
}

pub struct Link {
    pub neighbour: Neighbour,
    /// False for a link to another site while this one is near its budget. Nothing is then asked, offered or sent.
    pub is_open: bool,
    topics: BTreeMap<Tag, Topic>,
    questions: Vec<(Tag, Question)>,
    answers: Vec<(Tag, Answer)>,
    /// The blobs that are to come by this link and have no transfer yet, the smallest first.
    waiting: BTreeMap<Rank, BTreeSet<(u64, Blob)>>,
    incoming: BTreeMap<u32, Incoming>,
    last_transfer: u32,
    ended: Vec<u32>,
    outgoing: BTreeMap<u32, Outgoing>,
    pub queued_bytes: usize,
}

/// What came of a message.
pub enum Heard {
    Nothing,
    Topics(Vec<Tag>),
    Slice(Blob, u32, Vec<u8>),
}

impl Link {
    pub fn new(neighbour: Neighbour) -> Link {
        let (topics, questions, answers, waiting, incoming, ended, outgoing) = Default::default();
        let (is_open, last_transfer, queued_bytes) = (true, 0, 0);
        Link {
            neighbour,
            is_open,
            topics,
            questions,
            answers,
            waiting,
            incoming,
            last_transfer,
            ended,
            outgoing,
            queued_bytes,
        }
    }

    pub fn topic(&self, tag: Tag) -> Topic {
        self.topics.get(&tag).copied().unwrap_or_default()
    }

    /// Those of which anything stands, or is being sent.
    pub fn tags(&self) -> impl Iterator<Item = Tag> {
        self.topics.keys().copied().chain(self.outgoing.values().map(|it| it.blob.tag))
    }

    fn update(&mut self, tag: Tag, change: impl FnOnce(&mut Topic)) {
        let mut topic = self.topic(tag);
        change(&mut topic);
        if topic == Topic::default() {
            self.topics.remove(&tag)
        } else {
            self.topics.insert(tag, topic)
        };
    }

    /// The neighbour is told whichever differs from what stands.
    pub fn say(&mut self, tag: Tag, question: Question, answer: Answer) {
        let Topic { our_question, our_answer, .. } = self.topic(tag);
        self.questions.extend((question != our_question).then_some((tag, question)));
        self.answers.extend((answer != our_answer).then_some((tag, answer)));
        if (question, answer) != (our_question, our_answer) {
            self.update(tag, |it| (it.our_question, it.our_answer) = (question, answer));
        }
    }

    /// From a whole copy to this peer by this link, if the neighbour offers one that may be used.
    pub fn offer(&self, tag: Tag, over: Over) -> Option<Distance> {
        let theirs = self.topic(tag).their_answer.supply.filter(|it| self.is_open && it.all < MOST_LINKS)?;
        let Neighbour { is_local, is_metered, is_alive, .. } = self.neighbour;
        let distance = Distance {
            silent: theirs.silent.saturating_add((!is_alive).into()),
            metered: theirs.metered.saturating_add(is_metered.into()),
            between_sites: theirs.between_sites.saturating_add((!is_local).into()),
            all: theirs.all + 1,
        };
        (over == Over::Any || distance.metered == 0).then_some(distance)
    }

    /// Its slices were wrong, so its offer does not count until it makes another.
    pub fn distrust(&mut self, tag: Tag) {
        self.update(tag, |it| it.their_answer.supply = None);
    }

    /// What the neighbour is fetching from this peer under that tag.
    pub fn fetched(&self, tag: Tag) -> Option<(Blob, Urgency)> {
        self.outgoing.values().find(|it| it.blob.tag == tag).map(|it| (it.blob, it.urgency))
    }

    /// The ranges that each of the neighbour's transfers waits for, in order.
    pub fn owed(&self) -> impl Iterator<Item = (Blob, &VecDeque<u32>)> + Clone {
        self.outgoing.values().filter(|_| self.is_open).map(|it| (it.blob, &it.owed))
    }

    /// Has the blob come by this link, or with None no longer.
    pub fn fetch(&mut self, blob: Blob, rank: Option<Rank>) {
        self.waiting.values_mut().for_each(|waiting| _ = waiting.remove(&(blob.size(), blob)));
        match (self.incoming.iter_mut().find(|(_, it)| it.blob == blob), rank) {
            (Some((_, incoming)), Some(rank)) => incoming.rank = rank,
            (Some((&transfer, _)), None) => {
                self.incoming.remove(&transfer);
                self.ended.push(transfer);
            }
            (None, Some(rank)) => _ = self.waiting.entry(rank).or_default().insert((blob.size(), blob)),
            (None, None) => {}
        }
    }

    /// What cannot be read is skipped, since a later build may have more to say.
    pub fn hear(&mut self, bytes: &[u8]) -> Heard {
        match postcard::from_bytes(bytes) {
            Ok(Message::Questions(all)) if self.topics.len() < MOST_TOPICS => {
                all.iter().for_each(|&(tag, question)| self.update(tag, |it| it.their_question = question));
                Heard::Topics(all.into_iter().map(|(tag, _)| tag).collect())
            }
            Ok(Message::Answers(all)) if self.topics.len() < MOST_TOPICS => {
                all.iter().for_each(|&(tag, answer)| self.update(tag, |it| it.their_answer = answer));
                Heard::Topics(all.into_iter().map(|(tag, _)| tag).collect())
            }
            Ok(Message::Get { transfer, hash, size, ranges, urgency }) if self.outgoing.len() < MOST_TRANSFERS => {
                let Some(blob) = Blob::new(hash.into(), size) else { return Heard::Nothing };
                let new = || Outgoing { blob, urgency, owed: VecDeque::new(), proof: Vec::new() };
                let outgoing = self.outgoing.entry(transfer).or_insert_with(new);
                let room = (WINDOW_RANGES as usize).saturating_sub(outgoing.owed.len());
                outgoing.owed.extend((ranges.start..ranges.end.min(outgoing.blob.ranges())).take(room));
                outgoing.urgency = urgency;
                Heard::Topics(vec![outgoing.blob.tag])
            }
            Ok(Message::Stop { transfer }) => {
                Heard::Topics(Vec::from_iter(self.outgoing.remove(&transfer).map(|it| it.blob.tag)))
            }
            Ok(Message::Slice { transfer, range, shared, rest }) => {
                let Some(incoming) = self.incoming.get_mut(&transfer) else { return Heard::Nothing };
                if incoming.awaited.pop_front_if(|awaited| *awaited == range).is_none() {
                    return Heard::Nothing;
                }
                let slice = [incoming.proof.get(..shared.into()).unwrap_or_default(), rest].concat();
                incoming.proof = slice[..slice.len().saturating_sub(data_bytes(incoming.blob, range))].to_vec();
                Heard::Slice(incoming.blob, range, slice)
            }
            _ => Heard::Nothing,
        }
    }

    fn send(&mut self, message: &Message, out: &mut Outbox) {
        let bytes = postcard::to_allocvec(message).expect("a message can be coded");
        self.queued_bytes += bytes.len();
        out.push((self.neighbour.pipe, bytes));
    }

    /// Sends all but slices.
    pub fn speak(&mut self, store: &Store<impl Disk>, passing: &Passing, out: &mut Outbox) {
        for transfer in std::mem::take(&mut self.ended) {
            self.send(&Message::Stop { transfer }, out);
        }
        for some in std::mem::take(&mut self.questions).chunks(TOPICS_IN_A_MESSAGE) {
            self.send(&Message::Questions(some.into()), out);
        }
        for some in std::mem::take(&mut self.answers).chunks(TOPICS_IN_A_MESSAGE) {
            self.send(&Message::Answers(some.into()), out);
        }
        for (&rank, waiting) in &mut self.waiting {
            let under_way = self.incoming.values().filter(|it| it.rank == rank).count();
            for (_, blob) in (under_way..TRANSFERS_AT_ONCE).map_while(|_| waiting.pop_first()) {
                self.last_transfer += 1;
                let (awaited, proof) = Default::default();
                self.incoming
                    .insert(self.last_transfer, Incoming { blob, rank, told: rank.urgency, awaited, next: 0, proof });
            }
        }
        let mut gets = Vec::new();
        for (&transfer, incoming) in &mut self.incoming {
            let (blob, urgency) = (incoming.blob, incoming.rank.urgency);
            let mut runs = match passing.lacking(blob) {
                Some(ranges) => incoming.ask_for(ranges),
                None => incoming.ask_for_more(store),
            };
            if std::mem::replace(&mut incoming.told, urgency) != urgency && runs.is_empty() {
                runs.push(0..0);
            }
            let (hash, size) = (blob.hash().into(), blob.size());
            gets.extend(runs.into_iter().map(|ranges| Message::Get { transfer, hash, size, ranges, urgency }));
        }
        gets.iter().for_each(|get| self.send(get, out));
    }

    /// Sends the next slice, if there is room and one is here. Returns which it was, and whether it could be read.
    pub fn serve(
        &mut self,
        store: &mut Store<impl Disk>,
        passing: &Passing,
        out: &mut Outbox,
    ) -> Option<(Blob, u32, bool)> {
        if !self.is_open || self.queued_bytes >= if self.neighbour.is_local { LOCAL_QUEUE_BYTES } else { QUEUE_BYTES } {
            return None;
        }
        let is_here = |blob, range| store.has_range(blob, range) || passing.slice(blob, range).is_some();
        let is_ready = |it: &Outgoing| it.owed.front().is_some_and(|&range| is_here(it.blob, range));
        let ready = self.outgoing.iter_mut().filter(|(_, it)| is_ready(it));
        let (&transfer, outgoing) = ready.min_by_key(|(transfer, it)| (it.urgency, **transfer))?;
        let (blob, range) = (outgoing.blob, outgoing.owed[0]);
        let slice = passing.slice(blob, range).map(Vec::from).or_else(|| store.slice(blob, range));
        let Some(slice) = slice else { return Some((blob, range, false)) };
        outgoing.owed.pop_front();
        // Neighbouring ranges share the top of their proofs, so each pair of hashes crosses once.
        let proof = &slice[..slice.len().saturating_sub(data_bytes(blob, range))];
        let shared = proof.iter().zip(&outgoing.proof).take_while(|(new, old)| new == old).count();
        outgoing.proof = proof.into();
        self.send(&Message::Slice { transfer, range, shared: shared as u16, rest: &slice[shared..] }, out);
        Some((blob, range, true))
    }
}

impl Incoming {
    /// The runs of ranges to ask for now.
    fn ask_for_more(&mut self, store: &Store<impl Disk>) -> Vec<Range<u32>> {
        let mut runs = Vec::<Range<u32>>::new();
        if self.awaited.len() as u32 > WINDOW_RANGES / 2 {
            return runs;
        } else if self.awaited.is_empty() && self.next == self.blob.ranges() {
            // Some that had come have been found damaged since.
            self.next = 0;
        }
        while self.next < self.blob.ranges() && (self.awaited.len() as u32) < WINDOW_RANGES {
            let range = self.next;
            self.next += 1;
            if !store.has_range(self.blob, range) {
                self.await_one(range, &mut runs);
            }
        }
        runs
    }

    /// The same for a blob that is only passed on.
    fn ask_for(&mut self, ranges: impl Iterator<Item = u32>) -> Vec<Range<u32>> {
        let mut runs = Vec::new();
        for range in ranges {
            if (self.awaited.len() as u32) < WINDOW_RANGES && !self.awaited.contains(&range) {
                self.await_one(range, &mut runs);
            }
        }
        runs
    }

    fn await_one(&mut self, range: u32, runs: &mut Vec<Range<u32>>) {
        self.awaited.push_back(range);
        match runs.last_mut() {
            Some(run) if run.end == range => run.end += 1,
            _ => runs.push(range..range + 1),
        }
    }
}
