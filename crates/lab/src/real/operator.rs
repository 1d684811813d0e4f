//! What a scenario's operators ask of the fleet. Each request is repeated until it is agreed.

use super::clock::Clock;
use super::stage::Stage;
use crate::timeline::Action;
use driftline_protocol::time::Time;
use futures_util::future::join_all;
use serde_json::{Value, json};
use std::time::Duration;

const RETRY: Duration = Duration::from_millis(100);

pub struct Removal {
    pub via: usize,
    pub peer: usize,
    pub is_agreed: bool,
}

async fn insist(stage: &Stage<'_>, via: usize, path: &str, body: Value) -> Value {
    loop {
        if let Ok(reply) = async { stage.client(via)?.post(path, &body).await }.await {
            return reply;
        }
        tokio::time::sleep(RETRY).await;
    }
}

pub async fn invite(stage: &Stage<'_>, via: usize) -> String {
    // A scenario may go on to ask the newcomer for a removal.
    let reply = insist(stage, via, "/v1/fleet/invite", json!({"operator": true})).await;
    reply["ticket"].as_str().unwrap_or_default().to_owned()
}

/// Plays every `remove` of the scenario. A removed peer asks to return by itself, so `return` only ends the asking.
pub async fn remove_all(stage: &Stage<'_>, clock: Clock) -> Vec<Removal> {
    let cues = &stage.timeline.cues;
    let removals = cues.iter().enumerate().filter_map(|(place, cue)| {
        let Action::Remove { peers, via } = &cue.action else { return None };
        let returns = |peer: &usize| {
            let back = |action: &Action| matches!(action, Action::Return { peers } if peers.contains(peer));
            cues[place..].iter().find(|cue| back(&cue.action)).map_or(stage.timeline.ends, |cue| cue.at)
        };
        Some(remove(stage, clock, cue.at, *via, peers.iter().map(|peer| (returns(peer), *peer)).collect()))
    });
    join_all(removals).await.into_iter().flatten().collect()
}

/// `wanted` has each peer with the time until which its removal is asked for.
async fn remove(stage: &Stage<'_>, clock: Clock, at: Time, via: usize, mut wanted: Vec<(Time, usize)>) -> Vec<Removal> {
    clock.sleep_until(at).await;
    let mut removals = Vec::new();
    while let Some(&(until, _)) = wanted.iter().min() {
        let names: Vec<&str> = wanted.iter().map(|&(_, peer)| stage.name(peer)).collect();
        let request = insist(stage, via, "/v1/fleet/remove", json!({"names": names, "reason": "the scenario says so"}));
        let is_agreed = tokio::time::timeout_at(clock.instant(until).into(), request).await.is_ok();
        let done = wanted.extract_if(.., |(returns, _)| is_agreed || *returns == until);
        removals.extend(done.map(|(_, peer)| Removal { via, peer, is_agreed }));
    }
    removals
}
