//! Finding blobs in the fleet, and moving them from neighbour to neighbour.
//!
//! A peer that lacks a blob asks its neighbours, and those that lack it too ask theirs. Questions and answers *stand* until they
//! are changed, so nothing is polled or timed, and a link that is quiet costs nothing. The peer then fetches from the neighbour
//! with the nearest copy. One that only knows the way fetches the blob itself, keeps it, and passes each range on as it comes.
//! If it has no room, it [only passes them on](passing).
//! So a blob crosses a site's link once, however many peers there want it.

mod link;
mod message;
mod passing;

pub use link::Outbox;
pub use message::{Over, Reach, Urgency, When};

use crate::blob::Tag;
use crate::store::{Disk, Note, Store};
use crate::{Blob, RANGE_BYTES};
use driftline_protocol::network::background::{Happening, Neighbour, Pipe, Relation};
use link::{Heard, Link, Rank, Topic};
use message::{Answer, Distance, Question};
use passing::Passing;
use std::collections::{BTreeMap, BTreeSet};

/// How a peer wants a blob for itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Want {
    pub urgency: Urgency,
    pub over: Over,
    /// See [`Question::request`].
    pub request: Option<u8>,
}

impl Want {
    /// What satisfies both.
    pub fn and(self, other: Want) -> Want {
        let request = self.request.into_iter().chain(other.request).min();
        Want { urgency: self.urgency.min(other.urgency), over: self.over.max(other.over), request }
    }
}

/// What the exchange is to do about one blob, by the keeper's word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Aim {
    /// Also if it is here, since damage may take it.
    pub want: Option<Want>,
    /// It is here, somebody may need it, and no other site is known to have it.
    pub is_at_stake: bool,
    /// Whether to ask who else has it.
    pub asks: Option<When>,
    /// It is here, and no emptying that is known here can take it.
    pub is_a_copy: bool,
    /// Another site has had it, since the events that this stands for.
    pub delivered: Option<When>,
}

#[derive(Default)]
pub struct Exchange {
    links: BTreeMap<Pipe, Link>,
    aims: BTreeMap<Blob, Aim>,
    /// The link by which each blob is coming.
    sources: BTreeMap<Blob, Pipe>,
    /// These could not be written. They are fetched only for others until [`Exchange::try_again`].
    unwritable: BTreeSet<Tag>,
    passing: Passing,
    /// How much of each undelivered blob has set out for another site.
    sent_bytes: BTreeMap<Blob, u64>,
    /// Those whose questions, answers or source may have to change.
    stale: BTreeSet<Tag>,
    /// Those that have become whole, or of which another site has said that it has a copy.
    news: BTreeSet<Blob>,
}

/// Whether what one says is passed on to the other. That must lead round no circle. So a side link serves only the shipmates
/// beneath its ends, and the end that has opened it can reach the tree through the other's site.
fn relays_between(one: Neighbour, other: Neighbour) -> bool {
    let passes = |one: Neighbour, other: Neighbour| match (one.relation, other.relation) {
        (Relation::Parent | Relation::Child, Relation::Parent | Relation::Child) => true,
        (Relation::Child, _) => one.is_local,
        (Relation::Parent, Relation::Orphan) => !one.is_local,
        _ => false,
    };
    one.pipe != other.pipe && (passes(one, other) || passes(other, one))
}

impl Exchange {
    pub fn aim(&self, blob: Blob) -> Aim {
        self.aims.get(&blob).copied().unwrap_or_default()
    }

    /// All but the default ones.
    pub fn aims(&self) -> &BTreeMap<Blob, Aim> {
        &self.aims
    }

    pub fn set_aim(&mut self, blob: Blob, aim: Aim) {
        let old = if aim == Aim::default() { self.aims.remove(&blob) } else { self.aims.insert(blob, aim) };
        self.stale.extend((old.unwrap_or_default() != aim).then_some(blob.tag));
        if !aim.is_at_stake {
            self.sent_bytes.remove(&blob);
        }
    }

    /// The blobs whose aims may have to change.
    pub fn take_news(&mut self) -> BTreeSet<Blob> {
        std::mem::take(&mut self.news)
    }

    /// The store has gained or lost some of it, by other ways than this.
    pub fn note_change(&mut self, blob: Blob) {
        self.stale.insert(blob.tag);
    }

    pub fn set_neighbours(&mut self, store: &Store<impl Disk>, neighbours: &[Neighbour], is_near_budget: bool) {
        let gone = self.links.extract_if(.., |pipe, _| neighbours.iter().all(|it| it.pipe != *pipe));
        gone.for_each(|(_, link)| self.stale.extend(link.tags()));
        let mut has_more_to_ask = false;
        for &neighbour in neighbours {
            let (is_new, is_open) = (!self.links.contains_key(&neighbour.pipe), neighbour.is_local || !is_near_budget);
            let link = self.links.entry(neighbour.pipe).or_insert_with(|| Link::new(neighbour));
            let is_same_kind = Neighbour { is_alive: neighbour.is_alive, ..link.neighbour } == neighbour;
            has_more_to_ask |= is_new || !is_same_kind || link.is_open != is_open;
            self.stale.extend((link.neighbour != neighbour).then(|| link.tags()).into_iter().flatten());
            (link.neighbour, link.is_open) = (neighbour, is_open);
        }
        if has_more_to_ask {
            let asked = self.aims.iter().filter(|&(&blob, aim)| !store.is_whole(blob) || aim.asks.is_some());
            self.stale.extend(asked.map(|(blob, _)| blob.tag));
            self.stale.extend(self.links.values().flat_map(Link::tags));
        }
    }

    pub fn handle(&mut self, store: &mut Store<impl Disk>, happening: Happening) {
        let (Happening::Heard(pipe, _) | Happening::Left(pipe, _)) = happening;
        let Some(link) = self.links.get_mut(&pipe) else { return };
        match happening {
            Happening::Left(_, bytes) => link.queued_bytes = link.queued_bytes.saturating_sub(bytes),
            Happening::Heard(_, bytes) => match link.hear(&bytes) {
                Heard::Nothing => {}
                Heard::Topics(tags) => {
                    let delivered =
                        tags.iter().filter(|&&tag| link.topic(tag).their_answer.copies == Reach::AnotherSite);
                    self.news.extend(delivered.filter_map(|&tag| store.whole_with(tag)));
                    self.stale.extend(tags);
                }
                Heard::Slice(blob, range, slice) if self.passing.has(blob) => self.passing.hold(blob, range, slice),
                Heard::Slice(blob, range, slice) => {
                    let is_carried = link.neighbour.is_local && !store.is_whole(blob);
                    let noted = if is_carried { store.note(blob, Note::Carried, "") } else { Ok(()) };
                    match noted.and_then(|()| store.keep(blob, range, &slice)) {
                        Ok(true) if !store.is_whole(blob) => return,
                        Ok(true) => _ = self.news.insert(blob),
                        Ok(false) => link.distrust(blob.tag),
                        Err(_) => _ = self.unwritable.insert(blob.tag),
                    }
                    self.stale.insert(blob.tag);
                }
            },
        }
    }

    /// Says all that there is to say, and sends as many slices as the links have room for.
    pub fn advance(&mut self, store: &mut Store<impl Disk>, out: &mut Outbox) {
        let mut unread = BTreeSet::new();
        loop {
            while let Some(tag) = self.stale.pop_first() {
                self.review(store, tag);
            }
            for link in self.links.values_mut() {
                while let Some((blob, range, is_sound)) = link.serve(store, &self.passing, out) {
                    if !is_sound {
                        // Once is enough: the store may go on believing in a range that it cannot read.
                        self.stale.extend(unread.insert(blob).then_some(blob.tag));
                        break;
                    } else if !link.neighbour.is_local && self.aims.get(&blob).is_some_and(|it| it.is_at_stake) {
                        let sent = self.sent_bytes.entry(blob).or_default();
                        *sent = blob.size().min(u64::from(range + 1) * RANGE_BYTES).max(*sent);
                    }
                }
            }
            self.passing.follow(self.links.values().flat_map(Link::owed), store);
            self.links.values_mut().for_each(|link| link.speak(store, &self.passing, out));
            if self.stale.is_empty() {
                return;
            }
        }
    }

    /// Works out anew all that this peer says and does about one blob.
    fn review(&mut self, store: &Store<impl Disk>, tag: Tag) {
        let whole = store.whole_with(tag);
        let own = self.aims.range(Blob::tagged(tag)).find_map(|(&blob, aim)| Some((blob, aim.want?)));
        let relayed = self.links.values().filter(|link| link.is_open).filter_map(|link| {
            let ((blob, urgency), over) = (link.fetched(tag)?, link.topic(tag).their_question.supply?);
            Some((blob, Want { urgency, over, request: None }))
        });
        let relayed = relayed.reduce(|(blob, one), (_, other)| (blob, one.and(other))).filter(|_| whole.is_none());
        let needed = own.into_iter().chain(relayed).reduce(|(blob, one), (_, other)| (blob, one.and(other)));
        let needed = needed.filter(|_| whole.is_none());
        let is_offered =
            |&(_, want): &(Blob, Want)| self.links.values().any(|link| link.offer(tag, want.over).is_some());
        let is_under_way = |blob| self.sources.contains_key(&blob) && !self.passing.has(blob);
        if needed.filter(is_offered).is_some_and(|(blob, _)| !is_under_way(blob) && !store.has_room_for(blob)) {
            self.unwritable.insert(tag);
        }
        let is_unwritable = self.unwritable.contains(&tag);
        if self.passing.set(tag, relayed.filter(|_| is_unwritable).map(|(blob, _)| blob)) {
            // The transfer has been asking for other ranges.
            self.choose_source(tag, None);
        }
        self.choose_source(tag, if is_unwritable { relayed } else { needed });

        let (own, may_fetch) = (own.filter(|_| !is_unwritable), whole.is_none());
        let Aim { asks, is_a_copy, delivered, .. } = whole.map(|blob| self.aim(blob)).unwrap_or_default();
        let is_answered = |when: &When| delivered.is_some_and(|it| [When::Ever, it].contains(when));
        // What one neighbour is told rests only on the others, so nothing comes back to where it came from.
        let relays = self.links.values().filter(|link| link.is_open);
        let relays = relays.map(|link| (link, link.topic(tag)));
        let relays =
            Vec::from_iter(relays.filter(|(_, it)| (it.their_question, it.their_answer) != Default::default()));
        let words = Vec::from_iter(self.links.values().map(|link| {
            let Neighbour { is_local, is_metered, .. } = link.neighbour;
            let others = || relays.iter().filter(|(other, _)| relays_between(link.neighbour, other.neighbour));
            let Topic { their_question: asked, .. } = link.topic(tag);
            let sought = others().map(|(_, it)| it.their_question.supply).fold(own.map(|(_, it)| it.over), Ord::max);
            let may_cross = |over: &Over| *over == Over::Any || !is_metered;
            let passed_on =
                others().filter_map(|(other, it)| it.their_question.copies.filter(|_| other.neighbour.is_local));
            let requests = others().filter_map(|(_, it)| it.their_question.request);
            let question = Question {
                supply: sought.filter(|over| may_fetch && may_cross(over)),
                request: requests.chain(own.and_then(|(_, it)| it.request)).min().filter(|_| may_fetch),
                copies: passed_on.filter(|when| !is_answered(when)).max().max(asks),
            };
            let nearest = |over| others().filter(|_| may_fetch).filter_map(|(other, _)| other.offer(tag, over)).min();
            let copies = match (asked.copies, is_local, is_a_copy) {
                (None, ..) | (_, false, false) => Reach::ThisPeer,
                (_, false, true) => Reach::AnotherSite,
                (Some(when), true, _) if is_answered(&when) => Reach::AnotherSite,
                (Some(when), true, _) => {
                    let here = if is_a_copy { Reach::ThisSite } else { Reach::ThisPeer };
                    others().map(|(_, it)| it.their_answer.copies_for(when)).fold(here, Ord::max)
                }
            };
            let supply = asked
                .supply
                .filter(may_cross)
                .and_then(|over| whole.map(|_| Distance::default()).or_else(|| nearest(over)));
            let to = asked.copies.filter(|_| copies != Reach::ThisPeer);
            if link.is_open { (question, Answer { supply, copies, to }) } else { Default::default() }
        }));
        self.links.values_mut().zip(words).for_each(|(link, (question, answer))| link.say(tag, question, answer));
    }

    /// Always the very nearest, or two neighbours could each wait for the other.
    fn choose_source(&mut self, tag: Tag, needed: Option<(Blob, Want)>) {
        let old = self.sources.extract_if(Blob::tagged(tag), |_, _| true).next();
        let new = needed.and_then(|(blob, Want { urgency, over, .. })| {
            let offers = self.links.iter().filter_map(|(&pipe, link)| Some((link.offer(tag, over)?, pipe)));
            let (distance, pipe) = offers.min_by_key(|&(distance, pipe)| (distance, old != Some((blob, pipe))))?;
            Some((blob, pipe, Rank { urgency, is_relayed: distance.all > 1 }))
        });
        if let Some((blob, pipe)) = old.filter(|&old| new.is_none_or(|(blob, pipe, _)| (blob, pipe) != old)) {
            self.links.get_mut(&pipe).into_iter().for_each(|link| link.fetch(blob, None));
        }
        if let Some((blob, pipe, rank)) = new {
            self.links.get_mut(&pipe).expect("it has just made an offer").fetch(blob, Some(rank));
            self.sources.insert(blob, pipe);
        }
    }

    /// Whether [`Exchange::try_again`] has anything to do.
    pub fn lacks_room(&self) -> bool {
        !self.unwritable.is_empty()
    }

    pub fn try_again(&mut self) {
        self.stale.append(&mut self.unwritable);
    }

    pub fn is_unwritable(&self, blob: Blob) -> bool {
        self.unwritable.contains(&blob.tag)
    }

    /// Whether it is coming, or has a place in the queue of a link that could bring it now.
    pub fn is_coming(&self, blob: Blob) -> bool {
        let offer = self.sources.get(&blob).and_then(|pipe| self.links.get(pipe)?.offer(blob.tag, Over::Any));
        offer.is_some_and(|distance| distance.silent == 0)
    }

    /// Whether a link could bring it now.
    pub fn is_offered(&self, tag: Tag) -> bool {
        self.links.values().any(|link| link.offer(tag, Over::Any).is_some_and(|distance| distance.silent == 0))
    }

    /// The [requests](Question::request) that neighbours have passed on.
    pub fn requests(&self) -> impl Iterator<Item = (Tag, u8)> {
        let alive = self.links.values().filter(|link| link.neighbour.is_alive);
        alive.flat_map(|link| link.tags().filter_map(|tag| Some((tag, link.topic(tag).their_question.request?))))
    }

    /// Whether a neighbour is asking for it, and so knows of a file that has it.
    pub fn is_sought(&self, blob: Blob) -> bool {
        self.links.values().any(|link| link.neighbour.is_alive && link.topic(blob.tag).their_question.supply.is_some())
    }

    /// Of an undelivered blob, by what the neighbours say now.
    pub fn reach(&self, blob: Blob, when: When) -> Reach {
        self.links.values().map(|link| link.topic(blob.tag).their_answer.copies_for(when)).max().unwrap_or_default()
    }

    pub fn sent_bytes(&self, blob: Blob) -> u64 {
        self.sent_bytes.get(&blob).copied().unwrap_or(0)
    }
}
