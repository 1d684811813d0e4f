//! The seals of edits that have yet to prove prompt or late. They are saved in the same commit as their edits.
//!
//! An edit is *late* if it is made out of contact, or turns out to have crossed another. Its seal is published when the typing
//! pauses. Any other is *prompt* once a checkpoint has it, however long that takes, and nothing is published: a rival that comes
//! after that is late itself. So a fleet that is merely behind publishes no more seals.
//!
//! A brief interruption, or a document that is not fresh, only puts an edit in *doubt*. Its author then publishes the seal if a
//! change that may not have seen the edit meets its sentence. The doubt ends when all that was made apart from it has come.
//! An edit from before the interruption is spared if other sites were heard after it, or if the first checkpoint to come has it.
//!
//! A key costs the same however many are pending: each knows which stretch of the text can affect it, and their slot is a log.

use super::crossing::{Arrival, Crossing, Pool, Trace};
use super::early::{self, Early};
use super::passage::{Origins, Run, stand_in_a_row};
use super::seal::{Demand, LONGEST_REPEATED, Seal, Verdict};
use super::sketch::Sketch;
use super::suspects::Suspects;
use super::text::{Text, ends_word, touch};
use super::{entering, line, pairs};
use crate::api::Revision;
use crate::change::{Change, DocId, Index};
use crate::documents::Documents;
use crate::identity::PeerSet;
use crate::store::{Kind, Store};
use crate::time::Time;
use driftline_text::{Id, Span, StreamId, Version};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// How long after the last key a late edit's seal is published.
pub const TYPING_PAUSE: Duration = Duration::from_secs(3);
/// How long after the last key a late edit's seal takes in what shipmates type.
const CREW_TYPING: Duration = Duration::from_secs(8);
/// How long a document must have been fresh for its edits to be out of doubt. Those reach the fleet meanwhile.
const CLEAR_AFTER: Duration = Duration::from_secs(5);
/// A change that comes so long after an edit has either seen it, or is no live typing.
const LONGEST_TRANSIT: Duration = Duration::from_secs(10);
/// Begins a line of the slot that withdraws an earlier one, which it names by its checksum. No seal begins so.
const WITHDRAWN: char = '-';
/// A line of the slot which says that some of its seals are [held](super::holding). It is no seal.
const HELD: &str = "+";
/// The slot is written anew when it has this many lines more than twice those that count.
const SPARE_LINES: usize = 64;
/// Each seal of a change keeps a [`Trace`] of all its edits, if they are no more than these.
pub const MOST_TRACED: usize = 64;
/// In a longer passage, a rival's wording that comes at once is live typing.
const LONGEST_WORD: usize = 24;
/// To move a seal's place by more shifts than these takes longer than to find it anew.
const MOST_FOLLOWED: usize = 500;
const UNKNOWN: usize = usize::MAX;

/// Whether a peer has the prompt edits of others to a document.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Contact {
    /// It has not reached the council for a while, or since it started.
    Away,
    /// It does not reach the council just now.
    Interrupted,
    /// It does, but a neighbour has yet to send some of the document.
    Behind,
    /// The document is fresh, but some changes are queued on their way here.
    Queued,
    /// So its neighbour says.
    Fresh,
}

/// Why changes that come may have been made apart from an edit. The later is the worse.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    None,
    /// Only other sites' changes may.
    Behind,
    Interrupted,
}

/// One pending seal.
pub struct Own {
    pub seal: Seal,
    /// As its author left it, if `seal` has changed since.
    meant: Option<Seal>,
    /// Its line in the slot.
    saved: Option<String>,
    /// It has changed since that was written.
    is_dirty: bool,
    /// Its [`Seal::place`] in the text of [`Pending::revision`], if that is known.
    place: Option<Range<usize>>,
    /// Its [`Seal::reach`] has been edited since it was last held against the text.
    is_touched: bool,
    pub last_key: Time,
    /// When its doubt ends, if the document stays fresh.
    clears_at: Time,
    /// The first checkpoint that this peer has seen to have its edit.
    cut_at: Option<Index>,
    /// Of the characters that it names, and those that its edits have deleted.
    sketch: Option<Sketch>,
    /// When it is published, if it is late by then. Never, while it is [held](super::holding).
    pub due: Time,
    pub is_late: bool,
    /// It has been published before it was due.
    pub is_published: bool,
    pub early: Early,
    /// Its text has been [delivered](super::delivered).
    pub is_delivered: bool,
    /// Its author has turned back, and it is a [guard](super::known).
    pub is_a_guard: bool,
    /// None at its birth.
    pub doubt: Option<Doubt>,
    /// It was live until an interruption, and no checkpoint has come since.
    may_have_left: bool,
    /// It was loaded from the slot, which has only [`Seal::brief`].
    lacks_context: bool,
    pub trace: Trace,
    /// The edits of the seals whose conflicts its [sitting](super::sittings) has left a note of. None once that has ended.
    pub noted: Option<Arc<[Id]>>,
    /// Of the changes that have come since it last took any in.
    crossing: Crossing,
}

impl Own {
    pub fn new(seal: Seal, now: Time, due: Time, is_late: bool) -> Own {
        Own {
            seal,
            meant: None,
            saved: None,
            is_dirty: true,
            place: None,
            is_touched: true,
            last_key: now,
            clears_at: Time::NEVER,
            cut_at: None,
            sketch: None,
            due,
            is_late,
            is_published: false,
            early: Early::No,
            is_delivered: false,
            is_a_guard: false,
            doubt: None,
            may_have_left: false,
            lacks_context: false,
            trace: Trace::default(),
            noted: None,
            crossing: Crossing::None,
        }
    }

    pub fn wording(&self) -> &Seal {
        self.meant.as_ref().unwrap_or(&self.seal)
    }

    pub fn into_wording(self) -> Seal {
        self.meant.unwrap_or(self.seal)
    }

    /// Its sitting ends, and the next edit there starts afresh, as if it had been published.
    pub fn hold(&mut self) {
        (self.due, self.noted, self.trace, self.sketch) = (Time::NEVER, None, Trace::default(), None);
    }

    pub fn is_held(&self) -> bool {
        self.due == Time::NEVER
    }

    pub fn deadline(&self) -> Time {
        if self.is_late { self.due } else { self.clears_at }
    }

    /// Changes from other sites were still coming at `heard_at`.
    pub fn note_contact(&mut self, now: Time, contact: Contact, heard_at: Time) {
        let has_left = self.last_key + CLEAR_AFTER <= heard_at;
        self.is_late |= contact == Contact::Away;
        self.doubt = Some(match (contact, self.doubt) {
            (Contact::Interrupted, _) if !has_left => Doubt::Interrupted,
            (Contact::Behind, None) => Doubt::Behind,
            (_, doubt) => doubt.unwrap_or(Doubt::None),
        });
        let is_clearing = self.is_in_doubt() && contact == Contact::Fresh;
        self.clears_at = if is_clearing { self.clears_at.min(now + CLEAR_AFTER) } else { Time::NEVER };
        self.may_have_left |= self.is_live();
        // Whoever goes on with a first text must have its seal, or that could not be told from a first text of their own. So the
        // seal leaves with the text or never.
        if self.seal.demand == Demand::FirstText && self.is_live() {
            self.change_to(Seal { demand: Demand::Appended, ..self.seal.clone() });
        } else if self.seal.demand == Demand::FirstText {
            (self.due, self.is_late) = (now, true);
        }
    }

    /// Must have followed every change that has come. Returns whether its doubt has ended.
    pub fn clear_if_due(&mut self, now: Time) -> bool {
        let is_due = self.clears_at <= now;
        if is_due {
            self.clear();
        }
        is_due
    }

    fn clear(&mut self) {
        (self.doubt, self.clears_at) = (Some(Doubt::None), Time::NEVER);
    }

    /// Returns whether the change names any of its characters.
    fn note_arrival(&mut self, now: Time, theirs: &Arrival) -> bool {
        if self.cut_at.is_some_and(|cut| cut <= theirs.change.basis) {
            return false;
        }
        let named = || self.seal.all_runs().map(|run| run.ids).chain(self.trace.deleted.spans());
        let in_the_pool = self.trace.crossing_in_the_pool(theirs);
        let is_near = in_the_pool.is_some()
            || self.sketch.get_or_insert_with(|| Sketch::of(named())).may_meet(&theirs.sketch)
                && (theirs.begins_the_text() || theirs.names_any(named()));
        self.crossing = self.crossing.max(if is_near { self.trace.crossing(theirs) } else { Crossing::Unproved });
        self.noted.take_if(|_| is_near);
        if is_near && now < self.last_key + LONGEST_TRANSIT && theirs.has_a_low_clock(&self.trace) {
            self.crossing = self.crossing.max(Crossing::Likely);
        }
        let found = self.seal.passage.runs.iter().filter(|run| !run.is_added()).map(|run| run.ids);
        if in_the_pool == Some(Crossing::SameText)
            || is_near && theirs.deletes_any(found.chain(self.trace.deleted.spans()))
        {
            self.trace.other_deleter = Some(theirs.change.span().start.stream);
        }
        // One of them may have typed that text anew, which breaks neither's seal. Only a paste amid typing is watched.
        self.is_late |= self.crossing == Crossing::SameText && self.is_in_doubt()
            || self.crossing >= Crossing::Inside && self.trace.is_large() && self.due == self.last_key;
        is_near
    }

    /// A new checkpoint has come, which `has_it` or not.
    fn note_checkpoint(&mut self, index: Index, has_it: bool) {
        if std::mem::take(&mut self.may_have_left) && has_it {
            self.clear();
        }
        self.may_have_left = self.is_live();
        self.cut_at = self.cut_at.or(has_it.then_some(index));
    }

    /// Whether an edit to this stretch may go on with its passage.
    pub fn may_touch(&self, range: &Range<usize>) -> bool {
        self.place.as_ref().is_none_or(|place| touch(place, range))
    }

    pub fn place(&self) -> Option<&Range<usize>> {
        self.place.as_ref()
    }

    /// How long its passage is now, if that is known.
    pub fn place_len(&self) -> Option<usize> {
        self.place.as_ref().map(Range::len)
    }

    /// Others have changed the text. Live typing is taken in, and anything else has the seal published as it is.
    /// `last_key` is its author's last anywhere in the document.
    fn follow(&mut self, text: Text, now: Time, last_key: Time, is_by_crew: bool, is_stuck: impl Fn(&Own) -> bool) {
        let is_in_doubt = self.doubt >= Some(if is_by_crew { Doubt::Interrupted } else { Doubt::Behind });
        let may_be_apart = self.crossing > Crossing::None
            && (is_in_doubt || !is_by_crew && self.last_key + LONGEST_TRANSIT <= now && is_stuck(self));
        let verdict = self.seal.judge(text);
        if let (true, Verdict::Intact(place)) = (std::mem::take(&mut self.lacks_context), &verdict) {
            self.seal.copy_context(text, place.clone());
            self.sketch = None;
        }
        let Verdict::Broken(extent) = verdict else {
            // Only a published seal lets a rival find that they have both changed one sentence.
            let is_of_words = matches!(self.seal.demand, Demand::Words | Demand::Inserted);
            if is_of_words && may_be_apart && !is_by_crew && !self.is_late {
                self.is_late = !stand_in_a_row(text, &within_reach(&self.seal), None) || self.has_text_before(text);
            }
            return;
        };
        // Whoever is still at the keys sees what comes of it. But two wordings of one word are not what either meant.
        let is_replaced_twice = self.is_replaced_twice(text, &extent);
        let is_the_last_word = self.last_key == last_key && extent.len() <= LONGEST_WORD;
        let was_blind = match std::mem::take(&mut self.crossing) {
            Crossing::None | Crossing::Unproved | Crossing::Likely => false,
            Crossing::SameText if is_the_last_word && self.seal.passage.has_two_wordings(text) => true,
            Crossing::Blind | Crossing::Inside | Crossing::SameText => last_key + TYPING_PAUSE <= now,
        };
        let is_live_typing =
            !self.is_late && !may_be_apart && !was_blind || is_by_crew && now < self.last_key + CREW_TYPING;
        if is_replaced_twice || !is_live_typing {
            // It has taken in the rival's backspace.
            self.meant.clone().filter(|_| is_replaced_twice).into_iter().for_each(|meant| self.change_to(meant));
            (self.due, self.is_late) = (now, true);
            return;
        }
        let Seal { edit, seen, ref passage, .. } = self.seal;
        let mut origins = Origins::default();
        origins.add(passage);
        let (demand, range) = match self.seal.demand {
            Demand::Appended | Demand::FirstText if text.is_whole_lines(extent.clone()) => (Demand::Appended, extent),
            // A passage that is run into at the end of a text is broken to the end of its line, but takes in only a word.
            Demand::Words | Demand::Inserted => {
                (self.seal.demand.clone(), text.to_word_ends(passage.place(text).unwrap_or(extent)))
            }
            _ => (Demand::Words, text.to_word_ends(extent)),
        };
        let had = Version::from_iter(passage.runs.iter().filter(|run| run.text.is_some()).map(|run| run.ids));
        let mut seal = Seal::new(text, range, &origins, demand, edit, seen);
        seal.bounds.is_later = self.seal.bounds.is_later;
        seal.bounds.may_be_known = self.seal.bounds.may_be_known && seal.demand.only_adds();
        // What others have put into it is theirs to keep a copy of.
        seal.passage
            .runs
            .iter_mut()
            .filter(|run| run.ids.len > LONGEST_REPEATED && !had.covers(run.ids))
            .for_each(|run| run.text = None);
        self.change_to(seal);
        self.due = (now + TYPING_PAUSE).min(self.last_key + CREW_TYPING);
    }

    /// Whether it has replaced some of the word in this `extent`, and so has another who had not seen that.
    fn is_replaced_twice(&self, text: Text, extent: &Range<usize>) -> bool {
        let is_one_word = || {
            extent.len() <= LONGEST_WORD
                && !text.slice(extent.clone()).contains(ends_word)
                && text.words_around(extent.clone()) == *extent
        };
        let has_typed_there = |rival: StreamId| {
            let known = Version::from_iter(self.wording().all_runs().map(|run| run.ids));
            text.ids(extent.clone()).into_iter().any(|ids| ids.start.stream == rival && !known.covers(ids))
        };
        self.crossing >= Crossing::Likely
            && self.seal.demand == Demand::Words
            && self.trace.has_replaced()
            && self.trace.other_deleter.is_some_and(|rival| is_one_word() && has_typed_there(rival))
            && self.wording().passage.still_stands(text)
    }

    /// Whether its line began the text, and no longer does.
    fn has_text_before(&self, text: Text) -> bool {
        self.seal.bounds.has_text_ends[0] && !stand_in_a_row(text, self.seal.all_runs().take(1), Some(0))
    }

    pub fn is_live(&self) -> bool {
        !self.is_late && !self.is_in_doubt()
    }

    fn is_in_doubt(&self) -> bool {
        self.doubt > Some(Doubt::None)
    }

    fn find_place(&mut self, text: Text) {
        (self.place, self.is_touched) = (self.seal.place(text).or(self.place.take()), false);
    }

    fn change_to(&mut self, seal: Seal) {
        self.meant.get_or_insert(std::mem::replace(&mut self.seal, seal));
        (self.is_dirty, self.is_published, self.early, self.sketch) = (true, false, Early::No, None);
    }

    /// The copy to publish, unless it turns out to be no correction.
    pub fn leave_early(&mut self, is_ours: impl Fn(Span) -> bool, is_cut: impl Fn(Span) -> bool) -> Option<Seal> {
        let leaves = early::changes_anothers_text(&self.seal.passage, &self.trace.deleted, is_ours, is_cut);
        (self.early, self.is_dirty) = (if leaves { Early::Sent } else { Early::No }, self.is_dirty || leaves);
        leaves.then(|| self.as_saved())
    }

    fn as_saved(&self) -> Seal {
        if self.early == Early::Sent { early::copy_of(self.seal.brief()) } else { self.seal.brief() }
    }
}

/// One document's pending seals.
#[derive(Default)]
pub struct Pending {
    pub seals: Vec<Own>,
    pub suspects: Suspects,
    pub pool: Pool,
    /// How many lines the slot has, or [`UNKNOWN`].
    lines_saved: usize,
    /// Lines for the next save, most of which withdraw others.
    unsaved: Vec<String>,
    /// Some may be [held](super::holding).
    pub has_held: bool,
    /// The newest checkpoint and the one that the document showed, when they were last held against those.
    pub checkpoints: [Index; 2],
    /// The text that they were last held against.
    pub revision: Option<Revision>,
    /// Without a view of the document, that is not done again before this.
    pub rests_until: Time,
    /// Whose changes have come since, or None if some came in a way that live typing does not.
    pub typists: Option<PeerSet>,
    /// Under this contact, none needs a look before this time, unless a change or a checkpoint comes.
    pub quiet: Option<(Contact, Time)>,
}

impl Pending {
    pub fn deadline(&self) -> Time {
        let first = || self.seals.iter().map(Own::deadline).min().unwrap_or(Time::NEVER);
        debug_assert!(self.quiet.is_none_or(|(_, until)| until == first()), "a pending seal has changed unnoticed");
        self.quiet.map_or_else(first, |(_, until)| until)
    }

    /// Nothing says how long the peer was off, so they are all late. On a disk that `may_be_old`, they were another life's to
    /// publish, unless they were held.
    pub fn load(store: &mut Store, doc: DocId, now: Time, may_be_old: bool) -> Pending {
        let (mut lines, mut is_damaged) = (Vec::<String>::new(), false);
        for entry in store.load_each::<Vec<String>>(Kind::Seals.slot(doc.0)) {
            // What damage has taken may have withdrawn any line before it.
            let Ok(entry) = entry else {
                (lines, is_damaged) = (Vec::new(), true);
                continue;
            };
            for line in entry {
                match line.starts_with(WITHDRAWN) {
                    true => _ = lines.iter().position(|it| withdrawal(it) == line).map(|at| lines.remove(at)),
                    false => lines.push(line),
                }
            }
        }
        let has_held = lines.iter().any(|it| it == HELD);
        if may_be_old && !has_held {
            store.delete(Kind::Seals.slot(doc.0));
            return Pending::default();
        }
        let due = if has_held { Time::NEVER } else { now };
        let seals = lines.iter().filter_map(|it| line::read(it)).map(entering::after_its_text).map(|mut seal| {
            let early = if std::mem::take(&mut seal.bounds.is_early) { Early::Sent } else { Early::No };
            Own { lacks_context: true, early, ..Own::new(seal, now, due, true) }
        });
        let mut pending = Pending { seals: seals.collect(), lines_saved: UNKNOWN, has_held, ..Pending::default() };
        if is_damaged {
            // Only to close the hole would bring those lines back at the next start.
            pending.save_all(store, doc);
        }
        pending
    }

    /// Writes what has changed.
    pub fn save(&mut self, store: &mut Store, doc: DocId) {
        let slot = Kind::Seals.slot(doc.0);
        let mut lines = std::mem::take(&mut self.unsaved);
        for own in self.seals.iter_mut().filter(|own| own.is_dirty) {
            lines.extend(own.saved.replace(line::write(&own.as_saved())).as_deref().map(withdrawal));
            lines.extend(own.saved.clone());
            own.is_dirty = false;
        }
        self.lines_saved = match self.lines_saved.saturating_add(lines.len()) {
            0 => 0,
            _ if self.seals.is_empty() => {
                store.delete(slot);
                self.has_held = false;
                0
            }
            all if all <= 2 * self.seals.len() + SPARE_LINES => {
                if !lines.is_empty() {
                    store.push(slot, &lines);
                }
                all
            }
            _ => {
                let seals = self.seals.iter().filter_map(|own| own.saved.as_deref());
                store.save(slot, &Vec::from_iter(seals.chain(self.has_held.then_some(HELD))));
                self.seals.len()
            }
        };
    }

    pub fn set_held(&mut self, has_held: bool) {
        if std::mem::replace(&mut self.has_held, has_held) != has_held {
            self.unsaved.push(if has_held { HELD.into() } else { withdrawal(HELD) });
        }
        self.quiet = None;
    }

    /// For a slot that is damaged.
    pub fn save_all(&mut self, store: &mut Store, doc: DocId) {
        self.lines_saved = UNKNOWN;
        self.save(store, doc);
    }

    /// Takes out those that `pick` picks, by their places or otherwise.
    pub fn take(&mut self, mut pick: impl FnMut(usize, &Own) -> bool) -> Vec<Own> {
        let mut places = 0..;
        let taken = Vec::from_iter(self.seals.extract_if(.., |own| places.next().is_some_and(|at| pick(at, own))));
        self.unsaved.extend(taken.iter().filter_map(|own| own.saved.as_deref()).map(withdrawal));
        taken
    }

    /// Must hear of each change to its document, this peer's own too, and of each new base as None.
    pub fn note_change(&mut self, now: Time, change: Option<&Change>) {
        let Some(change) = change else {
            return self.seals.iter_mut().for_each(|own| own.crossing = own.crossing.max(Crossing::Unproved));
        };
        let (ids, theirs) = (change.span(), Arrival::of(change, &self.pool));
        // One seal is enough to have a sentence read.
        let (mut in_the_sentence, mut has_met_a_passage) = (None, false);
        for own in &mut self.seals {
            if ids.start.stream == own.seal.edit.stream {
                if ids.end() == own.seal.edit.plus(1) && change.edits.len() <= MOST_TRACED {
                    own.trace.add(change);
                    own.sketch = None;
                }
            } else if own.note_arrival(now, &theirs) && !own.is_late && own.last_key + LONGEST_TRANSIT <= now {
                let Seal { passage, demand, .. } = &own.seal;
                if theirs.names_any(passage.all_runs().map(|run| run.ids).chain(own.trace.deleted.spans()))
                    || own.trace.crossing_in_the_pool(&theirs).is_some()
                    || passage.left.is_none() && theirs.begins_the_text()
                {
                    self.suspects.add(&own.seal, ids.start);
                    has_met_a_passage |= *demand != Demand::Swap;
                } else if in_the_sentence.is_none()
                    && matches!(demand, Demand::Words | Demand::Inserted)
                    && theirs.names_any(within_reach(&own.seal).iter().map(|run| run.ids))
                {
                    in_the_sentence = Some(&own.seal);
                }
            }
        }
        if let Some(seal) = in_the_sentence.filter(|_| !has_met_a_passage) {
            self.suspects.add(seal, ids.start);
        }
    }

    /// A new checkpoint has come. The seals that it proves crossed are late, as they were before they took anything in.
    pub fn note_checkpoint(&mut self, now: Time, index: Index, is_cut: impl Fn(Id) -> bool) {
        for own in &mut self.seals {
            own.note_checkpoint(index, is_cut(own.seal.edit));
            own.trace.note_checkpoint(own.seal.edit, &is_cut);
        }
        self.pool.note_checkpoint(&is_cut);
        for seal in self.suspects.convict(is_cut) {
            let meant = self.take(|_, own| own.wording().key() == seal.key()).pop().map(Own::into_wording);
            self.seals.push(Own { meant, ..Own::new(seal, now, now, true) });
        }
    }

    /// Moves on to the document's present revision, and notes which seals the changes since may have affected.
    pub fn catch_up(&mut self, documents: &Documents, doc: DocId) {
        let revision = documents.catalog[doc].revision;
        let since = self.revision.replace(revision).zip(documents.views.get(doc));
        let shifts = since.and_then(|(since, view)| view.history.shifts_since(since, revision));
        let is_cheap = |shifts: &Vec<_>| shifts.len().min(self.seals.len()) <= MOST_FOLLOWED;
        let Some(shifts) = shifts.filter(|shifts| is_cheap(shifts) && !shifts.iter().any(|it| it.displaces)) else {
            return self.seals.iter_mut().for_each(|own| (own.place, own.is_touched) = (None, true));
        };
        for shift in shifts {
            let (start, inserted) = (shift.position as usize, shift.inserted as usize);
            let old = start..start + shift.deleted as usize;
            for own in &mut self.seals {
                own.is_touched |= own.place.as_ref().is_none_or(|place| touch(&own.seal.reach(place), &old));
                let Some(place) = own.place.as_mut().filter(|place| old.start <= place.end) else { continue };
                place.start =
                    if old.end < place.start { place.start + inserted - old.len() } else { place.start.min(start) };
                place.end = place.end.max(old.end) + inserted - old.len();
            }
        }
    }

    /// Follows others' changes, which [`Pending::catch_up`] has found. No other site has had an edit that `is_stuck`.
    pub fn follow(&mut self, text: Text, now: Time, is_by_crew: bool, is_stuck: impl Fn(&Own) -> bool) {
        let last_key = self.seals.iter().map(|own| own.last_key).max().unwrap_or(now);
        let unplaced = self.seals.iter().filter(|own| own.is_touched && own.place.is_none()).count();
        text.for_judging(unplaced, |text| {
            for own in self.seals.iter_mut().filter(|own| own.is_touched) {
                let around = own.place.as_ref().map_or(0..0, |it| it.start.saturating_sub(1)..it.end + 1);
                text.focus(around, |text| {
                    own.follow(text, now, last_key, is_by_crew, &is_stuck);
                    own.find_place(text);
                });
            }
        });
        // A change that has crossed a seal elsewhere says nothing of the next. But a delete may be followed by its replacement.
        let unharmed = self.seals.iter_mut().filter(|own| own.crossing < Crossing::SameText);
        unharmed.for_each(|own| own.crossing = Crossing::None);
    }

    /// Follows this peer's own edit in the same way, and places the seals that it has added.
    pub fn follow_own(&mut self, text: Text) {
        for own in self.seals.iter_mut().filter(|own| own.is_touched) {
            own.is_dirty |= own.saved.is_some() && own.seal.allow_repetition(text);
            own.find_place(text);
        }
    }

    /// `text` must be that of [`Pending::revision`].
    pub fn check_invariants(&self, text: Text) {
        for own in self.seals.iter().filter(|own| !own.is_touched) {
            if let (Some(kept), Verdict::Intact(place)) = (&own.place, own.seal.judge(text)) {
                assert!(kept.start <= place.start && place.end <= kept.end, "a pending seal has left its place");
            }
        }
    }
}

/// The runs of `seal` in which a change may be one of a [pair](pairs) with it. They have no text.
fn within_reach(seal: &Seal) -> Vec<Run> {
    const REACH: u64 = (pairs::REACH + LONGEST_WORD) as u64;
    let near = |is_before: bool| {
        move |left: &mut u64, run: &Run| {
            let len = run.ids.len.min(*left);
            *left -= len;
            let start = if is_before { run.ids.start.plus(run.ids.len - len) } else { run.ids.start };
            (len > 0).then_some(Run { ids: Span { start, len }, origin: run.origin, text: None })
        }
    };
    let mut runs = Vec::from_iter(seal.context[0].iter().rev().scan(REACH, near(true)));
    runs.reverse();
    runs.extend(seal.passage.all_runs().map(|run| Run { text: None, ..*run }));
    runs.extend(seal.context[1].iter().scan(REACH, near(false)));
    runs
}

fn withdrawal(line: &str) -> String {
    format!("{WITHDRAWN}{:x}", crc32fast::hash(line.as_bytes()))
}

#[test]
fn lines_that_damage_may_have_withdrawn_are_gone_for_the_next_start_too() {
    use crate::store::{Harm, MemoryDisk, Region};
    use rand::{SeedableRng, rngs::SmallRng};
    let (disk, slot) = (MemoryDisk::new(), Kind::Seals.slot(0));
    let mut store = Store::open(Box::new(disk.clone())).unwrap();
    ["a seal", "its withdrawal"].iter().for_each(|line| store.push(slot, &vec![line]));
    store.want_flush();
    store.commit().unwrap();
    assert!(disk.damage(Harm::FlipBit, Region::FlushedText(b"withdrawal"), &mut SmallRng::seed_from_u64(0)));
    Pending::load(&mut store, DocId(0), Time::default(), false);
    assert_eq!(store.load_each::<Vec<String>>(slot).len(), 0);
}
