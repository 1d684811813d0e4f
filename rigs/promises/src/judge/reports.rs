//! Reports are complete and true.

use super::Verdict;
use super::facts::{CharNo, Facts, Fate};
use super::order::was_reordered;
use crate::layout::{DOCS, name};
use crate::record::{Event, Exit, Moment, PeerNo, Report};
use rustc_hash::{FxHashMap, FxHashSet};

pub fn check(facts: &Facts, verdict: &mut Verdict) {
    let mut last = FxHashMap::<PeerNo, (Moment, &[Report])>::default();
    // The same reports are read again and again, and a reason to move does not lapse.
    let mut movable = FxHashSet::default();
    for (at, &event) in facts.events.iter().enumerate() {
        let Event::Reports { peer, reports } = event else { continue };
        last.insert(*peer, (at, reports));
        let (mut seen, mut dropped) = (FxHashSet::default(), FxHashSet::default());
        for report in reports {
            let flaw = match fate_of(facts, report) {
                _ if report.author.is_some() && !report.text.chars().all(|it| dropped.insert(it)) => {
                    Some("comes twice")
                }
                _ if report.author.is_some() => find_flaw_of_dropped(facts, report),
                Some(fate) if fate.edit.peer != *peer || fate.is_rejected => Some("is of no edit that it saved"),
                Some(fate) if !seen.insert(&fate.edit.id) => Some("comes twice"),
                Some(fate) => find_flaw(facts, fate, report, at, &mut movable),
                None if facts.lost_a_disk_after(*peer, 0) => None,
                None => Some("is of no known edit"),
            };
            if let Some(flaw) = flaw {
                verdict.breach("reports-true", format!("@{at}: {}'s report {flaw}: {report:?}", name(*peer)));
            }
        }
    }
    if facts.settled.is_none() {
        return;
    }
    for (&peer, &(at, reports)) in &last {
        for report in reports {
            let outcomes = ["exact", "moved", "already-gone", "unchecked", "refused"];
            verdict.tally(outcomes.into_iter().find(|known| *known == report.outcome).unwrap_or("unknown outcome"), 1);
            if report.provisional {
                verdict.breach("reports-true", format!("@{at}: {}'s report stays provisional: {report:?}", name(peer)));
            }
            if !facts.revoked.contains(&peer) && !points_at_its_text(facts, peer, report) {
                verdict.breach("reports-true", format!("@{at}: {}'s report points elsewhere: {report:?}", name(peer)));
            }
        }
    }
    let kept: FxHashSet<_> = last.values().flat_map(|(_, reports)| *reports).filter_map(|it| it.id.as_ref()).collect();
    for (until, &event) in facts.events.iter().enumerate() {
        let Event::AreOwedReports { peers, since } = event else { continue };
        let told = FxHashMap::from_iter(peers.iter().map(|&peer| (peer, told_all(facts, peer, until))));
        for fate in facts.edits.iter().filter(|fate| peers.contains(&fate.edit.peer) && fate.sent >= *since) {
            let is_owed = fate.saved.is_some_and(|saved| saved < until) && !fate.changed_nothing() && !fate.was_hit;
            // A lost disk takes its reports along, but they were due before that if the peer was back by then.
            let is_reported = match facts.next_loss(fate.edit.peer, fate.sent) {
                None => kept.contains(&fate.edit.id),
                Some(loss) if told[&fate.edit.peer].is_some_and(|told| told < loss) => fate.first_reported.is_some(),
                Some(_) => continue,
            };
            if is_owed {
                verdict.tally("reports owed", 1);
                if !is_reported {
                    verdict.breach("reported", format!("{fate} has no report, and was apart @{since}..{until}"));
                }
            }
        }
    }
}

/// By when a peer that was apart until then was back, cleanup had gone on with it, and its reports had been read.
fn told_all(facts: &Facts, who: PeerNo, until: Moment) -> Option<Moment> {
    let (mut newest, mut due, mut listed) = (0, None, 0);
    facts.events.iter().enumerate().position(|(at, event)| {
        match event {
            Event::Status { got, .. } if at < until => newest = got.checkpoint.max(newest),
            Event::Status { peer, got } if *peer == who => {
                let is_back = got.state == "member" && got.confirmed && got.stranded == 0 && got.stable > newest;
                due = is_back.then_some(got.reports);
            }
            Event::Reports { peer, reports } if *peer == who => listed = reports.len(),
            _ => {}
        }
        due.is_some_and(|due| listed >= due)
    })
}

fn fate_of<'f>(facts: &'f Facts, report: &Report) -> Option<&'f Fate<'f>> {
    Some(&facts.edits[*facts.edit_by_id.get(report.id.as_deref()?)?])
}

fn find_flaw(
    facts: &Facts,
    fate: &Fate,
    report: &Report,
    at: Moment,
    movable: &mut FxHashSet<(Moment, String)>,
) -> Option<&'static str> {
    let edit = fate.edit;
    let sorted = |mut numbers: Vec<_>| {
        numbers.sort_unstable();
        numbers
    };
    if report.doc != DOCS[edit.doc].0 {
        return Some("names another document");
    }
    if !fate.inserted.is_empty() && sorted(facts.numbers(&report.text)) != fate.inserted {
        return Some("has another text");
    }
    let was_final = fate.exact_since.is_some_and(|since| since < at && !facts.lost_a_disk_after(edit.peer, since));
    let by = report.moved.as_ref().and_then(|moved| moved.by.as_deref()).unwrap_or_default();
    match report.outcome.as_str() {
        "moved" | "already-gone" | "unchecked" if was_final => Some("takes back an `exact` that was not provisional"),
        "exact" => (was_final && report.provisional).then_some("is provisional, and was final"),
        "unchecked" => (!may_lack_evidence(facts, fate, at)).then_some("says unchecked, and the markers were there"),
        "moved" if movable.contains(&(fate.sent, by.into())) || has_moved_by(facts, fate, by, at) => {
            movable.insert((fate.sent, by.into()));
            None
        }
        "moved" => Some("says moved, for a reason that is not so"),
        "already-gone" => {
            (!fate.deleted.iter().any(|&it| was_gone(facts, it))).then_some("says gone, and nobody else deleted that")
        }
        "refused" => (!facts.revoked.contains(&edit.peer)).then_some("refuses a peer that was not revoked"),
        _ => Some("has an unknown outcome"),
    }
}

fn was_gone(facts: &Facts, character: CharNo) -> bool {
    facts.characters[character].deleters.len() > 1 || facts.may_be_void(facts.origin(character))
}

/// Whether the reason that a report gives can be true.
fn has_moved_by(facts: &Facts, fate: &Fate, by: &str, at: Moment) -> bool {
    // Its neighbour may be something that a later patch of the same edit deleted.
    let lost_a_hidden_one = fate.edit.patches.len() > 1 && fate.deleted.iter().any(|&it| was_gone(facts, it));
    let has_gone = |&it: &CharNo| facts.may_be_gone(it, at);
    match by {
        "neighbour-gone" | "footing-gone" | "changed-sides" if fate.made.is_none() => true,
        "neighbour-gone" => lost_a_hidden_one || lead_ins(facts, fate).any(|left| left.last().is_some_and(has_gone)),
        "footing-gone" => {
            lead_ins(facts, fate).any(|left| footings(facts, fate, left).iter().rev().skip(1).any(has_gone))
                || fate.edit.patches.len() > 1 && lead_ins(facts, fate).any(|left| left.last().is_some_and(has_gone))
        }
        "changed-sides" => was_reordered(facts, fate),
        "" => ["neighbour-gone", "footing-gone", "changed-sides"].iter().any(|by| has_moved_by(facts, fate, by, at)),
        _ => false,
    }
}

/// For each of its inserts, all that stood on its left once it was saved. Its author may not have seen all of that.
fn lead_ins<'f>(facts: &'f Facts, fate: &'f Fate) -> impl Iterator<Item = &'f [CharNo]> {
    let text = fate.made.map_or(&[][..], |view| &facts.views[view].text);
    let starts = (1..text.len()).filter(|&at| {
        fate.inserted.contains(&text[at]) && text[at - 1] + 1 != text[at]
            || fate.edit.inserts.iter().any(|insert| insert.text.starts_with(facts.characters[text[at]].glyph))
    });
    starts.map(|at| &text[..at])
}

/// The end of `left` that has the footing: back to the first character that its author's disk had three checkpoints earlier.
fn footings<'t>(facts: &Facts, fate: &Fate, left: &'t [CharNo]) -> &'t [CharNo] {
    let mut rises = Vec::new();
    for (at, event) in facts.events[..fate.sent].iter().enumerate() {
        match event {
            Event::Status { peer, got } if *peer == fate.edit.peer && got.state == "member" && got.stranded == 0 => {
                rises.push((got.checkpoint, at));
            }
            Event::DiskLost { peer, back_to } if *peer == fate.edit.peer => rises.retain(|(_, at)| at < back_to),
            _ => {}
        }
    }
    rises.dedup_by_key(|&mut (checkpoint, _)| checkpoint);
    let then = rises.iter().nth_back(3).map_or(0, |&(_, at)| at);
    let mut earlier = facts.views[..facts.views.partition_point(|view| view.at < then)].iter();
    let settled = earlier.rfind(|view| view.peer == fate.edit.peer && view.doc == fate.edit.doc);
    let is_settled =
        |it: &CharNo| settled.is_some_and(|view| view.text.contains(it)) && facts.origin(*it).outcomes.is_empty();
    &left[left.iter().rposition(is_settled).unwrap_or(0)..]
}

/// Its author cannot catch up, or has lost the disk with its receipt. Or the edit rests on what its author deleted, and cleanup has passed that.
fn may_lack_evidence(facts: &Facts, fate: &Fate, at: Moment) -> bool {
    let author = fate.edit.peer;
    let (mut is_out, mut newest, mut has_passed) = (false, 0, false);
    for (when, event) in facts.events[..at].iter().enumerate() {
        match event {
            Event::RemovalAsked { peers, exit: Exit::Retire | Exit::Revoke, .. } => is_out |= peers.contains(&author),
            Event::Status { got, .. } if when < fate.sent => newest = got.checkpoint.max(newest),
            Event::Status { got, .. } => has_passed |= got.stable > newest,
            _ => {}
        }
    }
    let is_own = |&character: &usize| {
        facts.characters[character].deleters.iter().any(|&edit| facts.edits[edit].edit.peer == author)
    };
    let hangs_on_it = |_| lead_ins(facts, fate).any(|left| footings(facts, fate, left).iter().any(is_own));
    let names_it = !fate.deleted.is_empty() || fate.made.is_none_or(hangs_on_it);
    is_out || facts.lost_its_disk(fate) || has_passed && names_it
}

/// A report of another's edit keeps the text that was dropped because its author is revoked.
fn find_flaw_of_dropped(facts: &Facts, report: &Report) -> Option<&'static str> {
    let author = facts.revoked.iter().find(|&&peer| report.author.as_deref() == Some(name(peer)));
    let text = facts.numbers(&report.text);
    let is_theirs = |&character: &usize| {
        let edit = facts.origin(character).edit;
        Some(&edit.peer) == author && DOCS[edit.doc].0 == report.doc
    };
    if author.is_none() || report.outcome != "refused" {
        Some("is of another's edit, and not of a revoked peer's that was refused")
    } else {
        (text.len() != report.text.chars().count() || !text.iter().all(is_theirs)).then_some("has another text")
    }
}

/// Its stretches are exactly what is left of its text.
fn points_at_its_text(facts: &Facts, peer: PeerNo, report: &Report) -> bool {
    let Some(fate) = fate_of(facts, report) else { return true };
    let Some(view) = facts.last_views().find(|view| view.peer == peer && view.doc == fate.edit.doc) else {
        return true;
    };
    let places: Vec<_> = (0..view.text.len()).filter(|&place| fate.inserted.contains(&view.text[place])).collect();
    let mut told: Vec<_> = report.stretches.iter().flat_map(|&(start, end)| start..end).collect();
    told.sort_unstable();
    told == places && (places.is_empty() || report.position.is_some_and(|position| places.contains(&position)))
}
