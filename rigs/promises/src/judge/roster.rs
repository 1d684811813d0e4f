//! There is one history of the roster, and nothing happens in it that neither an operator nor the policy asked for.

use super::Verdict;
use super::facts::Facts;
use crate::layout::{FOUNDERS, INVITED, name};
use crate::record::{Epoch, Event, Exit, Moment, PeerNo};
use std::collections::BTreeMap;

pub fn check(facts: &Facts, verdict: &mut Verdict) {
    let mut history = BTreeMap::<u64, &Epoch>::new();
    let mut asked = BTreeMap::<&str, (PeerNo, &[PeerNo], Exit)>::new();
    let (mut agreed, mut left_to_policy) = (Vec::new(), Vec::new());
    for (at, &event) in facts.events.iter().enumerate() {
        match event {
            Event::RemovalAsked { by, peers, reason, exit } => drop(asked.insert(reason, (*by, peers, *exit))),
            Event::RemovalAgreed { reason } => agreed.push((at, reason.as_str())),
            Event::LeftToPolicy { peers } => left_to_policy.extend(peers),
            Event::History { peer, epochs } => {
                for epoch in epochs {
                    let is_new = !history.contains_key(&epoch.epoch);
                    if is_new && epoch.is_by_policy() && !names_only(epoch, &left_to_policy) {
                        verdict.breach("removal-explicit", format!("@{at}: no policy asked for {epoch:?}"));
                    }
                    let known = *history.entry(epoch.epoch).or_insert(epoch);
                    if known != epoch {
                        verdict.breach("one-history", format!("@{at}: {} has {epoch:?}, not {known:?}", name(*peer)));
                    }
                }
            }
            Event::WereApart { peers, since } => check_alone(facts, peers, *since..at, verdict),
            Event::WasLoneCopy { peer, since } => check_undecided(facts, *peer, *since..at, verdict),
            _ => {}
        }
    }
    verdict.tally("epochs", history.len());

    let mut revoked = Vec::new();
    for epoch in history.values().filter(|epoch| !epoch.is_by_policy()) {
        if let Some(recorded) = Exit::of(epoch) {
            let request = epoch.reason.as_deref().and_then(|reason| asked.get(reason));
            let is_as_asked = request.is_some_and(|&(by, peers, exit)| {
                let is_operator = FOUNDERS.contains(&by) && !revoked.iter().any(|it: &&String| *it == name(by));
                let is_signed = epoch.by.as_deref() == Some(name(by));
                is_operator && is_signed && names_only(epoch, peers) && exit == recorded
            });
            if !is_as_asked {
                verdict.breach("removal-explicit", format!("no operator asked for {epoch:?}"));
            }
            revoked.extend(epoch.names.iter().filter(|_| recorded != Exit::Remove));
        } else if !names_only(epoch, &Vec::from_iter(INVITED))
            || epoch.names.iter().any(|named| revoked.contains(&named))
        {
            verdict.breach("strangers-out", format!("the history has {epoch:?}"));
        }
    }

    for (at, reason) in agreed {
        let (_, peers, _) = asked[reason];
        // It may have been agreed on an earlier request, which had gone unanswered.
        let is_recorded = |peer: &PeerNo| {
            let mut removals = history.values().filter(|epoch| Exit::of(epoch).is_some());
            removals.any(|epoch| epoch.names.iter().any(|named| named == name(*peer)))
        };
        if facts.settled.is_some() && !peers.iter().all(is_recorded) {
            verdict
                .breach("one-history", format!("@{at}: the removal {reason:?} was agreed, and is not in the history"));
        }
    }
}

fn names_only(epoch: &Epoch, peers: &[PeerNo]) -> bool {
    epoch.names.iter().all(|named| peers.iter().any(|&it| name(it) == named))
}

/// A peer that starts with nobody to talk to must not say that it has caught up.
fn check_alone(facts: &Facts, peers: &[PeerNo], during: std::ops::Range<Moment>, verdict: &mut Verdict) {
    let &[alone] = peers else { return };
    let mut started = None;
    for at in during {
        match facts.events[at] {
            Event::Started { peer } if *peer == alone => started = started.or(Some(at)),
            Event::Read { peer, asked, got, .. } if *peer == alone && started.is_some_and(|start| *asked > start) => {
                verdict.tally("reads after a start alone", 1);
                if got.confirmed {
                    verdict.breach("catches-up-first", format!("@{at}: {} is confirmed, all alone", name(alone)));
                }
            }
            _ => {}
        }
    }
}

/// A lone voter on a copied disk records neither an epoch nor a checkpoint.
fn check_undecided(facts: &Facts, voter: PeerNo, during: std::ops::Range<Moment>, verdict: &mut Verdict) {
    let mut first = None;
    for at in during {
        let Event::Status { peer, got } = facts.events[at] else { continue };
        let ledger = (got.epoch, got.checkpoint, got.stable);
        if *peer == voter && ledger > *first.get_or_insert(ledger) {
            verdict.breach("copy-decides-nothing", format!("@{at}: {} went from {first:?} to {ledger:?}", name(voter)));
        }
    }
    verdict.tally("lone voters on a copy", first.is_some().into());
}
