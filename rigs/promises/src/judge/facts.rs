//! The record, sorted: what became of each edit, where each character came from, and every text that was shown.

use super::Verdict;
use crate::layout::{DOCS, name};
use crate::record::{self, DocNo, Edit, Event, Exit, Moment, PeerNo, Text};
use rustc_hash::FxHashMap;
use std::mem::replace;
use std::ops::Range;

/// An index into [`Facts::edits`].
pub type EditNo = usize;
/// An index into [`Facts::characters`].
pub type CharNo = usize;

pub struct Fate<'r> {
    pub edit: &'r Edit,
    pub inserted: Vec<CharNo>,
    pub deleted: Vec<CharNo>,
    pub sent: Moment,
    pub saved: Option<Moment>,
    pub ids: &'r str,
    pub is_rejected: bool,
    /// The view that it made, if a socket followed its document.
    pub made: Option<usize>,
    /// Every outcome that was ever reported.
    pub outcomes: Vec<&'r str>,
    pub first_reported: Option<Moment>,
    /// When it was first called `exact`, and that not provisionally.
    pub exact_since: Option<Moment>,
    /// Damage on its author's disk struck the commit that held it, and that peer reports a loss.
    pub was_hit: bool,
}

pub struct Character {
    pub glyph: char,
    pub edit: EditNo,
    /// The edits that asked to delete it and were not rejected, in the order sent.
    pub deleters: Vec<EditNo>,
}

/// A text that a peer showed.
pub struct View<'r> {
    pub at: Moment,
    pub peer: PeerNo,
    pub doc: DocNo,
    pub version: &'r str,
    /// Without invented characters.
    pub text: Vec<CharNo>,
    pub source: Source<'r>,
}

pub enum Source<'r> {
    Read {
        asked: Moment,
        got: &'r Text,
    },
    /// On the socket that gave that earlier view, and began with the one at `opened`.
    Change {
        previous: usize,
        opened: Moment,
    },
}

pub struct Facts<'r> {
    pub events: &'r [&'r Event],
    pub edits: Vec<Fate<'r>>,
    pub characters: Vec<Character>,
    pub views: Vec<View<'r>>,
    pub edit_by_id: FxHashMap<&'r str, EditNo>,
    by_glyph: FxHashMap<char, CharNo>,
    pub revoked: Vec<PeerNo>,
    expulsions: Vec<(PeerNo, Moment)>,
    /// When a peer lost what, as `(peer, back_to, at)`.
    losses: Vec<(PeerNo, Moment, Moment)>,
    /// Who was apart when, and is owed reports for that time.
    absences: Vec<(&'r [PeerNo], Range<Moment>)>,
    /// From each damage for which a peer reports a loss, until that peer says that it has caught up.
    recoveries: Vec<(PeerNo, Range<Moment>)>,
    pub settled: Option<Moment>,
}

impl Fate<'_> {
    pub fn was(&self, outcome: &str) -> bool {
        self.outcomes.contains(&outcome)
    }

    /// Others had deleted it all by the time that it was saved.
    pub fn changed_nothing(&self) -> bool {
        self.ids.ends_with(":0")
    }
}

impl<'r> Facts<'r> {
    pub fn gather(events: &'r [&'r Event], verdict: &mut Verdict) -> Facts<'r> {
        let (edits, characters, views, edit_by_id, by_glyph, revoked, losses, absences, settled) = Default::default();
        let mut facts = Facts {
            events,
            edits,
            characters,
            views,
            edit_by_id,
            by_glyph,
            revoked,
            losses,
            absences,
            expulsions: Vec::new(),
            recoveries: Vec::new(),
            settled,
        };
        let mut sockets = FxHashMap::<(PeerNo, DocNo), (Vec<char>, usize, Moment)>::default();
        for (at, &event) in events.iter().enumerate() {
            match *event {
                Event::Read { peer, doc, asked, is_live, ref got } => {
                    let text: Vec<char> = got.text.chars().collect();
                    let (version, source) = (&got.version, Source::Read { asked, got });
                    facts.add_view(View { at, peer, doc, version, text: Vec::new(), source }, &text, verdict);
                    if is_live {
                        sockets.insert((peer, doc), (text, facts.views.len() - 1, at));
                    }
                }
                Event::Changed { peer, doc, ref version, ref patches, ref id } => {
                    if let Some(&edit) = id.as_deref().and_then(|id| facts.edit_by_id.get(id)) {
                        facts.edits[edit].made = Some(facts.views.len());
                    }
                    let Some((text, last, opened)) = sockets.get_mut(&(peer, doc)) else { continue };
                    if !record::apply(text, patches) {
                        verdict.breach("changes-add-up", format!("@{at}: {} sent a patch out of range", name(peer)));
                    }
                    let source = Source::Change { previous: replace(last, facts.views.len()), opened: *opened };
                    facts.add_view(View { at, peer, doc, version, text: Vec::new(), source }, text, verdict);
                }
                _ => facts.add_event(at, event, verdict),
            }
        }
        for (number, fate) in facts.edits.iter().enumerate().filter(|(_, fate)| !fate.is_rejected) {
            fate.deleted.iter().for_each(|&character| facts.characters[character].deleters.push(number));
        }
        verdict.saved = facts.edits.iter().filter(|fate| fate.saved.is_some()).count();
        facts
    }

    fn add_event(&mut self, at: Moment, event: &'r Event, verdict: &mut Verdict) {
        match event {
            Event::Sent(edit) => self.add_edit(at, edit),
            Event::Saved { id, ids } => {
                let fate = &mut self.edits[self.edit_by_id[id.as_str()]];
                if fate.edit.is_invalid {
                    verdict.breach("all-or-none", format!("@{at}: {id} is out of range, and was saved"));
                }
                if fate.saved.is_none() {
                    (fate.saved, fate.ids) = (Some(at), ids);
                } else if fate.ids == ids {
                    verdict.tally("repeats of a saved edit", 1);
                } else {
                    verdict.breach("once", format!("@{at}: {id} was saved as {}, and again as {ids}", fate.ids));
                }
            }
            Event::Rejected { id, code } => {
                let fate = &mut self.edits[self.edit_by_id[id.as_str()]];
                verdict.tally("rejected edits", 1);
                fate.is_rejected = fate.saved.is_none();
                if let Some(saved) = fate.saved {
                    verdict.breach("once", format!("@{at}: {id} was saved @{saved}, and its retry got {code}"));
                } else if code == "out-of-range" && !fate.edit.is_invalid {
                    verdict.breach("base-carried", format!("@{at}: {id} fits its base, and got {code}"));
                }
            }
            Event::Unanswered { .. } => verdict.tally("edits left in doubt at first", 1),
            Event::Reports { reports, .. } => {
                for report in reports {
                    let Some(&edit) = report.id.as_deref().and_then(|id| self.edit_by_id.get(id)) else { continue };
                    self.edits[edit].first_reported.get_or_insert(at);
                    if report.outcome == "exact" && !report.provisional {
                        self.edits[edit].exact_since.get_or_insert(at);
                    }
                    if !self.edits[edit].was(&report.outcome) {
                        self.edits[edit].outcomes.push(&report.outcome);
                    }
                }
            }
            Event::History { epochs, .. } => {
                let names = epochs.iter().filter(|epoch| epoch.event == "revoked").flat_map(|epoch| &epoch.names);
                self.revoked.extend(names.filter_map(|name| crate::fleet::number_of(&name.as_str().into())));
                self.revoked.dedup();
            }
            Event::RemovalAsked { peers, exit: Exit::Retire | Exit::Revoke, .. } => {
                self.expulsions.extend(peers.iter().map(|&peer| (peer, at)));
            }
            Event::AreOwedReports { peers, since } => self.absences.push((peers, *since..at)),
            Event::DiskLost { peer, back_to } => self.losses.push((*peer, *back_to, at)),
            Event::DiskDamaged { peer, hit, is_single: false } => self.note_damage(at, *peer, hit, verdict),
            Event::Settled => self.settled = Some(at),
            _ => {}
        }
    }

    /// A delete has no characters to be found by, so it counts as hit if it lies between inserts that are.
    fn note_damage(&mut self, at: Moment, author: PeerNo, hit: &str, verdict: &mut Verdict) {
        let later = &self.events[at..];
        if !later.iter().any(|event| matches!(event, Event::OwnedUp { peer } if *peer == author)) {
            return;
        }
        verdict.tally("damaged disks that report a loss", 1);
        let confirms =
            |event: &&Event| matches!(event, Event::Status { peer, got } if *peer == author && got.confirmed);
        self.recoveries.push((author, at..at + later.iter().position(confirms).unwrap_or(later.len())));

        let mut edits = Vec::from_iter(self.numbers(hit).into_iter().map(|it| self.characters[it].edit));
        edits.retain(|&edit| self.edits[edit].edit.peer == author);
        let (Some(&first), Some(&last)) = (edits.iter().min(), edits.iter().max()) else { return };
        for (edit, fate) in self.edits.iter_mut().enumerate().take(last + 1).skip(first) {
            fate.was_hit |= fate.edit.peer == author && (fate.inserted.is_empty() || edits.contains(&edit));
        }
    }

    fn add_edit(&mut self, sent: Moment, edit: &'r Edit) {
        let (number, first) = (self.edits.len(), self.characters.len());
        for glyph in edit.inserts.iter().flat_map(|insert| insert.text.chars()) {
            self.by_glyph.insert(glyph, self.characters.len());
            self.characters.push(Character { glyph, edit: number, deleters: Vec::new() });
        }
        let (inserted, deleted) = ((first..self.characters.len()).collect(), self.numbers(&edit.deletes));
        let (saved, ids, is_rejected, made, outcomes, first_reported, exact_since) = Default::default();
        self.edit_by_id.insert(&edit.id, number);
        self.edits.push(Fate {
            edit,
            inserted,
            deleted,
            sent,
            saved,
            ids,
            is_rejected,
            made,
            outcomes,
            first_reported,
            exact_since,
            was_hit: false,
        });
    }

    fn add_view(&mut self, mut view: View<'r>, text: &[char], verdict: &mut Verdict) {
        view.text = text.iter().filter_map(|glyph| self.by_glyph.get(glyph).copied()).collect();
        if view.text.len() < text.len() {
            verdict.breach("nothing-invented", format!("{} has characters that nobody had typed", view.place()));
        }
        self.views.push(view);
    }

    pub fn numbers(&self, text: &str) -> Vec<CharNo> {
        text.chars().filter_map(|glyph| self.by_glyph.get(&glyph).copied()).collect()
    }

    pub fn origin(&self, character: CharNo) -> &Fate<'r> {
        &self.edits[self.characters[character].edit]
    }

    /// Whether the disk that this edit was sent to was later replaced by one from before its answer.
    pub fn lost_its_disk(&self, fate: &Fate) -> bool {
        let answered = fate.saved.unwrap_or(Moment::MAX);
        self.losses.iter().any(|&(peer, back_to, at)| peer == fate.edit.peer && at > fate.sent && back_to <= answered)
    }

    pub fn next_loss(&self, who: PeerNo, moment: Moment) -> Option<Moment> {
        self.losses.iter().find(|&&(peer, _, at)| peer == who && at > moment).map(|&(.., at)| at)
    }

    pub fn lost_a_disk_after(&self, who: PeerNo, moment: Moment) -> bool {
        self.next_loss(who, moment).is_some()
    }

    /// Whether that peer may have been fetching the document again by then. Bits had flipped, it lists the document as
    /// damaged before the next flip, and it had neither shown it again nor taken it off that list.
    pub fn is_being_repaired(&self, who: PeerNo, which: DocNo, moment: Moment) -> bool {
        let is_flip =
            |event: &&Event| matches!(event, Event::DiskDamaged { peer, is_single: false, .. } if *peer == who);
        let Some(flip) = self.events[..moment].iter().rposition(is_flip) else { return false };
        let doc_of = |id: &str| self.edits[self.edit_by_id[id]].edit.doc;
        let has_it = |damaged: &[String]| damaged.iter().any(|name| name == DOCS[which].0);
        // Whether the watcher, and the searcher, last saw it listed. Each of those asks one thing at a time.
        let (mut watched, mut searched) = (false, false);
        let mut is_listed = false;
        for (at, event) in self.events.iter().enumerate().skip(flip + 1).take_while(|(_, event)| !is_flip(event)) {
            let is_repaired = match **event {
                Event::Read { peer, doc, .. } => (peer, doc) == (who, which),
                Event::Reached { peer, ref id, ref got, .. } => got.shown && (peer, doc_of(id)) == (who, which),
                Event::Status { peer, ref got } if peer == who => {
                    replace(&mut watched, has_it(&got.damaged)) && !watched
                }
                Event::Searched { peer, ref damaged, .. } if peer == who => {
                    replace(&mut searched, has_it(damaged)) && !searched
                }
                // A new process has yet to find the damage.
                Event::Started { peer } if peer == who => {
                    (watched, searched) = (false, false);
                    false
                }
                _ => false,
            };
            is_listed |= watched || searched;
            if is_repaired && at < moment {
                return false;
            }
        }
        is_listed
    }

    /// A revoked peer's edit may be taken back everywhere. It must then be refused, if there is anyone left to tell.
    /// Several harms at once may take an edit too, but only one that they hit.
    pub fn may_be_void(&self, fate: &Fate) -> bool {
        let cannot_be_told = fate.saved.is_none() || self.lost_its_disk(fate) || self.settled.is_none();
        fate.was_hit || self.revoked.contains(&fate.edit.peer) && (fate.was("refused") || cannot_be_told)
    }

    /// A damaged peer that reports a loss may lack others' edits until it has caught up, as an old disk may. It must show
    /// its own, though it may have lost their places.
    pub fn is_recovering(&self, who: PeerNo, moment: Moment) -> bool {
        self.recoveries.iter().any(|(peer, during)| *peer == who && during.contains(&moment))
    }

    pub fn is_of_a_recovery(&self, view: &View) -> bool {
        match view.source {
            Source::Read { asked, got } => {
                !got.confirmed && [asked, view.at].iter().any(|&at| self.is_recovering(view.peer, at))
            }
            // A socket lags, but is up to date with the recovery once it has shown something that was typed after that.
            Source::Change { opened, previous } => self.recoveries.iter().any(|(peer, during)| {
                let is_later = |&character: &CharNo| self.origin(character).sent > during.end;
                *peer == view.peer && during.contains(&opened) && !self.views[previous].text.iter().any(is_later)
            }),
        }
    }

    /// Whether only that peer asked to delete the character.
    pub fn deleted_there(&self, character: CharNo, peer: PeerNo) -> bool {
        self.characters[character].deleters.iter().all(|&edit| self.edits[edit].edit.peer == peer)
    }

    /// The text without the characters whose places a recovering peer may have lost.
    pub fn placed<'v>(&'v self, view: &'v View) -> impl Iterator<Item = CharNo> + 'v {
        let is_recovering = self.is_of_a_recovery(view);
        view.text.iter().copied().filter(move |&it| !is_recovering || self.origin(it).edit.peer != view.peer)
    }

    /// Whether it was saved while its author was apart, and the fleet went on without that one.
    pub fn is_owed_a_report(&self, fate: &Fate) -> bool {
        self.absences.iter().any(|(peers, during)| {
            peers.contains(&fate.edit.peer) && fate.sent >= during.start && fate.saved.is_some_and(|at| at < during.end)
        })
    }

    /// Whether an operator asked in that time to retire or revoke it.
    pub fn is_expelled(&self, who: PeerNo, during: Range<Moment>) -> bool {
        self.expulsions.iter().any(|(peer, at)| *peer == who && during.contains(at))
    }

    /// Whoever has shown an edit goes on showing it while it is issued again, unless that peer is out for good, and would wait
    /// for ever. What a lost disk wrote may go with others' disks, but is on every member by the last look if it is on one.
    pub fn may_be_withdrawn(&self, fate: &Fate, peer: PeerNo, at: Moment) -> bool {
        (self.lost_its_disk(fate) || !fate.outcomes.is_empty() && self.is_expelled(peer, 0..at))
            && fate.edit.peer != peer
            && (self.settled.is_none_or(|settled| at < settled) || self.revoked.contains(&peer))
    }

    /// The edit whose delete must still hold there, unless it may have been taken back.
    pub fn lasting_deleter(&self, character: CharNo, peer: PeerNo, at: Moment) -> Option<&Fate<'r>> {
        let deleters = || self.characters[character].deleters.iter().map(|&edit| &self.edits[edit]);
        let may_be_back = deleters().chain([self.origin(character)]).any(|fate| self.may_be_void(fate))
            || deleters().any(|fate| self.may_be_withdrawn(fate, peer, at));
        deleters().next().filter(|_| !may_be_back)
    }

    /// An edit with an old base leaves alone what another has deleted meanwhile, and the two may travel apart.
    pub fn surely_deleted(&self, fate: &Fate, character: CharNo) -> bool {
        self.characters[character].deleters.len() == 1
            || fate.made.is_some_and(|made| match self.views[made].source {
                Source::Change { previous, .. } => self.views[previous].text.contains(&character),
                Source::Read { .. } => false,
            })
    }

    /// Whether anything that was asked for before that moment would take the character away.
    pub fn may_be_gone(&self, character: CharNo, by: Moment) -> bool {
        self.characters[character].deleters.first().is_some_and(|&edit| self.edits[edit].sent < by)
            || self.may_be_void(self.origin(character))
    }

    /// An edit that is carried over a deletion can only keep its place among what is left.
    pub fn was_there(&self, fate: &Fate, character: CharNo) -> bool {
        !self.may_be_gone(character, fate.saved.unwrap_or(Moment::MAX))
            || fate.made.is_some_and(|view| self.views[view].text.contains(&character))
    }

    /// What members showed once the fleet had settled, the latest first.
    pub fn last_views(&self) -> impl Iterator<Item = &View<'r>> {
        let is_last = |view: &&View| self.settled.is_some_and(|settled| view.at > settled);
        self.views.iter().rev().take_while(is_last).filter(|view| !self.revoked.contains(&view.peer))
    }

    pub fn describe(&self, character: CharNo) -> String {
        format!("{:?} of {}", self.characters[character].glyph, self.origin(character))
    }
}

impl View<'_> {
    pub fn place(&self) -> String {
        format!("@{}: document {} on {}", self.at, self.doc, name(self.peer))
    }
}

impl std::fmt::Display for Fate<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let saved = self.saved.map_or("never saved".into(), |saved| format!("saved @{saved}"));
        write!(f, "{} ({}, sent @{}, {saved}, {:?})", self.edit.id, name(self.edit.peer), self.sent, self.outcomes)
    }
}
