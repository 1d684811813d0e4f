//! `exact` is held as strictly as `moved`: an edit whose neighbour, or all that it deletes, the fleet had deleted
//! before its author came back must not be reported so.

use super::Verdict;
use super::facts::{CharNo, Facts, Fate};
use crate::layout::{DOCS, FOUNDERS};
use crate::record::{Event, Moment, PeerNo};
use std::ops::Range;

pub fn check(facts: &Facts, verdict: &mut Verdict) {
    for (until, &event) in facts.events.iter().enumerate() {
        let Event::AreOwedReports { peers, since } = event else { continue };
        let Some(cut) = last_but_one_checkpoint(facts, *since..until) else { continue };
        let is_gone = gone_ashore(facts, peers, *since..cut);
        for fate in facts.edits.iter().filter(|fate| peers.contains(&fate.edit.peer) && fate.sent >= *since) {
            if fate.saved.is_none_or(|saved| saved > until) || fate.first_reported.is_none() {
                continue;
            }
            let what = match anchor_of(facts, fate) {
                Some(anchor) if is_gone[anchor] => "its neighbour",
                None if fate.inserted.is_empty() && fate.deleted.iter().all(|&it| is_gone[it]) => "all that it deletes",
                _ => continue,
            };
            verdict.tally("reports that could not be exact", 1);
            if fate.exact_since.is_some() {
                verdict.breach("reports-true", format!("{fate} is exact, and {what} had gone ashore by @{cut}"));
            }
        }
    }
}

/// What stood left of its text once it was saved, if it has one patch and a socket showed that.
fn anchor_of(facts: &Facts, fate: &Fate) -> Option<CharNo> {
    let first = fate.inserted.first().filter(|_| fate.edit.patches.len() <= 1)?;
    facts.views[fate.made?].text.windows(2).find(|pair| pair[1] == *first).map(|pair| pair[0])
}

/// What all who were in contact had by then is in a cut by the end of `during`.
fn last_but_one_checkpoint(facts: &Facts, during: Range<Moment>) -> Option<Moment> {
    let (mut newest, mut rises) = (0, Vec::new());
    for (at, event) in facts.events[..during.end].iter().enumerate() {
        if let Event::Status { got, .. } = event
            && got.checkpoint > newest
        {
            newest = got.checkpoint;
            rises.extend(during.contains(&at).then_some(at));
        }
    }
    rises.into_iter().nth_back(1)
}

/// For each character, whether those ashore had deleted it for good, and all shown that, by the end of `during`.
fn gone_ashore(facts: &Facts, apart: &[PeerNo], during: Range<Moment>) -> Vec<bool> {
    let lasts = |fate: &Fate| {
        fate.saved.is_some() && fate.outcomes.is_empty() && !facts.lost_its_disk(fate) && !facts.may_be_void(fate)
    };
    let mut is_gone = Vec::from_iter(facts.characters.iter().map(|character| {
        let mut deleters = character.deleters.iter().map(|&edit| &facts.edits[edit]);
        lasts(&facts.edits[character.edit])
            && deleters.clone().all(|fate| !facts.revoked.contains(&fate.edit.peer))
            && deleters.any(|fate| !apart.contains(&fate.edit.peer) && fate.saved < Some(during.end) && lasts(fate))
    }));
    let is_away = |who: PeerNo| {
        let has_left = |event: &&Event| matches!(event, Event::StaysAway { peer } if *peer == who);
        facts.events[..during.start].iter().any(has_left)
    };
    for peer in FOUNDERS.filter(|&peer| !apart.contains(&peer) && !is_away(peer) && !facts.revoked.contains(&peer)) {
        // For each character and each document, the last of this peer's views that had it.
        let (mut shown, mut read) = (vec![None; is_gone.len()], [None; DOCS.len()]);
        for view in facts.views.iter().take_while(|view| view.at < during.end).filter(|view| view.peer == peer) {
            view.text.iter().for_each(|&character| shown[character] = Some(view.at));
            read[view.doc] = Some(view.at);
        }
        if read.iter().any(|&at| at >= Some(during.start)) {
            for (character, is_gone) in is_gone.iter_mut().enumerate() {
                *is_gone &= shown[character].is_some() && shown[character] < read[facts.origin(character).edit.doc];
            }
        }
    }
    is_gone
}
