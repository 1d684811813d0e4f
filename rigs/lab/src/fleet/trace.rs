//! A fleet's story, for whoever is debugging it. Telling it changes nothing.

use super::{Fleet, Machine};
use crate::host::FleetSetup;
use driftline_protocol::api::{Observation, Output, Reply};
use driftline_protocol::network::LinkStatus;
use driftline_protocol::{Folders, Inspector};
use driftline_text::{Edit, Id, Version};
use std::collections::BTreeMap;
use std::fmt;

#[derive(Default)]
pub(super) struct Traced {
    summary: String,
    counts: BTreeMap<&'static str, u64>,
}

/// The author's number in the roster, the end of the stream's id, and the counter.
fn id(id: Id) -> String {
    format!("{}.{:04x}:{}", id.stream.author(), id.stream.0 as u16, id.counter)
}

pub(super) fn ids(version: &Version) -> String {
    version.spans().map(|span| format!("{}..{}", id(span.start), span.end().counter)).collect::<Vec<_>>().join(" ")
}

fn edits(edits: &[Edit]) -> String {
    let edit = |edit: &Edit| match edit {
        Edit::Insert { anchor, clock, text, .. } => {
            format!(
                "{} inserts {text:?} after {} with key {clock}",
                id(edit.id()),
                anchor.map_or("the start".into(), id)
            )
        }
        Edit::Delete { targets, .. } => {
            format!("{} deletes [{}]", id(edit.id()), ids(&targets.iter().copied().collect()))
        }
    };
    edits.iter().map(edit).collect::<Vec<_>>().join(", ")
}

fn tell(output: &Output) -> Option<String> {
    Some(match output {
        Output::Observation(Observation::Issued { doc, change, stranded, .. }) => {
            let how = if *stranded { "issues, stranded," } else { "issues" };
            format!("{how} in {doc} on basis {}: {}", change.basis.0, edits(&change.edits))
        }
        Output::Observation(Observation::Reissued { doc, change, claim }) => {
            format!(
                "issues again in {doc} under claim {} on basis {}: {}",
                claim.0,
                change.basis.0,
                edits(&change.edits)
            )
        }
        Output::Observation(Observation::Withdrawn { doc, ids: dead }) => {
            format!("withdraws from {doc}: {}", ids(dead))
        }
        Output::Observation(Observation::Acknowledged { checkpoint, cut }) => {
            format!("acknowledges {}: {}", checkpoint.0, ids(cut))
        }
        Output::Observation(Observation::MayDiscard { checkpoint, epoch, .. }) => {
            format!("may discard {} in epoch {epoch}", checkpoint.0)
        }
        Output::Observation(Observation::Discarded { doc, checkpoint }) => {
            format!("discards {} in {doc}", checkpoint.0)
        }
        Output::Observation(Observation::Renumbered(renumbering)) => {
            format!("reads that {} are now {}", ids(renumbering.ids()), ids(renumbering.inverse().ids()))
        }
        Output::Observation(Observation::WrittenOff { checkpoint, docs, .. }) => {
            let kept =
                docs.iter().map(|(doc, kept)| format!("{doc} at {} with [{}]", kept.checkpoint.0, ids(&kept.ids)));
            format!("holds the write-off {}: {}", checkpoint.0, Vec::from_iter(kept).join(", "))
        }
        Output::Observation(Observation::Looked { doc, level, .. }) => {
            format!("looks at its edits to {doc} at {}", level.0)
        }
        Output::Changed { doc, splices, .. } => format!("changes {doc}: {splices:?}"),
        Output::Reply { result: Ok(Reply::Text { text, .. }), .. } => format!("reads {text:?}"),
        Output::Reply { result: Err(why), .. } => format!("rejects: {why}"),
        Output::Decided { result, .. } => format!("hears the council decide: {result:?}"),
        _ => return None,
    })
}

fn summary(inspector: &mut Inspector) -> String {
    let health = inspector.health();
    let ledger = inspector.ledger().map_or(String::new(), |ledger| {
        let (newest, stable, epoch) = (ledger.newest().index.0, ledger.stable().index.0, ledger.epoch());
        let (voters, leader) =
            (Vec::from_iter(ledger.voters().iter().map(|voter| voter.0)), ledger.leader().map(|id| id.0));
        format!(
            "read {} newest {newest} stable {stable} epoch {epoch} voters {voters:?} leader {leader:?}",
            ledger.index().0
        )
    });
    let (state, held, stranded, behind, markers) =
        (health.state, health.held.0, health.all_stranded, health.behind, health.markers);
    let (parent, have) = (inspector.network().parent().map(|id| id.0), ids(inspector.have()));
    format!(
        "is {state:?}: {ledger} held {held} stranded {stranded} behind {behind} markers {markers} parent {parent:?} has {have}"
    )
}

impl Fleet {
    /// Adds a line to the trace, if there is one.
    pub fn say(&self, what: fmt::Arguments) {
        if self.plan.trace {
            println!("{:>10.3} {what}", self.elapsed().as_secs_f64());
        }
    }

    /// Where each peer stands, whom it could reach, and what it waits for.
    pub(super) fn trace_situation(&mut self) {
        if !self.plan.trace {
            return;
        }
        for peer in self.peers() {
            let now = self.now;
            let Some((summary, links)) = self.inspect(peer, |it| (summary(it), it.network().links(now))) else {
                continue;
            };
            let reach = Vec::from_iter(self.peers().filter(|&other| other != peer && self.can_talk(peer, other)));
            self.say(format_args!("{peer} could talk to {reach:?}, and {summary}"));
            let flags =
                self.inspect(peer, |it| (it.is_confirmed(), Folders(it).is_settled(), Folders(it).held().clone()));
            if let Some((is_confirmed, is_settled, held)) = flags.filter(|it| !(it.0 && it.1)) {
                self.say(format_args!("    confirmed: {is_confirmed}, folders settled: {is_settled}, holds {held:?}"));
            }
            for LinkStatus { key, upward, alive, rtt, queued_bytes, .. } in links {
                let (role, state) = (if upward { "parent" } else { "child" }, if alive { "alive" } else { "stalled" });
                let other = FleetSetup::peer_of(&key);
                self.say(format_args!(
                    "    its {role} {other} is {state}, {rtt:?} away, with {queued_bytes} bytes queued"
                ));
            }
            self.stated_by(peer).iter().for_each(|wait| self.say(format_args!("    {wait:?}")));
        }
    }

    pub(super) fn trace_poll(&mut self, peer: usize, outputs: &[Output]) {
        if !self.plan.trace {
            return;
        }
        let Machine { host, traced, .. } = &mut self.machines[peer];
        let mut lines: Vec<String> = outputs.iter().filter_map(tell).collect();
        let now = Traced { summary: host.inspect(summary).unwrap_or_default(), counts: host.counts() };
        let rises = now
            .counts
            .iter()
            .filter(|&(name, count)| traced.counts.get(name) != Some(count) && !name.ends_with("bytes"));
        lines.extend(rises.map(|(name, _)| format!("counts {name:?}")));
        lines.extend((now.summary != traced.summary && host.is_running()).then(|| now.summary.clone()));
        if now.counts.get("new order shown") != traced.counts.get("new order shown") {
            let passages = host.inspect(|it| it.reorderings().pop()?.passages).flatten().unwrap_or_default();
            lines.push(format!(
                "gives notice of {:?}",
                Vec::from_iter(passages.iter().map(|it| (it.was_at, &it.excerpt)))
            ));
        }
        *traced = now;
        lines.iter().for_each(|line| self.say(format_args!("    {peer} {line}")));
    }
}
