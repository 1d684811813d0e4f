//! A root's watch: it measures the fleet's load, and has a [`Surveyor`] say what to announce.
//!
//! The load is the bytes that it takes to keep one child up to date.
//! What the root sends a typical child is just that, unless its uplink is full. What it receives does not depend on its
//! uplink, but lacks its own site's edits. So each is a lower bound, and the greater counts.

use super::event::LinkId;
use super::links::Links;
use super::neighbours::Neighbours;
use super::overlay::{Sample, Surveyor};
use crate::identity::PeerSet;
use crate::time::Time;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Watch {
    /// Only while this peer is the root of a tree of several sites.
    kept: Option<(LoadMeter, Surveyor)>,
    /// The members that are behind, by the ledger.
    pub laggards: PeerSet,
}

impl Watch {
    /// Call it in every poll. It needs no timer, since a root that hears nothing has nobody to tell.
    pub fn keep(&mut self, now: Time, neighbours: &mut Neighbours) {
        if neighbours.branch.has_ancestors() || !neighbours.branch.spans_sites() || neighbours.topology.me().is_none() {
            // The link to a parent outlasts any outage, and what the parent has said once it does not say again.
            if let Some(advice) = self.kept.take().and(neighbours.advice()).cloned() {
                neighbours.follow_survey(&advice.survey);
            }
            return;
        }
        let begin = || (LoadMeter::default(), Surveyor::new(now, neighbours.topology.survey()));
        let (meter, surveyor) = self.kept.get_or_insert_with(begin);
        if surveyor.is_due(now) {
            let has_laggards = self.laggards.iter().any(|peer| neighbours.branch.contact().contains(peer));
            let sample = meter.take_sample(now, &neighbours.links, has_laggards);
            let survey = surveyor.sample(now, sample, &neighbours.topology, &neighbours.branch);
            if survey.away != neighbours.topology.survey().away {
                neighbours.counts.bump("relays chosen again");
            }
            if survey.is_strained && !neighbours.topology.survey().is_strained {
                neighbours.counts.bump("chains allowed");
            }
            neighbours.follow_survey(&survey);
        }
    }

    /// One of replication's messages has come from a member at another site.
    pub fn count_received(&mut self, bytes: usize) {
        self.kept.iter_mut().for_each(|(meter, _)| meter.received_bytes += bytes as u64);
    }

    /// For messages that say nothing of the load, and have just been queued on a link to another site, or have come on it.
    pub fn leave_out(&mut self, link: LinkId, sent_bytes: usize, received_bytes: usize) {
        if let Some((meter, _)) = &mut self.kept {
            *meter.left_out.entry(link).or_default() += sent_bytes as u64;
            meter.received_bytes = meter.received_bytes.saturating_sub(received_bytes as u64);
        }
    }

    pub fn check_invariants(&self, neighbours: &Neighbours) {
        let advice = neighbours.advice().filter(|_| self.kept.is_none());
        assert!(advice.is_none_or(|it| it.survey == *neighbours.topology.survey()), "only a root has its own survey");
    }
}

#[derive(Default)]
struct LoadMeter {
    sampled_at: Time,
    received_bytes: u64,
    sent_bytes: BTreeMap<LinkId, u64>,
    /// What is still to be taken off each link's bytes. One message may take many samples to cross.
    left_out: BTreeMap<LinkId, u64>,
}

impl LoadMeter {
    /// Since the last call. Headers and parities are included.
    fn take_sample(&mut self, now: Time, links: &Links, has_laggards: bool) -> Sample {
        let children = links.iter().filter(|link| link.is_remote_branch());
        let before = std::mem::replace(
            &mut self.sent_bytes,
            children.map(|link| (link.id, link.session.sent_bytes() - link.session.background_bytes)).collect(),
        );
        self.left_out.retain(|id, _| self.sent_bytes.contains_key(id));
        let mut sent = Vec::from_iter(self.sent_bytes.iter().filter_map(|(id, sent)| {
            let (all, left_out) = (sent - before.get(id)?, self.left_out.entry(*id).or_default());
            let load = all.saturating_sub(*left_out);
            *left_out -= all - load;
            Some(load)
        }));
        sent.sort_unstable();
        let typical = sent.get(sent.len().saturating_sub(1) / 2).copied().unwrap_or(0);
        // A full uplink shows only that the load is greater.
        let waiting = links.iter().filter(|link| link.is_remote_branch() && link.session.has_text_backlog()).count();
        let typical = if 2 * waiting > sent.len() { typical * 3 / 2 } else { typical };
        // That may be only how the links stand just now. It is sure if each child has had its full share since the last call.
        let took = now - std::mem::replace(&mut self.sampled_at, now);
        let share =
            links.uplink_bytes_per_second().saturating_mul(took.as_millis() as u64) / 1000 / sent.len().max(1) as u64;
        let least = sent.first().map_or(0, |&least| if least > share / 8 * 7 { 2 * least } else { least });
        // Small packets and their parities add half, and the headers of full ones an eighth.
        let received = std::mem::take(&mut self.received_bytes);
        Sample { bytes: typical.max(received * 3 / 2), least_bytes: least.max(received * 9 / 8), has_laggards }
    }
}
