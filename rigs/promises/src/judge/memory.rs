//! A peer never forgets. Once it has saved or shown an edit, all its later texts have that edit's inserts, unless
//! somebody deleted them, and lack what it deleted. Only a lost disk lets it off, and then only until it says
//! `confirmed`. Another's edit that gets issued again may be out for a while. Since the last texts are all the same, this also shows that every edit reached every member.

use super::Verdict;
use super::facts::{CharNo, EditNo, Facts, Source, View};
use crate::layout::{DOCS, INVITED, name};
use crate::record::{Event, Moment, PeerNo};
use rustc_hash::FxHashSet;

const NEVER: Moment = Moment::MAX;

/// When a peer first vouched for each thing, on its present disk.
#[derive(Clone)]
struct Memory {
    holds: Vec<Moment>,
    typed: Vec<Moment>,
    gone: Vec<Moment>,
    started: Moment,
    /// What every other peer held when this one started.
    is_owed: Vec<bool>,
}

struct Replay<'f, 'r> {
    facts: &'f Facts<'r>,
    peers: Vec<Memory>,
    by_doc: [Vec<CharNo>; DOCS.len()],
    /// For each character, the last view that had it.
    shown_at: Vec<Moment>,
    /// What has left the text on each socket, by when that was opened.
    left: FxHashSet<(Moment, CharNo)>,
}

/// Returns the *orphans*: edits whose author lost its disk before every peer had them, so that nobody may be left to
/// report that they were issued again.
pub fn check(facts: &Facts, verdict: &mut Verdict) -> Vec<bool> {
    let (edits, characters) = (facts.edits.len(), facts.characters.len());
    let [holds, typed, gone] = [edits, characters, characters].map(|len| vec![NEVER; len]);
    let memory = Memory { holds, typed, gone, started: NEVER, is_owed: vec![false; edits] };
    let (by_doc, left) = Default::default();
    let mut replay =
        Replay { facts, peers: vec![memory; INVITED.end], by_doc, shown_at: vec![NEVER; characters], left };
    (0..characters).for_each(|character| replay.by_doc[facts.origin(character).edit.doc].push(character));

    let mut orphans = vec![false; edits];
    let mut views = facts.views.iter().peekable();
    for (at, &event) in facts.events.iter().enumerate() {
        match *event {
            Event::Saved { ref id, .. } => {
                let edit = facts.edit_by_id[id.as_str()];
                replay.vouch(facts.edits[edit].edit.peer, edit, at);
            }
            Event::Started { peer } if INVITED.contains(&peer) => {
                replay.peers[peer].is_owed = (0..edits).map(|edit| replay.all_others_hold(peer, edit)).collect();
                replay.peers[peer].started = at;
            }
            Event::DiskLost { peer, back_to } => {
                for (edit, fate) in facts.edits.iter().enumerate() {
                    orphans[edit] |= fate.edit.peer == peer && fate.sent < at && !replay.all_others_hold(peer, edit);
                }
                replay.forget(peer, back_to);
            }
            Event::Reached { peer, ref id, asked, ref got } => {
                let edit = facts.edit_by_id[id.as_str()];
                let fate = &facts.edits[edit];
                let may_be_out = facts.may_be_void(fate)
                    || facts.may_be_withdrawn(fate, peer, at)
                    || fate.edit.peer != peer && facts.is_recovering(peer, asked);
                verdict.tally("answers on whether an edit is shown", 1);
                if got.shown {
                    replay.vouch(peer, edit, at);
                } else if replay.peers[peer].holds[edit] < asked
                    && !may_be_out
                    && !facts.is_being_repaired(peer, fate.edit.doc, asked)
                {
                    verdict.breach("reach-true", format!("@{at}: {} denies that it shows {fate}", name(peer)));
                }
            }
            Event::Searched { .. } => replay.look_at_search(at, verdict),
            _ => {}
        }
        if let Some(view) = views.next_if(|view| view.at == at) {
            replay.look_at(view, verdict);
        }
    }
    orphans
}

impl Replay<'_, '_> {
    fn all_others_hold(&self, peer: PeerNo, edit: EditNo) -> bool {
        let others = self.peers.iter().enumerate().filter(|&(other, memory)| other != peer && memory.started != NEVER);
        others.map(|(_, memory)| memory.holds[edit]).max().is_some_and(|latest| latest != NEVER)
    }

    fn forget(&mut self, peer: PeerNo, back_to: Moment) {
        let Memory { holds, typed, gone, .. } = &mut self.peers[peer];
        holds.iter_mut().chain(typed).chain(gone).filter(|since| **since >= back_to).for_each(|since| *since = NEVER);
        // It may be the one that another catches up with.
        self.peers.iter_mut().for_each(|memory| memory.is_owed.fill(false));
    }

    /// An edit is never split, so any part of it vouches for all.
    fn vouch(&mut self, peer: PeerNo, edit: EditNo, at: Moment) {
        let (memory, fate) = (&mut self.peers[peer], &self.facts.edits[edit]);
        if memory.holds[edit] == NEVER {
            memory.holds[edit] = at;
            fate.inserted.iter().for_each(|&character| memory.typed[character] = at);
            for &character in &fate.deleted {
                if peer == fate.edit.peer || self.facts.surely_deleted(fate, character) {
                    memory.gone[character] = memory.gone[character].min(at);
                }
            }
        }
    }

    fn look_at(&mut self, view: &View, verdict: &mut Verdict) {
        let facts = self.facts;
        for &character in &view.text {
            self.shown_at[character] = view.at;
            self.vouch(view.peer, facts.characters[character].edit, view.at);
        }
        let is_recovering = facts.is_of_a_recovery(view);
        let may_be_out = |character: CharNo| {
            let origin = facts.origin(character);
            facts.may_be_withdrawn(origin, view.peer, view.at) || is_recovering && origin.edit.peer != view.peer
        };
        let (mut missing, mut back) = (Vec::new(), Vec::<CharNo>::new());
        match view.source {
            Source::Read { asked, got } => {
                let memory = &self.peers[view.peer];
                let binds = |since: Moment| since < asked || since == view.at;
                let absent = self.by_doc[view.doc].iter().filter(|&&character| self.shown_at[character] != view.at);
                for &character in absent {
                    if binds(memory.typed[character]) {
                        missing.push(character);
                    } else if got.confirmed
                        && asked > memory.started
                        && memory.is_owed[facts.characters[character].edit]
                        && !facts.may_be_gone(character, view.at)
                        // The others may have shown it from an old copy, which they cannot pass on.
                        && facts.origin(character).outcomes.is_empty()
                    {
                        let evidence = format!("{} is confirmed without {}", view.place(), facts.describe(character));
                        verdict.breach("catches-up-first", evidence);
                    }
                }
                back.extend(view.text.iter().filter(|&&character| binds(memory.gone[character])));
            }
            Source::Change { previous, opened } => {
                let before = &facts.views[previous].text;
                missing.extend(before.iter().filter(|&&character| self.shown_at[character] != view.at));
                if view.text.len() + missing.len() > before.len() {
                    back.extend(view.text.iter().filter(|&&character| self.left.contains(&(opened, character))));
                }
                self.left.extend(missing.iter().filter(|&&it| !may_be_out(it)).map(|&character| (opened, character)));
            }
        }
        for character in missing.into_iter().filter(|&character| !may_be_out(character)) {
            if facts.may_be_gone(character, view.at) {
                let gone = &mut self.peers[view.peer].gone[character];
                *gone = view.at.min(*gone);
            } else {
                verdict.breach("nothing-lost", format!("{} has lost {}", view.place(), facts.describe(character)));
            }
        }
        for character in back.into_iter().filter(|&it| !is_recovering || facts.deleted_there(it, view.peer)) {
            if let Some(deleter) = facts.lasting_deleter(character, view.peer, view.at) {
                let evidence = format!("{} has {} again, after {deleter}", view.place(), facts.describe(character));
                verdict.breach("deleted-stays", evidence);
            }
        }
    }

    /// A search for one character must find it if a read would have to show it, and shows nothing that a read may not.
    fn look_at_search(&self, at: Moment, verdict: &mut Verdict) {
        let facts = self.facts;
        let Event::Searched { peer, query, asked, found, damaged, unlisted } = facts.events[at] else { return };
        let memory = &self.peers[*peer];
        let is_recovering = facts.is_recovering(*peer, *asked);
        let mut flaws = Vec::new();
        for (found, hit) in found.iter().flat_map(|found| found.hits.iter().map(move |hit| (found, hit))) {
            for character in facts.numbers(&[&*hit.before, &hit.text, &hit.after].concat()) {
                let origin = facts.origin(character);
                let is_gone = memory.gone[character] < *asked
                    && facts.lasting_deleter(character, *peer, at).is_some()
                    && (!is_recovering || facts.deleted_there(character, *peer));
                if is_gone || origin.is_rejected || DOCS[origin.edit.doc].0 != found.name {
                    flaws.push(("shows", character));
                }
            }
        }
        if let [character] = facts.numbers(query)[..]
            && query.chars().count() == 1
        {
            let (origin, doc) = (facts.origin(character), DOCS[facts.origin(character).edit.doc].0);
            if memory.typed[character] < *asked
                && !facts.may_be_gone(character, at)
                && !facts.may_be_withdrawn(origin, *peer, at)
                && (!is_recovering || origin.edit.peer == *peer)
                && !damaged.iter().any(|name| name == doc)
                && !unlisted.contains(&origin.edit.doc)
            {
                verdict.tally("searches that had to find", 1);
                let is_found = found.iter().flat_map(|found| &found.hits).any(|hit| hit.text == *query);
                flaws.extend((!is_found).then_some(("misses", character)));
            } else if memory.gone[character] < *asked {
                verdict.tally("searches for deleted text", 1);
            }
        }
        for (flaw, character) in flaws {
            verdict.breach(
                "search-as-read",
                format!("@{at}: {}'s search {flaw} {}", name(*peer), facts.describe(character)),
            );
        }
    }
}
