//! A revoked key is shut out, also through peers that have not heard. Whoever drops its text keeps that as a report.

use super::Verdict;
use super::facts::{CharNo, Facts};
use crate::layout::{INVITED, name};
use crate::record::{Event, Exit, Moment, PeerNo};
use rustc_hash::{FxHashMap, FxHashSet};

pub fn check(facts: &Facts, verdict: &mut Verdict) {
    let last: FxHashSet<CharNo> = facts.last_views().flat_map(|view| view.text.iter().copied()).collect();
    let mut asked = FxHashMap::default();
    for (at, &event) in facts.events.iter().enumerate() {
        match event {
            Event::RemovalAsked { by, peers, reason, exit: Exit::Revoke } => _ = asked.insert(reason, (*by, peers[0])),
            Event::RemovalAgreed { reason } => {
                let Some(&(operator, revoked)) = asked.get(reason) else { continue };
                check_reads_nothing(facts, revoked, operator, at, verdict);
                check_writes_nothing(facts, revoked, at, &last, verdict);
            }
            _ => {}
        }
    }
    if facts.settled.is_some() {
        check_refused(facts, &last, verdict);
        INVITED.filter(|peer| !facts.revoked.contains(peer)).for_each(|peer| check_kept(facts, peer, verdict));
    }
}

/// The ledger goes before edits, so whoever has the operator's later edits has heard of the revocation.
fn check_reads_nothing(facts: &Facts, revoked: PeerNo, operator: PeerNo, agreed: Moment, verdict: &mut Verdict) {
    if facts.lost_a_disk_after(operator, agreed) {
        return;
    }
    for view in facts.views.iter().filter(|view| view.peer == revoked && view.at > agreed) {
        verdict.tally("texts on a revoked peer", 1);
        let mut origins = view.text.iter().map(|&character| facts.origin(character));
        if let Some(secret) = origins.find(|fate| fate.edit.peer == operator && fate.sent > agreed) {
            verdict.breach("strangers-out", format!("{} has {secret}, after its revocation", view.place()));
        }
    }
}

fn check_writes_nothing(
    facts: &Facts,
    revoked: PeerNo,
    agreed: Moment,
    last: &FxHashSet<CharNo>,
    verdict: &mut Verdict,
) {
    for fate in facts.edits.iter().filter(|fate| fate.edit.peer == revoked && fate.sent > agreed) {
        verdict.tally("edits saved after their author's revocation", fate.saved.is_some().into());
        if fate.inserted.iter().any(|new| last.contains(new)) {
            verdict.breach("strangers-out", format!("{fate} is in the last text, though revoked @{agreed}"));
        }
    }
}

/// What a revoked peer saved is either in the members' text, or was refused and has left no trace there.
fn check_refused(facts: &Facts, last: &FxHashSet<CharNo>, verdict: &mut Verdict) {
    let is_honest_text = |&old: &CharNo| {
        let origin = facts.origin(old);
        let is_sure = origin.saved.is_some() && !facts.lost_its_disk(origin) && !facts.may_be_void(origin);
        is_sure && facts.characters[old].deleters.iter().all(|&edit| facts.edits[edit].was("refused"))
    };
    for fate in facts.edits.iter().filter(|fate| facts.revoked.contains(&fate.edit.peer)) {
        let is_in = fate.inserted.iter().all(|new| last.contains(new) || facts.may_be_gone(*new, Moment::MAX))
            && !fate.deleted.iter().any(|old| last.contains(old));
        if !is_in && !facts.may_be_void(fate) && !fate.changed_nothing() {
            verdict.breach("reported", format!("{fate} is neither in the last text nor refused"));
        }
        if fate.was("refused") && fate.inserted.iter().any(|new| last.contains(new)) {
            verdict.breach("reports-true", format!("{fate} is in the last text"));
        }
        if fate.was("refused") && fate.deleted.iter().any(|old| !last.contains(old) && is_honest_text(old)) {
            verdict.breach("reports-true", format!("{fate} has deleted from the last text"));
        }
    }
}

/// All refused text that this peer has shown is in its reports.
fn check_kept(facts: &Facts, holder: PeerNo, verdict: &mut Verdict) {
    let reports = facts.events.iter().rev().find_map(|event| match event {
        Event::Reports { peer, reports } if *peer == holder => Some(reports),
        _ => None,
    });
    let kept: FxHashSet<CharNo> = reports.into_iter().flatten().flat_map(|it| facts.numbers(&it.text)).collect();
    let views = facts.views.iter().filter(|view| view.peer == holder && !facts.lost_a_disk_after(holder, view.at));
    let refused = views.flat_map(|view| &view.text).filter(|&&character| facts.origin(character).was("refused"));
    let refused: FxHashSet<CharNo> = refused.copied().collect();
    verdict.tally("characters of a revoked peer that others dropped", refused.len());
    if let Some(&character) = refused.difference(&kept).min() {
        verdict.breach("reported", format!("{} dropped {}, with no report", name(holder), facts.describe(character)));
    }
}
