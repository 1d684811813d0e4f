//! Works out each report's outcome from the record of what all clients did, and demands that its peer says just that.
//!
//! It reads no receipt. Of the peer it takes only which edits it held, and in what order, when it looked, and its notices, which
//! `orders` has checked. It asks which markers are left only after a write-off.

use super::edits::Made;
use super::orders::Order;
use super::{Fleet, Machine};
use driftline_protocol::api::{Cause, MovedBy, Observation, Outcome, Output, Report, State};
use driftline_protocol::change::Index;
use driftline_text::{Id, Span, Version};
use std::collections::{BTreeMap, BTreeSet};

type Verdict = (Outcome, Option<MovedBy>);

const EXACT: Verdict = (Outcome::Exact, None);
const UNCHECKED: Verdict = (Outcome::Unchecked, None);

/// What one peer has said of its edits so far.
#[derive(Default)]
pub(super) struct Told {
    digest: u64,
    starts: u64,
    /// Each with whether it was provisional.
    verdicts: BTreeMap<Id, (Verdict, bool)>,
    /// Those that last said `unchecked` for want of their folder.
    masked: BTreeSet<Id>,
    /// What those that last said `absent` had said before.
    before_absent: BTreeMap<Id, Verdict>,
    /// The conflicts that looks had to find in those that then said `refused`, perhaps within the same poll.
    behind_a_refusal: BTreeMap<Id, Vec<Verdict>>,
    has_damaged_records: bool,
    /// The edits from before damage to its receipts, cases or reports.
    unprovable: Version,
}

impl Told {
    pub(super) fn start_over(&mut self) {
        self.verdicts.clear();
    }

    pub(super) fn note_damaged_records(&mut self) {
        self.has_damaged_records = true;
    }
}

/// What was so in one peer's copy of one document when it looked.
struct Facts {
    /// It had read by then that it can never return.
    is_last: bool,
    /// The edits that had any effect there.
    held: Version,
    cut: Version,
    text: Order,
    markers: Version,
    deleted_by_others: Version,
    /// What deletes whose markers had gone were to delete: any of them, and those of the peer's that it has receipts for.
    purged: Version,
    purged_by_own: Version,
    /// What its notices had named.
    swapped: Version,
}

impl Facts {
    fn has_gone(&self, id: Id) -> Option<bool> {
        let is_missing = !self.held.contains(id) || self.purged.contains(id);
        (!is_missing || !self.purged_by_own.contains(id)).then(|| is_missing || self.deleted_by_others.contains(id))
    }

    fn verdict(&self, made: &Made) -> Verdict {
        if made.inserts.is_empty() {
            let targets = made.targets[&Index(0)].spans().flat_map(|it| (0..it.len).map(move |at| it.start.plus(at)));
            let gone = Vec::from_iter(targets.map(|id| self.has_gone(id)));
            return match (gone.contains(&Some(false)), gone.contains(&None)) {
                (true, _) => EXACT,
                (_, true) => UNCHECKED,
                _ => (Outcome::AlreadyGone, None),
            };
        }
        let anchors = Vec::from_iter(made.inserts.iter().filter_map(|it| it.anchor).map(|id| self.has_gone(id)));
        let footings = Vec::from_iter(made.inserts.iter().filter_map(|it| it.footing).map(|id| self.has_gone(id)));
        let precedes_what_it_followed = made
            .inserts
            .iter()
            .any(|it| [it.anchor, it.footing].into_iter().flatten().any(|left| self.text.has_in_order(it.ids, left)));
        if anchors.contains(&Some(true)) {
            (Outcome::Moved, Some(MovedBy::NeighbourGone))
        } else if footings.contains(&Some(true)) {
            (Outcome::Moved, Some(MovedBy::FootingGone))
        } else if self.swapped.touches(made.ids) || precedes_what_it_followed {
            (Outcome::Moved, Some(MovedBy::ChangedSides))
        } else if anchors.contains(&None) || footings.contains(&None) {
            UNCHECKED
        } else {
            EXACT
        }
    }
}

impl Fleet {
    /// For each look that the peer took at this document in one poll. `has_receipt` says which own deletes it knows of.
    fn facts(&mut self, peer: usize, doc: &str, outputs: &[Output], has_receipt: &dyn Fn(Span) -> bool) -> Vec<Facts> {
        let host = &mut self.machines[peer].host;
        let seen = host.inspect(|it| {
            let (notices, ledger) = (it.reorderings(), it.ledger()?);
            Some((
                notices,
                ledger.index(),
                Vec::from_iter(ledger.write_offs_after(Index(0)).map(|it| (it.index, it.ids.clone()))),
            ))
        });
        let ((notices, read, write_offs), renumberings) =
            (seen.flatten().unwrap_or_default(), &host.record.renumberings);
        let of_look = |output: &Output| {
            let Output::Observation(Observation::Looked {
                doc: name,
                holds,
                text,
                markers,
                level,
                purged,
                notice,
                is_last,
            }) = output
            else {
                return None;
            };
            let (all, fleet_record) = (self.edits.0.get(doc).filter(|_| **name == *doc)?, &self.setup.fleet_record);
            let (held, stable) = (
                renumberings.first_ids(holds).without(&fleet_record.void(doc, *level)),
                renumberings.first_ids(purged),
            );
            let (mut by_others, mut purged, mut by_own) = (Vec::new(), Vec::new(), Vec::new());
            for made in all.values() {
                let (_, targets) = made.targets.range(..=read).next_back()?;
                if held.covers(made.ids) {
                    by_others.extend(targets.spans().filter(|_| made.author != peer));
                    purged.extend(targets.spans().filter(|_| stable.covers(made.ids)));
                }
                let is_in_doubt =
                    write_offs.iter().any(|(at, ids)| at <= level && renumberings.first_ids(ids).covers(made.ids));
                if made.author == peer && (stable.covers(made.ids) || is_in_doubt) && has_receipt(made.ids) {
                    by_own.extend(made.targets[&Index(0)].spans());
                }
            }
            let passages = notices.iter().filter(|it| it.number <= *notice).flat_map(|it| it.passages.iter().flatten());
            Some(Facts {
                is_last: *is_last,
                held,
                text: Order::of(text.iter().copied()),
                markers: renumberings.first_ids(markers).into_owned(),
                cut: Version::clone(&fleet_record.newest_up_to(*level).cut),
                deleted_by_others: by_others.into(),
                purged: purged.into(),
                purged_by_own: by_own.into(),
                swapped: passages.flat_map(|it| it.ids.iter().copied()).collect(),
            })
        };
        outputs.iter().filter_map(of_look).collect()
    }

    /// Follows every poll, and judges each report that it has made, corrected or made final.
    pub(super) fn check_outcomes(&mut self, peer: usize, outputs: &[Output]) {
        let Machine { host, told, .. } = &mut self.machines[peer];
        let has_started = told.starts != host.starts();
        let has_looked = outputs.iter().any(|it| matches!(it, Output::Observation(Observation::Looked { .. })));
        let news = host.inspect(|it| {
            let digest =
                Some(it.report_count().digest).filter(|&digest| digest != told.digest || has_started || has_looked)?;
            let reports = Vec::from_iter(it.all_reports().into_iter().map(|one| (it.is_provisional(&one), one)));
            Some((digest, reports, matches!(it.state(), State::Retired | State::Revoked)))
        });
        let Some(Some((digest, reports, is_expelled))) = news else { return };
        if told.has_damaged_records {
            let made = self.edits.0.values().flat_map(BTreeMap::values);
            told.unprovable = made.filter(|it| it.author == peer).map(|it| it.ids).collect();
        }
        told.has_damaged_records &= !has_started;
        (told.digest, told.starts) = (digest, host.starts());
        for (is_provisional, report) in reports {
            if report.outcome == Outcome::Refused {
                self.note_behind_a_refusal(peer, &report, outputs);
                continue;
            }
            let says = (report.outcome, report.moved_by);
            // The verdict from before is kept, and must be what it says when the folder is back.
            if self.is_out_of_sight(peer, &report) {
                if !matches!(report.outcome, Outcome::Unchecked | Outcome::Absent) {
                    self.machines[peer].host.record.fail(self.now, format!("has no copy to go by, and {report:?}"));
                } else if says == UNCHECKED {
                    self.machines[peer].told.masked.insert(report.ids.start);
                    continue;
                }
            }
            let was_masked = self.machines[peer].told.masked.remove(&report.ids.start);
            let earlier = self.machines[peer].told.verdicts.insert(report.ids.start, (says, is_provisional));
            if let Some((before, _)) = earlier.filter(|it| says.0 == Outcome::Absent && it.0 != says) {
                self.machines[peer].told.before_absent.insert(report.ids.start, before);
            }
            // A start finds reports whose look a crash has hidden. The checker judges those, with all others, at the end.
            if earlier == Some((says, is_provisional)) || has_started || was_masked && earlier.is_none() {
                continue;
            }
            let due = self.due(peer, &report, earlier.map(|(verdict, _)| verdict), is_expelled, outputs);
            if !due.contains(&says) {
                self.machines[peer].host.record.fail(self.now, format!("should report {due:?}, and has {report:?}"));
            }
        }
    }

    fn note_behind_a_refusal(&mut self, peer: usize, report: &Report, outputs: &[Output]) {
        let looks = self.facts(peer, &report.doc, outputs, &|_| true);
        let Some(made) = self.edits.0.get(report.doc.as_str()).and_then(|all| all.get(&report.ids.start)) else {
            return;
        };
        let seen = looks.iter().filter(|it| !it.is_last && it.held.covers(made.ids)).map(|it| it.verdict(made));
        let conflicts = seen.filter(|it| matches!(it.0, Outcome::Moved | Outcome::AlreadyGone));
        self.machines[peer].told.behind_a_refusal.entry(report.ids.start).or_default().extend(conflicts);
    }

    /// Whether the peer has read of a write-off that covers the edit, and lacks the folder that would show what became of it.
    fn is_out_of_sight(&mut self, peer: usize, report: &Report) -> bool {
        let Machine { host, lacked, .. } = &mut self.machines[peer];
        lacked.contains(report.doc.as_str()) && {
            let all = host.inspect(|it| {
                Some(it.ledger()?.write_offs_after(Index(0)).flat_map(|it| Vec::from_iter(it.ids.spans())).collect())
            });
            host.record.renumberings.first_ids(&all.flatten().unwrap_or_default()).touches(report.ids)
        }
    }

    /// The outcome that is due. There are several only after two looks in one poll, or damage to the peer's records.
    fn due(
        &mut self,
        peer: usize,
        report: &Report,
        earlier: Option<Verdict>,
        is_expelled: bool,
        outputs: &[Output],
    ) -> Vec<Verdict> {
        let Machine { host, told, .. } = &mut self.machines[peer];
        let text = host.inspect(|it| Some(Order::of(it.peek_ids(&report.doc).ok()?))).flatten();
        let shows_old_copy = host.inspect(|it| it.shows_old_copy(&report.doc)) == Some(true);
        let (unprovable, forgotten) = (told.unprovable.clone(), host.record.forgotten());
        let mut looks = self.facts(peer, &report.doc, outputs, &|_| true);
        if !unprovable.is_empty() || !forgotten.is_empty() {
            let is_sure = |ids| !unprovable.covers(ids) && !forgotten.covers(ids);
            looks.extend(self.facts(peer, &report.doc, outputs, &is_sure));
            // Receipts go one by one. It may know that it deleted the anchor, and not that it deleted the footing.
            let of_anchors = self.edits.deleters_of_anchors(&report.doc, report.ids.start);
            looks.extend(self.facts(peer, &report.doc, outputs, &|ids| is_sure(ids) || of_anchors.covers(ids)));
        }
        let Some(made) = self.edits.0.get(report.doc.as_str()).and_then(|all| all.get(&report.ids.start)) else {
            return Vec::new();
        };
        let targets = &made.targets[&Index(0)];
        let (live, record) = (text.as_ref().map(Order::ids).unwrap_or_default(), &self.machines[peer].host.record);
        let is_undone = !made.inserts.is_empty() && !live.touches(made.ids) || live.overlaps(targets);
        let is_void = self.setup.fleet_record.is_void(&report.doc, made.ids, Index(u64::MAX));
        if report.outcome == Outcome::Absent
            && (is_void || is_undone && self.setup.fleet_record.is_in_a_write_off(made.ids))
        {
            return vec![(Outcome::Absent, None)];
        } else if made.inserts.is_empty() && targets.is_empty() {
            return vec![(Outcome::AlreadyGone, None)];
        }
        let verdict = |facts: &Facts| match is_expelled && facts.is_last && !facts.cut.covers(made.ids) {
            true => UNCHECKED,
            false => facts.verdict(made),
        };
        let is_closed = report.cause == Cause::GiveUp && self.setup.fleet_record.closed_at(&report.doc).is_some();
        let mut due = Vec::from_iter(looks.iter().map(verdict));
        if report.id.is_empty() && (!record.remembers(made.ids) || unprovable.covers(made.ids)) {
            due = vec![UNCHECKED];
        } else if unprovable.covers(made.ids) || is_closed || looks.is_empty() && (is_expelled || is_void) {
            due.push(UNCHECKED);
        }
        // Its own delete from before a write-off may have left no marker in the copy that stood for that.
        let ground = made.inserts.iter().flat_map(|it| [it.anchor, it.footing]).flatten().map(Span::from);
        let ground = if made.inserts.is_empty() { targets.clone() } else { ground.collect() };
        if looks.iter().any(|it| it.purged_by_own.overlaps(&ground.without(&it.markers).without(&it.text.ids())))
            && self.setup.fleet_record.lacks_markers(&report.doc)
        {
            due.push(UNCHECKED);
        }
        // A look has found that a write-off undid its delete. It is `absent` only once no old copy is shown in that one's place.
        if is_void
            && shows_old_copy
            && made.inserts.is_empty()
            && looks.iter().any(|it| it.text.ids().overlaps(targets))
        {
            due.push(UNCHECKED);
        }
        // `absent` is checked at every read. It ends if the targets that a write-off brought back are deleted again.
        if earlier == Some((Outcome::Absent, None)) && (looks.is_empty() || due.contains(&UNCHECKED)) && !is_undone {
            due.extend(self.machines[peer].told.before_absent.get(&report.ids.start));
        }
        // What an earlier look saw stands, if the evidence has gone since.
        if due.contains(&UNCHECKED) {
            due.extend(earlier);
            due.extend(self.machines[peer].told.behind_a_refusal.get(&report.ids.start).into_iter().flatten());
        }
        due
    }
}
