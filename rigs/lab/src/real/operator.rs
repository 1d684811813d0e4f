//! What a scenario's operators ask of the fleet. Each request is repeated until it is agreed.

use super::host_runner::HostRunner;
use super::record_file::HostEntry;
use super::setup::HostSetup;
use super::side_channel::Message;
use crate::timeline::Action;
use driftline_protocol::time::Time;
use futures_util::future::join_all;
use serde_json::{Value, json};
use std::time::Duration;

const RETRY: Duration = Duration::from_millis(100);

async fn insist(setup: &HostSetup<'_>, via: usize, path: &str, body: Value) -> Value {
    loop {
        if let Ok(reply) = async { setup.client(via)?.post(path, &body).await }.await {
            return reply;
        }
        tokio::time::sleep(RETRY).await;
    }
}

/// Plays the operators at this host's peers. `past` has what earlier runners got done.
pub async fn operate(host: &HostRunner<'_>, past: &[HostEntry]) {
    let HostSetup { timeline, hosts, .. } = host.setup;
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
        host.clock.sleep_until(timeline.cues[place].at).await;
        match timeline.cues[place].action {
            Action::Join { .. } => _ = join_all(peers.map(|peer| invite(host, place, *via, peer))).await,
            _ => remove(host, place, *via, peers).await,
        }
    };
    let is_request =
        |&place: &usize| matches!(timeline.cues[place].action, Action::Remove { .. } | Action::Join { .. });
    let all = join_all((0..timeline.cues.len()).filter(is_request).map(play));
    let _ = tokio::time::timeout_at(host.clock.instant(timeline.ends).into(), all).await;
}

async fn invite(host: &HostRunner<'_>, cue: usize, via: usize, peer: usize) {
    // A scenario may go on to ask the newcomer for a removal.
    let reply = insist(host.setup, via, "/v1/fleet/invite", json!({"operator": true})).await;
    host.send(Message::Ticket { peer, ticket: reply["ticket"].as_str().unwrap_or_default().to_owned() });
    host.record_file.note(&HostEntry::Agreed { cue, about: peer });
}

/// A removed peer asks to return by itself, so `return` only ends the asking.
async fn remove(host: &HostRunner<'_>, cue: usize, via: usize, peers: impl Iterator<Item = usize>) {
    let HostRunner { setup, clock, record_file, .. } = host;
    let returns = |peer: usize| {
        let back = |action: &Action| matches!(action, Action::Return { peers } if peers.contains(&peer));
        setup.timeline.cues[cue..].iter().find(|cue| back(&cue.action)).map_or(Time::NEVER, |cue| cue.at)
    };
    let mut wanted = Vec::from_iter(peers.map(|peer| (returns(peer).min(setup.timeline.ends), peer)));
    wanted.retain(|&(until, _)| host.resumed.is_none_or(|resumed| resumed < until));
    while let Some(&(until, _)) = wanted.iter().min() {
        let names: Vec<&str> = wanted.iter().map(|&(_, peer)| setup.name(peer)).collect();
        let request = insist(setup, via, "/v1/fleet/remove", json!({"names": names, "reason": "the scenario says so"}));
        if tokio::time::timeout_at(clock.instant(until).into(), request).await.is_ok() {
            wanted.drain(..).for_each(|(_, about)| record_file.note(&HostEntry::Agreed { cue, about }));
        }
        wanted.retain(|&(returns, _)| returns != until);
    }
}
