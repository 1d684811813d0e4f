//! The seals of edits that have yet to prove prompt or late. They are saved in the same commit as their edits.
//!
//! An edit is *prompt* if its document stays fresh until a checkpoint has it. Any rival is then either live typing, or late
//! and sealed itself, so nothing is published. Any other edit is *late*, and its seal is published when the typing pauses.
//!
//! A brief interruption only puts an edit in doubt. Its author checks the seal itself, until it shows a checkpoint that has the
//! edit, and publishes it only if it breaks. Otherwise every hub that failed would have the whole fleet publish.

use super::line;
use super::passage::Origins;
use super::seal::{Demand, Seal, Verdict};
use super::text::Text;
use crate::api::Revision;
use crate::change::DocId;
use crate::identity::PeerSet;
use crate::store::{Kind, Store};
use crate::time::Time;
use std::time::Duration;

/// How long after the last key a late edit's seal is published.
pub const TYPING_PAUSE: Duration = Duration::from_secs(3);
/// How long after the last key a late edit's seal takes in what shipmates type.
const CREW_TYPING: Duration = Duration::from_secs(8);
/// How long a checkpoint may take to have a prompt edit.
const PROMPT_WITHIN: Duration = Duration::from_secs(120);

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
    last_key: Time,
    prompt_until: Time,
    /// When it is published, if it is late by then.
    pub due: Time,
    pub is_late: bool,
    /// Changes that come may have been made apart from it. If none breaks it, it is prompt after all. None at its birth.
    pub is_in_doubt: Option<bool>,
}

impl Own {
    pub fn new(seal: Seal, now: Time, due: Time, is_late: bool) -> Own {
        Own { seal, meant: None, last_key: now, prompt_until: now + PROMPT_WITHIN, due, is_late, is_in_doubt: None }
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
        // Others may have seen it and gone on with it, which could not be told from a first text of their own.
        if self.is_live() && self.seal.demand == Demand::FirstText {
            self.change_to(Seal { demand: Demand::Appended, ..self.seal.clone() });
        }
    }

    /// Others have changed the text. Live typing is taken in, and anything else has the seal published as it is.
    pub fn follow(&mut self, text: Text, now: Time, is_by_crew: bool) {
        let verdict = self.seal.judge(text);
        let Verdict::Broken(extent) = verdict else { return };
        let Seal { edit, seen, ref passage, .. } = self.seal;
        if !(self.is_live() || is_by_crew && now < self.last_key + CREW_TYPING) {
            (self.due, self.is_late) = (now, true);
            return;
        }
        let mut origins = Origins::default();
        origins.add(passage);
        let (demand, range) = match self.seal.demand {
            Demand::Appended | Demand::FirstText if text.is_whole_lines(extent.clone()) => (Demand::Appended, extent),
            _ => (Demand::Words, text.words_around(extent)),
        };
        self.change_to(Seal::new(text, range, &origins, demand, edit, seen));
        self.due = (now + TYPING_PAUSE).min(self.last_key + CREW_TYPING);
    }

    pub fn is_live(&self) -> bool {
        !self.is_late && self.is_in_doubt != Some(true)
    }

    fn change_to(&mut self, seal: Seal) {
        self.meant.get_or_insert(std::mem::replace(&mut self.seal, seal));
    }
}

/// One document's pending seals.
#[derive(Default)]
pub struct Pending {
    pub seals: Vec<Own>,
    /// The text that they were last held against.
    pub revision: Option<Revision>,
    /// Without a view of the document, that is not done again before this.
    pub rests_until: Time,
    /// Whose changes have come since, or None if some came in a way that live typing does not.
    pub typists: Option<PeerSet>,
}

impl Pending {
    /// Nothing says how long the peer was off, so they are all late.
    pub fn load(store: &mut Store, doc: DocId, now: Time) -> Pending {
        let _costs_only_seals = store.close_holes(Kind::Seals.slot(doc.0));
        let lines = store.try_load::<Vec<String>>(Kind::Seals.slot(doc.0)).ok().flatten().unwrap_or_default();
        let seals = lines.iter().filter_map(|it| line::read(it)).map(|seal| Own::new(seal, now, now, true));
        Pending { seals: seals.collect(), ..Pending::default() }
    }

    pub fn save(&self, store: &mut Store, doc: DocId) {
        let lines = Vec::from_iter(self.seals.iter().map(|own| line::write(&own.seal.brief())));
        if lines.is_empty() {
            store.delete(Kind::Seals.slot(doc.0))
        } else {
            store.save(Kind::Seals.slot(doc.0), &lines)
        }
    }
}
