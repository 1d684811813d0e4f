//! Promise 4 for one document: each edit that the fleet lacked has one report, and each report is true.

use super::history::{History, Origin, Original};
use super::replica::Replica;
use super::survival::Fates;
use super::write_off::{deleted_by, void_in};
use super::{Evidence, LastLook, edit_id, show};
use driftline_protocol::api::{Cause, Lost, MovedBy, Outcome, Report, State};
use driftline_protocol::change::Index;
use driftline_protocol::naming::parts_of;
use driftline_text::{Edit, Id, Span, Version};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A peer's admission after a removal.
#[derive(Clone)]
pub struct Return {
    /// Its edits that no cut held by then, leaving out those of earlier returns.
    pub edits: Version,
    /// What the fleet had by then.
    pub cut: Version,
}

#[derive(Clone, Copy)]
struct Case<'a> {
    evidence: &'a Evidence<'a>,
    history: &'a History,
    fates: &'a Fates,
    /// Oldest first.
    cuts: &'a [(Index, Arc<Version>)],
}

pub fn check(doc: &str, evidence: &Evidence, history: &History, fates: &Fates) -> Result<(), String> {
    let cuts = &Vec::from_iter(evidence.fleet_record.agreed().cuts.clone());
    let (case, mut reported) = (Case { evidence, history, fates, cuts }, BTreeSet::<(usize, Id)>::new());
    for (peer, look) in evidence.looks() {
        let mut reports = look.reports.iter().filter(|report| report.doc == doc).peekable();
        let mut deletions = reports.peek().map(|_| case.deletions(peer)).unwrap_or_default();
        for report in reports {
            let fault = match history.find(report.ids.start) {
                _ if !reported.insert((peer, report.ids.start)) => Some("twice"),
                Some(original) if !case.has_right_text(report, original, peer) => Some("with the wrong text"),
                Some(original) if original.author == Some(peer) => {
                    case.fault_of(report, original, peer, &mut deletions)
                }
                Some(original) if report.outcome == Outcome::Refused && case.is_dropped(original) => None,
                _ => Some("though it made no such edit"),
            };
            if let Some(fault) = fault.or((!case.is_told_if_due(report, peer, look)).then_some("to no client")) {
                return Err(format!("{} reports {report:?} {fault}", evidence.name(peer)));
            }
        }
    }
    for original in &history.originals {
        if let Some(peer) = case.owed_by(original).find(|&peer| !reported.contains(&(peer, original.ids.start))) {
            return Err(format!("{} has no report for the edit {} in {doc}", evidence.name(peer), show(original.ids)));
        }
    }
    Ok(())
}

/// The characters that other peers' edits deleted, as they bear on one peer's reports.
#[derive(Default)]
struct Deletions {
    by_others: Version,
    /// For each of its returns, by edits that the fleet had then.
    unseen: Vec<Version>,
    /// The same for some cuts, by their checkpoints.
    in_cut: BTreeMap<Index, Version>,
    /// By anyone's edits, itself included, whose markers cleanup could take without waiting for it.
    passed_by: Version,
}

impl Case<'_> {
    fn deletions(&self, peer: usize) -> Deletions {
        // An old disk does not know its own later edits.
        let forgets = self.evidence.records[peer].lost_a_disk || self.evidence.records[peer].damage.is_any;
        let strangers = self.history.originals.iter().filter(|original| forgets || original.author != Some(peer));
        let record = &self.evidence.records[peer];
        let stable = record.renumberings.first_ids(&record.passed_by);
        let purged = self.history.originals.iter().filter(|original| stable.covers(original.ids));
        // Text also goes with its revoked author or with a write-off, and can be missing for a time after damage.
        let is_spoilt = |ids| self.evidence.records.iter().any(|it| it.ever_spoilt.covers(ids));
        let missing = self.history.originals.iter().map(|it| it.ids);
        let missing =
            missing.filter(|&ids| !self.fates.held.covers(ids) || self.fates.void.covers(ids) || is_spoilt(ids));
        Deletions {
            by_others: Vec::from_iter(strangers.flat_map(|it| targets(&it.entry.edits)).chain(missing)).into(),
            unseen: record.returns.iter().map(|back| self.unseen(peer, &back.cut)).collect(),
            in_cut: BTreeMap::new(),
            passed_by: Vec::from_iter(purged.flat_map(|original| targets(&original.entry.edits))).into(),
        }
    }

    /// What others' edits in `cut` deleted.
    fn unseen(&self, peer: usize, cut: &Version) -> Version {
        let others = self.history.originals.iter().filter(|original| original.author != Some(peer));
        let unseen = others.filter(|original| cut.covers(original.ids));
        let unseen = unseen.filter(|original| !self.fates.void.covers(original.ids));
        // A cut has only the last version, which may be newer than the admission and lack targets that had not come.
        Vec::from_iter(unseen.flat_map(|original| targets(self.history.version(original, Index(u64::MAX))))).into()
    }

    /// What the fleet had deleted before the edit came, whoever brought it: at its author's return, and in the last cut
    /// that lacks it.
    fn deleted_before<'d>(&self, original: &Original, peer: usize, deleted: &'d mut Deletions) -> Vec<&'d Version> {
        let record = &self.evidence.records[peer];
        let first_return = record.returns.iter().position(|back| back.edits.covers(original.ids));
        let lacking = self.cuts.partition_point(|(_, cut)| !cut.covers(original.ids));
        // Damage has edits reported that were delivered like any other, and renumbers some.
        let is_known = lacking < self.cuts.len() && !record.damage.is_any;
        let in_cut = self.cuts[..lacking]
            .last()
            .filter(|_| is_known)
            .map(|(index, cut)| &*deleted.in_cut.entry(*index).or_insert_with(|| self.unseen(peer, cut)));
        first_return.map(|at| &deleted.unseen[at]).into_iter().chain(in_cut).collect()
    }

    /// What its author's own deletes had had purged before it held a cut with the edit. They can overtake one that is stranded.
    fn purged_by_its_author(&self, doc: &str, original: &Original, peer: usize) -> Version {
        let Evidence { records, fleet_record, .. } = self.evidence;
        let purged = || {
            let &(first, _) = self.cuts.iter().find(|(_, cut)| cut.covers(original.ids))?;
            let &(held_at, _) = records[peer].acknowledged.iter().find(|&&(_, index)| index >= first)?;
            let (index, _) = fleet_record.discards(doc).into_iter().rfind(|&(it, at)| it < first && at <= held_at)?;
            Some(fleet_record.newest_up_to(index).cut)
        };
        let purged = purged().unwrap_or_default();
        let own = self.history.originals.iter().filter(|it| it.author == Some(peer) && purged.covers(it.ids));
        Vec::from_iter(own.flat_map(|it| targets(&it.entry.edits))).into()
    }

    fn is_dropped(&self, original: &Original) -> bool {
        let is_revoked = |author| self.evidence.fleet_record.agreed().revoked.contains(&author);
        !self.fates.held.covers(original.ids) && original.author.is_some_and(is_revoked)
    }

    /// An author may know an edit that a write-off has kept only by its receipt, and by those of its characters that
    /// nobody has deleted. These are they.
    fn left_by_a_write_off(&self, original: &Original, author: usize) -> Option<String> {
        let agreed = self.evidence.fleet_record.agreed();
        let is_put_back = |claim| agreed.write_offs.get(claim).is_some_and(|it| it.cut.covers(original.ids));
        let record = &self.evidence.records[author];
        // One that was issued again for another reason has had a report with all its text, unless damage has taken that.
        let has_no_earlier_report =
            self.history.claims_of(original).all(is_put_back) || record.damage.unreportable.covers(original.ids);
        let is_kept = agreed.write_offs.keys().any(is_put_back) && has_no_earlier_report;
        let last_cut = &agreed.write_offs.values().next_back()?.cut;
        (is_kept && !record.has_written_off).then(|| {
            // A sound author still has its own copy, where nothing is deleted that came after the write-off.
            let deletes = self.history.originals.iter().map(|it| it.ids);
            let is_compacted = record.compacted_by_a_write_off.covers(original.ids);
            let deletes = deletes.filter(|&ids| record.damage.is_any || is_compacted && last_cut.covers(ids));
            let deleted = deleted_by(&deletes.collect(), self.history);
            inserted(original).chars().filter(|it| !deleted.contains(it)).collect()
        })
    }

    fn has_right_text(&self, report: &Report, original: &Original, peer: usize) -> bool {
        let text = inserted(original);
        let has_all_of = |left: String| {
            let is_part = text.chars().filter(|&it| report.text.contains(it)).eq(report.text.chars());
            is_part && report.cause == Cause::WriteOff && left.chars().all(|it| report.text.contains(it))
        };
        report.text == text
            || self.left_by_a_write_off(original, peer).is_some_and(has_all_of)
            || self.is_left_by_an_erasure(report, &text, peer)
    }

    /// After an erasure or an emptying a report has "…" for the part of its `text` that was deleted, and all the rest. A peer without
    /// the folder cannot tell those apart.
    fn is_left_by_an_erasure(&self, report: &Report, text: &str, peer: usize) -> bool {
        let agreed = self.evidence.fleet_record.agreed();
        let is_erased = agreed.erased.contains(parts_of(&report.doc).0);
        if is_erased && report.text == "…" && self.evidence.records[peer].has_lacked_folders {
            return true;
        }
        report.text.ends_with('…') && is_erased && {
            let deleted = deleted_by(&self.history.originals.iter().map(|it| it.ids).collect(), self.history);
            let is_gone = |it| deleted.contains(&it) || agreed.give_ups.contains_key(&*report.doc);
            report.text.chars().all(|it| it == '…' || text.contains(it))
                && text.chars().all(|it| report.text.contains(it) || is_gone(it))
        }
    }

    /// It or its anchor was issued again. Or something else was, and its author has a notice that names it.
    fn may_have_changed_sides(&self, original: &Original, peer: usize) -> bool {
        let is_noticed = self.evidence.looks[peer]
            .as_ref()
            .and_then(|it| it.swapped.as_ref())
            .is_none_or(|it| it.touches(original.ids));
        let is_its_anchor = |other: &Original| lost_an_anchor(&original.entry.edits, &Version::from_iter([other.ids]));
        self.history.was_reissued(original)
            || is_noticed && self.history.newest_claim(Index(u64::MAX)) > Index(0)
            || self.history.originals.iter().any(|other| self.history.was_reissued(other) && is_its_anchor(other))
    }

    /// A report may be quiet only if its edit was stranded from birth, kept its place, and was not lacked at a removal.
    fn is_told_if_due(&self, report: &Report, peer: usize, look: &LastLook) -> bool {
        let record = &self.evidence.records[peer];
        look.told.covers(report.ids)
            || matches!(report.outcome, Outcome::Exact | Outcome::AlreadyGone | Outcome::Absent)
                && record.born_stranded.covers(report.ids)
                && !record.lacked.covers(report.ids)
    }

    /// Its author, if the fleet lacked it. And if it is a revoked peer's text, each member that showed and dropped it.
    fn owed_by(&self, original: &Original) -> impl Iterator<Item = usize> {
        let (Case { evidence, fates, .. }, ids) = (*self, original.ids);
        let author = original.author.filter(|&author| {
            let (record, Some(look)) = (&evidence.records[author], &evidence.looks[author]) else { return false };
            let is_owed = match look.state {
                State::Retired | State::Revoked => !fates.held.covers(ids) || record.lacked.covers(ids),
                _ if look.island.is_none() || !fates.held.covers(ids) => false,
                _ if record.lacked.covers(ids) => true,
                _ if !self.history.was_reissued(original) => false,
                _ if !record.damage.is_any || look.losses.iter().all(|loss| loss.what != Lost::Unknown) => true,
                _ => self.left_by_a_write_off(original, author).is_none_or(|left| !left.is_empty()),
            };
            // An edit that changed nothing is known only by its receipt.
            let is_empty = inserted(original).is_empty() && targets(&original.entry.edits).next().is_none();
            let is_forgotten = record.damage.unreportable.covers(ids) || is_empty && record.damage.is_any;
            let remembers = record.remembered.covers(ids) && !is_forgotten;
            is_owed && evidence.all_in_contact && remembers && !fates.destroyed.covers(ids)
        });
        // If its document was given up first, its text is in that report.
        let is_kept = self.is_dropped(original)
            && !fates.given_up.covers(ids)
            && !inserted(original).is_empty()
            && evidence.all_in_contact;
        let members = is_kept.then(|| evidence.looks().filter(|(_, look)| look.island.is_some())).into_iter().flatten();
        members.map(|(peer, _)| peer).filter(move |&peer| evidence.records[peer].withdrawn.covers(ids)).chain(author)
    }

    /// Whether a member's last text has any character that these edits were to delete.
    fn shows_a_target(&self, doc: &str, edits: &[Edit], peer: usize) -> bool {
        let look = self.evidence.looks[peer].as_ref().expect("a member has a last look");
        let (void, nothing) = (void_in(doc, look.read, &self.evidence.fleet_record.agreed()), &Version::default());
        // If there can be no such text, the check of texts says so.
        Replica::new(self.history, &look.have.without(&void), look.read, nothing, nothing, &void)
            .is_ok_and(|replica| targets(edits).any(|target| replica.shows_any(target)))
    }

    fn fault_of(
        &self,
        report: &Report,
        original: &Original,
        peer: usize,
        deleted: &mut Deletions,
    ) -> Option<&'static str> {
        let (record, edits) = (&self.evidence.records[peer], &original.entry.edits[..]);
        let is_named = match original.entry.origin {
            Origin::Saved { number } => {
                report.id == edit_id(number) || report.id.is_empty() && (record.lost_a_disk || record.damage.is_any)
            }
            _ => true,
        };
        let is_member = self.evidence.looks[peer].as_ref().is_some_and(|look| look.island.is_some());
        let footings = if inserted(original).is_empty() { &[] } else { record.footings_of(original.ids) };
        let lost_a_footing = |deleted: &Version| footings.iter().any(|&it| deleted.contains(it));
        let hangs_on = |ids: &Version| {
            lost_an_anchor(edits, ids) || lost_a_footing(ids) || targets(edits).any(|it| ids.touches(it))
        };
        let has_a_reason = match report.moved_by {
            Some(MovedBy::NeighbourGone) => lost_an_anchor(edits, &deleted.by_others),
            Some(MovedBy::FootingGone) => lost_a_footing(&deleted.by_others),
            Some(MovedBy::ChangedSides) => record.damage.is_any || self.may_have_changed_sides(original, peer),
            None => false,
        };
        let has_rivals = is_moot(edits, &deleted.by_others);
        // One that is kept away may be in mid-return, with reports that are provisional.
        let is_out =
            self.evidence.looks[peer].as_ref().is_some_and(|it| matches!(it.state, State::Retired | State::Revoked));
        let unseen = if is_member || is_out { self.deleted_before(original, peer, deleted) } else { Vec::new() };
        let is_gone = self.fates.destroyed.covers(original.ids) || !self.fates.held.covers(original.ids);
        let is_written_off = self.fates.void.covers(original.ids) && !self.fates.given_up.covers(original.ids);
        let lacks_its_folder = self.evidence.looks[peer].as_ref().is_some_and(|it| !it.folders.covers(&report.doc));
        match report.outcome {
            _ if report.ids != original.ids || !is_named => Some("under the wrong id"),
            Outcome::Refused => None,
            // It was true when it was made. If some member's disk had the edit after all, it fails as a lost one.
            _ if is_gone && record.ever_spoilt.covers(original.ids) => None,
            _ if is_member && !self.fates.held.covers(original.ids) && !self.fates.given_up.covers(original.ids) => {
                Some("though no member holds it")
            }
            Outcome::Absent if !self.evidence.fleet_record.is_in_a_write_off(original.ids) => {
                Some("though no write-off covers it")
            }
            Outcome::Absent => None,
            Outcome::Unchecked if lacks_its_folder && self.evidence.fleet_record.is_in_a_write_off(original.ids) => {
                None
            }
            // What it deleted has come back. It is `absent` until somebody has deleted all that again.
            Outcome::Unchecked if is_member && is_written_off && report.text.is_empty() => {
                self.shows_a_target(&report.doc, edits, peer).then_some("though what it deleted is back")
            }
            _ if is_member && is_written_off && !report.text.is_empty() => Some("though it is written off"),
            Outcome::Moved if !has_a_reason => Some("though that has not happened"),
            Outcome::AlreadyGone if !has_rivals => Some("though nobody else deleted all that"),
            Outcome::Exact if unseen.iter().any(|unseen| lost_a_footing(unseen) && !lost_an_anchor(edits, unseen)) => {
                Some("though the fleet had deleted its footing")
            }
            Outcome::Exact if unseen.iter().any(|unseen| lost_an_anchor(edits, unseen)) => {
                Some("though the fleet had deleted its anchor")
            }
            Outcome::Exact if unseen.iter().any(|unseen| is_moot(edits, unseen)) => {
                Some("though the fleet had deleted all that already")
            }
            // The markers went with the rest of the document.
            Outcome::Unchecked if self.fates.given_up.covers(original.ids) => None,
            // It was made on a disk that is lost, so this one cannot tell its first version from a later one.
            Outcome::Unchecked
                if record.lost_a_disk && !record.remembered.covers(original.ids) && report.id.is_empty() =>
            {
                None
            }
            Outcome::Unchecked if hangs_on(&self.purged_by_its_author(&report.doc, original, peer)) => None,
            Outcome::Unchecked if is_member && !hangs_on(&deleted.passed_by) && !record.damage.is_any => {
                Some("though cleanup waited for it to look at the markers")
            }
            _ => None,
        }
    }
}

fn inserted(original: &Original) -> String {
    let texts = original.entry.edits.iter().map(|edit| if let Edit::Insert { text, .. } = edit { &**text } else { "" });
    texts.collect()
}

fn targets(edits: &[Edit]) -> impl Iterator<Item = Span> {
    edits.iter().filter(|edit| matches!(edit, Edit::Delete { .. })).flat_map(Edit::names)
}

fn lost_an_anchor(edits: &[Edit], deleted: &Version) -> bool {
    edits.iter().any(|edit| matches!(edit, Edit::Insert { anchor: Some(anchor), .. } if deleted.contains(*anchor)))
}

fn is_moot(edits: &[Edit], deleted: &Version) -> bool {
    edits.iter().all(|edit| matches!(edit, Edit::Delete { .. })) && targets(edits).all(|target| deleted.covers(target))
}
