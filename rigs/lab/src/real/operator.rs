//! What a scenario's operators ask of the fleet. Each request is repeated until it is agreed.

use super::cast::Cast;
use super::diary::HostEntry;
use super::post::Letter;
use super::stage::Stage;
use crate::timeline::Action;
use driftline_protocol::time::Time;
use futures_util::future::join_all;
use serde_json::{Value, json};
use std::time::Duration;

const RETRY: Duration = Duration::from_millis(100);

async fn insist(stage: &Stage<'_>, via: usize, path: &str, body: Value) -> Value {
    loop {
        if let Ok(reply) = async { stage.client(via)?.post(path, &body).await }.await {
            return reply;
        }
        tokio::time::sleep(RETRY).await;
    }
}

/// Plays the operators at this host's peers. `past` has what earlier runners got done.
pub async fn operate(cast: &Cast<'_>, past: &[HostEntry]) {
    let Stage { timeline, hosts, .. } = cast.stage;
    let play = async |place: usize| {
        let (Action::Remove { peers, via } | Action::Join { peers, via }) = &timeline.cues[place].action else {
            return;
        };
        if !hosts.runs(&timeline.layout, *via) {
            return;
        }
        let is_done = |peer| {
            past.iter().any(|it| matches!(*it, HostEntry::Agreed { cue, about } if (cue, about) == (place, peer)))
        };
        let peers = peers.iter().copied().filter(|&peer| !is_done(peer));
        cast.clock.sleep_until(timeline.cues[place].at).await;
        match timeline.cues[place].action {
            Action::Join { .. } => _ = join_all(peers.map(|peer| invite(cast, place, *via, peer))).await,
            _ => remove(cast, place, *via, peers).await,
        }
    };
    let is_request =
        |&place: &usize| matches!(timeline.cues[place].action, Action::Remove { .. } | Action::Join { .. });
    let all = join_all((0..timeline.cues.len()).filter(is_request).map(play));
    let _ = tokio::time::timeout_at(cast.clock.instant(timeline.ends).into(), all).await;
}

async fn invite(cast: &Cast<'_>, cue: usize, via: usize, peer: usize) {
    // A scenario may go on to ask the newcomer for a removal.
    let reply = insist(cast.stage, via, "/v1/fleet/invite", json!({"operator": true})).await;
    cast.send(Letter::Ticket { peer, ticket: reply["ticket"].as_str().unwrap_or_default().to_owned() });
    cast.diary.note(&HostEntry::Agreed { cue, about: peer });
}

/// A removed peer asks to return by itself, so `return` only ends the asking.
async fn remove(cast: &Cast<'_>, cue: usize, via: usize, peers: impl Iterator<Item = usize>) {
    let Cast { stage, clock, diary, .. } = cast;
    let returns = |peer: usize| {
        let back = |action: &Action| matches!(action, Action::Return { peers } if peers.contains(&peer));
        stage.timeline.cues[cue..].iter().find(|cue| back(&cue.action)).map_or(Time::NEVER, |cue| cue.at)
    };
    let mut wanted = Vec::from_iter(peers.map(|peer| (returns(peer).min(stage.timeline.ends), peer)));
    wanted.retain(|&(until, _)| cast.resumed.is_none_or(|resumed| resumed < until));
    while let Some(&(until, _)) = wanted.iter().min() {
        let names: Vec<&str> = wanted.iter().map(|&(_, peer)| stage.name(peer)).collect();
        let request = insist(stage, via, "/v1/fleet/remove", json!({"names": names, "reason": "the scenario says so"}));
        if tokio::time::timeout_at(clock.instant(until).into(), request).await.is_ok() {
            wanted.drain(..).for_each(|(_, about)| diary.note(&HostEntry::Agreed { cue, about }));
        }
        wanted.retain(|&(returns, _)| returns != until);
    }
}
