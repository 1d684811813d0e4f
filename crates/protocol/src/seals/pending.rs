//! The seals of edits that have yet to prove prompt or late. They are saved in the same commit as their edits.
//!
//! An edit is *prompt* if its document stays fresh until a checkpoint has it. Any rival is then either live typing, or late
//! and sealed itself, so nothing is published. Any other edit is *late*, and its seal is published when the typing pauses.
//!
//! A brief interruption only puts an edit in doubt. Its author checks the seal itself, until it shows a checkpoint that has the
//! edit, and publishes it only if it breaks. Otherwise every hub that failed would have the whole fleet publish. An edit from
//! before the interruption is cleared if the first checkpoint to come has it, since it had left in time.
//!
//! A key costs the same however many are pending: each knows which stretch of the text can affect it, and their slot is a log.

use super::crossing::{Crossing, Trace};
use super::passage::{Origins, stand_in_a_row};
use super::seal::{Demand, LONGEST_REPEATED, Seal, Verdict};
use super::text::{Text, touch};
use super::{entering, line};
use crate::api::Revision;
use crate::change::{Change, DocId, Index};
use crate::documents::Documents;
use crate::identity::PeerSet;
use crate::store::{Kind, Store};
use crate::time::Time;
use driftline_text::Version;
use std::ops::Range;
use std::time::Duration;

/// How long after the last key a late edit's seal is published.
pub const TYPING_PAUSE: Duration = Duration::from_secs(3);
/// How long after the last key a late edit's seal takes in what shipmates type.
const CREW_TYPING: Duration = Duration::from_secs(8);
/// How long a checkpoint may take to have a prompt edit.
const PROMPT_WITHIN: Duration = Duration::from_secs(120);
/// Begins a line of the slot that withdraws an earlier one, which it names by its checksum. No seal begins so.
const WITHDRAWN: char = '-';
/// The slot is written anew when it has this many lines more than twice those that count.
const SPARE_LINES: usize = 64;
/// Each seal of a change keeps a [`Trace`] of all its edits, if they are no more than these.
const MOST_TRACED: usize = 64;
/// In a longer passage, a rival's wording that comes at once is live typing.
const LONGEST_WORD: usize = 24;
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
    /// So its neighbour says. Only a checkpoint proves it.
    Fresh,
    /// It is the only voter, so no checkpoint has an edit that it lacks.
    Certain,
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
    last_key: Time,
    prompt_until: Time,
    /// When it is published, if it is late by then.
    pub due: Time,
    pub is_late: bool,
    /// It has been published before it was due.
    pub is_published: bool,
    /// Changes that come may have been made apart from it. If none breaks it, it is prompt after all. None at its birth.
    pub is_in_doubt: Option<bool>,
    /// It was live until an interruption, and no checkpoint has come since.
    may_have_left: bool,
    /// It was loaded from the slot, which has only [`Seal::brief`].
    lacks_context: bool,
    pub trace: Trace,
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
            prompt_until: now + PROMPT_WITHIN,
            due,
            is_late,
            is_published: false,
            is_in_doubt: None,
            may_have_left: false,
            lacks_context: false,
            trace: Trace::default(),
            crossing: Crossing::Unproved,
        }
    }

    pub fn wording(&self) -> &Seal {
        self.meant.as_ref().unwrap_or(&self.seal)
    }

    pub fn into_wording(self) -> Seal {
        self.meant.unwrap_or(self.seal)
    }

    pub fn deadline(&self) -> Time {
        if self.is_late { self.due } else { self.prompt_until }
    }

    pub fn note_contact(&mut self, now: Time, contact: Contact) {
        if contact == Contact::Certain {
            self.prompt_until = now + PROMPT_WITHIN;
        }
        self.is_late |= contact == Contact::Away || self.prompt_until <= now;
        self.is_in_doubt =
            Some(self.is_in_doubt.unwrap_or(contact == Contact::Behind) || contact == Contact::Interrupted);
        self.may_have_left |= self.is_live();
        // Whoever goes on with a first text must have its seal, or that could not be told from a first text of their own. So the
        // seal leaves with the text or never.
        if self.seal.demand == Demand::FirstText && self.is_live() {
            self.change_to(Seal { demand: Demand::Appended, ..self.seal.clone() });
        } else if self.seal.demand == Demand::FirstText {
            (self.due, self.is_late) = (now, true);
        }
    }

    /// Must hear of each change to its document, this peer's own too.
    pub fn note_change(&mut self, change: &Change) {
        let ids = change.span();
        if ids.start.stream != self.seal.edit.stream {
            self.crossing = self.crossing.max(self.trace.crossing(change));
            // One of them may have typed that text anew, which breaks neither's seal. Only a paste amid typing is watched.
            self.is_late |= self.crossing == Crossing::SameText && self.is_in_doubt == Some(true)
                || self.crossing >= Crossing::Inside && self.trace.is_large() && self.due == self.last_key;
        } else if ids.end() == self.seal.edit.plus(1) && change.edits.len() <= MOST_TRACED {
            self.trace.add(change);
        }
    }

    /// A new checkpoint has come, which `has_it` or not.
    pub fn note_checkpoint(&mut self, has_it: bool) {
        if std::mem::take(&mut self.may_have_left) && has_it {
            self.is_in_doubt = Some(false);
        }
        self.may_have_left = self.is_live();
    }

    /// Whether an edit to this stretch may go on with its passage.
    pub fn may_touch(&self, range: &Range<usize>) -> bool {
        self.place.as_ref().is_none_or(|place| touch(place, range))
    }

    /// How long its passage is now, if that is known.
    pub fn place_len(&self) -> Option<usize> {
        self.place.as_ref().map(Range::len)
    }

    /// Others have changed the text. Live typing is taken in, and anything else has the seal published as it is.
    /// `last_key` is its author's last anywhere in the document.
    fn follow(&mut self, text: Text, now: Time, last_key: Time, is_by_crew: bool) {
        let verdict = self.seal.judge(text);
        if let (true, Verdict::Intact(place)) = (std::mem::take(&mut self.lacks_context), &verdict) {
            self.seal.copy_context(text, place.clone());
        }
        let Verdict::Broken(extent) = verdict else {
            // Only a published seal lets a rival find that they have both changed one sentence.
            let is_of_words = matches!(self.seal.demand, Demand::Words | Demand::Inserted);
            if is_of_words && self.is_in_doubt == Some(true) && !is_by_crew {
                self.is_late |= !stand_in_a_row(text, self.seal.all_runs(), None) || self.has_text_before(text);
            }
            return;
        };
        let Seal { edit, seen, ref passage, .. } = self.seal;
        // Whoever is still at the keys sees what comes of it. But two wordings of the word just typed are not what either meant.
        let is_the_last_word = self.last_key == last_key && extent.len() <= LONGEST_WORD;
        let was_blind = match self.crossing {
            Crossing::Unproved => false,
            Crossing::SameText if is_the_last_word && passage.has_two_wordings(text) => true,
            Crossing::Blind | Crossing::Inside | Crossing::SameText => last_key + TYPING_PAUSE <= now,
        };
        self.crossing = Crossing::Unproved;
        if !(self.is_live() && !was_blind || is_by_crew && now < self.last_key + CREW_TYPING) {
            (self.due, self.is_late) = (now, true);
            return;
        }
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
        // What others have put into it is theirs to keep a copy of.
        seal.passage
            .runs
            .iter_mut()
            .filter(|run| run.ids.len > LONGEST_REPEATED && !had.covers(run.ids))
            .for_each(|run| run.text = None);
        self.change_to(seal);
        self.due = (now + TYPING_PAUSE).min(self.last_key + CREW_TYPING);
    }

    /// Whether its line began the text, and no longer does.
    fn has_text_before(&self, text: Text) -> bool {
        self.seal.bounds.has_text_ends[0] && !stand_in_a_row(text, self.seal.all_runs().take(1), Some(0))
    }

    pub fn is_live(&self) -> bool {
        !self.is_late && self.is_in_doubt != Some(true)
    }

    fn find_place(&mut self, text: Text) {
        (self.place, self.is_touched) = (self.seal.place(text).or(self.place.take()), false);
    }

    fn change_to(&mut self, seal: Seal) {
        self.meant.get_or_insert(std::mem::replace(&mut self.seal, seal));
        (self.is_dirty, self.is_published) = (true, false);
    }
}

/// One document's pending seals.
#[derive(Default)]
pub struct Pending {
    pub seals: Vec<Own>,
    /// How many lines the slot has, or [`UNKNOWN`].
    lines_saved: usize,
    /// Those that the next save withdraws.
    withdrawn: Vec<String>,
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

    /// Nothing says how long the peer was off, so they are all late.
    pub fn load(store: &mut Store, doc: DocId, now: Time) -> Pending {
        let mut lines = Vec::<String>::new();
        for entry in store.load_each::<Vec<String>>(Kind::Seals.slot(doc.0)) {
            // What damage has taken may have withdrawn any line before it.
            let Ok(entry) = entry else {
                lines.clear();
                continue;
            };
            for line in entry {
                match line.starts_with(WITHDRAWN) {
                    true => _ = lines.iter().position(|it| withdrawal(it) == line).map(|at| lines.remove(at)),
                    false => lines.push(line),
                }
            }
        }
        let _costs_only_seals = store.close_holes(Kind::Seals.slot(doc.0));
        let seals = lines
            .iter()
            .filter_map(|it| line::read(it))
            .map(entering::after_its_text)
            .map(|seal| Own { lacks_context: true, ..Own::new(seal, now, now, true) });
        Pending { seals: seals.collect(), lines_saved: UNKNOWN, ..Pending::default() }
    }

    /// Writes what has changed.
    pub fn save(&mut self, store: &mut Store, doc: DocId) {
        let slot = Kind::Seals.slot(doc.0);
        let mut lines = std::mem::take(&mut self.withdrawn);
        for own in self.seals.iter_mut().filter(|own| own.is_dirty) {
            lines.extend(own.saved.replace(line::write(&own.seal.brief())).as_deref().map(withdrawal));
            lines.extend(own.saved.clone());
            own.is_dirty = false;
        }
        self.lines_saved = match self.lines_saved.saturating_add(lines.len()) {
            0 => 0,
            _ if self.seals.is_empty() => {
                store.delete(slot);
                0
            }
            all if all <= 2 * self.seals.len() + SPARE_LINES => {
                if !lines.is_empty() {
                    store.push(slot, &lines);
                }
                all
            }
            _ => {
                store.save(slot, &Vec::from_iter(self.seals.iter().flat_map(|own| &own.saved)));
                self.seals.len()
            }
        };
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
        self.withdrawn.extend(taken.iter().filter_map(|own| own.saved.as_deref()).map(withdrawal));
        taken
    }

    /// Moves on to the document's present revision, and notes which seals the changes since may have affected.
    pub fn catch_up(&mut self, documents: &Documents, doc: DocId) {
        let revision = documents.catalog[doc].revision;
        let since = self.revision.replace(revision).zip(documents.views.get(doc));
        let shifts = since.and_then(|(since, view)| view.history.shifts_since(since, revision));
        let Some(shifts) = shifts.filter(|shifts| !shifts.iter().any(|it| it.displaces)) else {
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

    /// Follows others' changes, which [`Pending::catch_up`] has found.
    pub fn follow(&mut self, text: Text, now: Time, is_by_crew: bool) {
        let last_key = self.seals.iter().map(|own| own.last_key).max().unwrap_or(now);
        let unplaced = self.seals.iter().filter(|own| own.is_touched && own.place.is_none()).count();
        text.for_judging(unplaced, |text| {
            for own in self.seals.iter_mut().filter(|own| own.is_touched) {
                let around = own.place.as_ref().map_or(0..0, |it| it.start.saturating_sub(1)..it.end + 1);
                text.focus(around, |text| {
                    own.follow(text, now, last_key, is_by_crew);
                    own.find_place(text);
                });
            }
        });
        // A change that has crossed a seal elsewhere says nothing of the next. But a delete may be followed by its replacement.
        let unharmed = self.seals.iter_mut().filter(|own| own.crossing < Crossing::SameText);
        unharmed.for_each(|own| own.crossing = Crossing::Unproved);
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

fn withdrawal(line: &str) -> String {
    format!("{WITHDRAWN}{:x}", crc32fast::hash(line.as_bytes()))
}
