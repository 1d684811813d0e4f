//! A lost disk excuses only the edits that had no time to leave it.
//!
//! An edit has had time once its site's backlog could have been sent, and its author has then had [`GRACE`] more of
//! path to a disk that survives.

use super::history::{Entry, Origin};
use super::{Course, Evidence, Record, seconds, show};
use crate::scenario::START;
use crate::timeline::{Action, Timeline};
use driftline_protocol::time::Time;
use driftline_text::{Edit, Span, Version};
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

pub const GRACE: Duration = Duration::from_secs(10);

/// What a backlog needs: its text and this much for each edit, at this share of the link's rate at the time.
const BYTES_PER_EDIT: usize = 16;
const SHARE_OF_LINK: f64 = 0.5;
const LOCAL_KBIT: f64 = 100_000.0;

/// What `peer` wrote `during` this time is gone at the end of it.
struct Loss {
    peer: usize,
    during: Range<Time>,
}

struct Saved {
    at: Time,
    ids: Span,
    bytes: usize,
}

fn losses(timeline: &Timeline) -> Vec<Loss> {
    let backed_up = |peer, number| timeline.cues.iter().find(|cue| cue.action == Action::Backup { peer, number });
    let losses = timeline.cues.iter().filter_map(|cue| match cue.action {
        Action::EmptyDisk { peer } => Some(Loss { peer, during: START..cue.at }),
        Action::OldDisk { peer, number } => Some(Loss { peer, during: backed_up(peer, number)?.at..cue.at }),
        _ => None,
    });
    losses.collect()
}

fn saved_by(record: &Record) -> impl Iterator<Item = Saved> {
    let entries = record.histories.values().flat_map(|bytes| Entry::read_all(bytes));
    entries.filter(|entry| matches!(entry.origin, Origin::Saved { .. })).map(|entry| {
        let text = entry.edits.iter().map(|edit| if let Edit::Insert { text, .. } = edit { text.len() } else { 0 });
        Saved { at: entry.at(), ids: entry.span(), bytes: BYTES_PER_EDIT + text.sum::<usize>() }
    })
}

/// One failure for each lost disk that took an edit which should have been safe by then.
pub fn failures(evidence: &Evidence, destroyed: &Version, Course { timeline, paths, grace }: Course) -> Vec<String> {
    let losses = losses(timeline);
    let links = Vec::from_iter((0..timeline.layout.sites.len()).map(|site| Vec::from_iter(timeline.links(site))));
    let link_changes = BTreeSet::from_iter(links.iter().flatten().map(|&(since, _)| since));
    let link_at = |site: usize, at| links[site][links[site].partition_point(|&(since, _)| since <= at) - 1].1;
    let failure = |Loss { peer, during }: &Loss| {
        let (record, layout) = (&evidence.records[*peer], &timeline.layout);
        let lost = Some(record.saved.intersection(destroyed)).filter(|lost| !lost.is_empty())?;
        let site = &layout.sites[layout.peers[*peer].site];
        let kbit_to = |other: usize, at| match (layout.peers[*peer].site, layout.peers[other].site) {
            (here, there) if here == there => LOCAL_KBIT,
            (here, there) => f64::from(link_at(here, at).up_kbit.min(link_at(there, at).down_kbit)),
        };
        let outlets = paths.companions(*peer, START..during.end).flat_map(|(open, others)| {
            let is_erased = |loss: &Loss| loss.during.start < open.end && open.start < loss.during.end;
            let survives = |other: &usize| {
                evidence.looks[*other].is_some() && !losses.iter().any(|loss| loss.peer == *other && is_erased(loss))
            };
            let survivors = Vec::from_iter(others.filter(survives));
            split_at(open, &link_changes).filter_map(move |part| {
                let kbit = survivors.iter().map(|&other| kbit_to(other, part.start)).reduce(f64::max)?;
                Some((part, kbit * 125.0 * SHARE_OF_LINK))
            })
        });
        let mut edits = Vec::from_iter(site.peers.iter().flat_map(|&mate| saved_by(&evidence.records[mate])));
        edits.sort_by_key(|edit| edit.at);
        let safe = &edits[..had_time(&edits, &Vec::from_iter(outlets), grace)];
        let edit = safe.iter().find(|edit| during.contains(&edit.at) && lost.touches(edit.ids))?;
        Some(format!(
            "lost: {}, saved by {} at {}, went with its disk at {}, though it had had time to reach another",
            show(edit.ids),
            record.name,
            seconds(edit.at),
            seconds(during.end)
        ))
    };
    losses.iter().filter_map(failure).collect()
}

fn split_at(whole: Range<Time>, cuts: &BTreeSet<Time>) -> impl Iterator<Item = Range<Time>> {
    let ends = cuts.iter().copied().filter(move |&cut| whole.start < cut && cut < whole.end).chain([whole.end]);
    ends.scan(whole.start, |start, end| Some(std::mem::replace(start, end)..end))
}

/// How many of the `edits` had time to leave through the `outlets`: times with a path, and their bytes per second.
///
/// A backlog may go in any order, so none of it is due before all of it is.
fn had_time(edits: &[Saved], outlets: &[(Range<Time>, f64)], grace: Duration) -> usize {
    let with_path: Duration = outlets.iter().map(|(open, _)| open.end - open.start).sum();
    let Some(mut left) = with_path.checked_sub(grace) else { return 0 };
    let (mut queued, mut backlog_bytes, mut sent) = (0, 0.0, 0);
    for (open, bytes_per_second) in outlets {
        let (mut now, end) = (open.start, open.end.min(open.start + left));
        left -= end - now;
        while now < end {
            while let Some(edit) = edits.get(queued).filter(|edit| edit.at <= now) {
                (queued, backlog_bytes) = (queued + 1, backlog_bytes + edit.bytes as f64);
            }
            let next = edits.get(queued).map_or(end, |edit| edit.at.min(end));
            backlog_bytes -= (next - now).as_secs_f64() * bytes_per_second;
            if backlog_bytes <= 0.0 {
                (backlog_bytes, sent) = (0.0, queued);
            }
            now = next;
        }
    }
    sent
}
