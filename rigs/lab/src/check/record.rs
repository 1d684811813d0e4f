//! What one peer was asked and what it said, over all its starts.

use super::damage::{Aftermath, Damage};
use super::history::{Entry, Origin};
use super::reach::{Arrivals, Assurance};
use super::renumberings::Renumberings;
use super::reports::Return;
use super::write_off::WriteOff;
use super::{Audit, FleetRecord, seconds, show};
use driftline_protocol::api::{Observation, Rejection};
use driftline_protocol::change::{Change, Index};
use driftline_protocol::ledger::Checkpoint;
use driftline_protocol::time::Time;
use driftline_text::{Edit, Id, Span, Version};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

const BASE_TOO_OLD: &str = "base_too_old";

const MAX_FAILURES: usize = 5;

/// What a client's edit is meant to do, wherever in the text that is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    pub doc: Arc<str>,
    /// All that its patches insert, in order.
    pub inserted: String,
    pub deleted: usize,
    /// What its patches delete, if they also insert. The words that both have may be left in place.
    pub replaced: String,
    /// Whether its positions refer to an older text, of which others may have deleted some already.
    pub has_base: bool,
}

impl Ask {
    pub(super) fn is_met_by(&self, edits: &[Edit]) -> bool {
        let (mut rest, mut deleted, mut left) = (Some(self.inserted.as_str()), 0, self.inserted.chars().count());
        for edit in edits {
            match edit {
                Edit::Insert { text, .. } => {
                    rest = rest.and_then(|rest| Some(rest.split_once(text.as_str())?.1));
                    left = left.saturating_sub(text.chars().count());
                }
                Edit::Delete { targets, .. } => deleted += targets.iter().map(|span| span.len as usize).sum::<usize>(),
            }
        }
        rest.is_some()
            && (deleted + left == self.deleted || self.has_base && left == 0 && deleted < self.deleted)
            && (left == 0 || self.has_kept_the_rest(edits, deleted))
    }

    /// Whether each character that `edits` do not insert is one that they may have left standing.
    fn has_kept_the_rest(&self, edits: &[Edit], deleted: usize) -> bool {
        let typed =
            edits.iter().flat_map(|edit| if let Edit::Insert { text, .. } = edit { text.as_str() } else { "" }.chars());
        let mut spare = BTreeMap::<char, i64>::new();
        typed.chain(self.replaced.chars()).for_each(|it| *spare.entry(it).or_default() += 1);
        self.inserted.chars().for_each(|it| *spare.entry(it).or_default() -= 1);
        let is_idle = deleted == 0 && edits.iter().all(|edit| matches!(edit, Edit::Delete { .. }));
        spare.values().all(|&count| count >= 0) && (!is_idle || self.inserted == self.replaced)
    }
}

/// The id under which a client sends the edit that [`Record::ask`] gave this number.
pub fn edit_id(number: u64) -> String {
    format!("edit-{number}")
}

/// What a disk answered for when it was copied.
#[derive(Clone, Default)]
pub struct Backup {
    entrusted: Version,
    remembered: Version,
    in_old_copies: Version,
    lacked: Version,
    damage: Damage,
    read: Index,
    at_stake: Version,
}

pub struct Record {
    peer: usize,
    pub(super) name: String,
    pub(super) site: String,
    /// From then on it has been at two sites, and so at another than anyone else.
    pub(super) left_its_site: Time,
    pub(super) failures: Vec<String>,
    /// For each document, encoded [`Entry`]s.
    pub(super) histories: FxHashMap<Arc<str>, Vec<u8>>,
    /// Edits without an answer, by number. They may have taken effect.
    pub(super) asked: BTreeMap<u64, Ask>,
    /// Changes that were issued, and for which no client has heard "saved".
    pub(super) unclaimed: BTreeMap<Id, (Arc<str>, Time, Change)>,
    next_number: u64,
    pub(super) saved_count: u64,
    /// How many edits were not saved, by the reason.
    rejected: BTreeMap<&'static str, u64>,
    /// All the ids that it has called saved.
    pub(super) saved: Version,
    /// The ids that its present disk is known to have had at some time, so that it answers for them.
    pub(super) entrusted: Version,
    /// Those of them that it saved itself on that disk, so that it knows what its clients called them.
    pub(super) remembered: Version,
    /// What only the old copies on that disk have shown. Some of that came from shipmates, and never was in a journal here.
    pub in_old_copies: Version,
    pub(super) lost_a_disk: bool,
    on_lost_disks: Version,
    /// Removals that it was asked for and confirmed, and the names in all that it was asked for.
    pub(super) removals_agreed: Vec<String>,
    pub(super) removals_asked: Vec<String>,
    pub was_asked_to_restore: bool,
    /// At some time it has lacked a document's folder, and so cannot tell what a write-off has taken there.
    pub has_lacked_folders: bool,
    /// Or to give a document up, and keep its text.
    pub was_asked_to_begin_anew: bool,
    /// It has stood for the checkpoint of a write-off.
    pub has_written_off: bool,
    /// Both rise.
    pub(super) acknowledged: Vec<(Time, Index)>,
    may_discard: Index,
    /// How far it had read the ledger after its last poll.
    read: Index,
    pub(super) audits: Vec<Audit>,
    /// Its own edits that the fleet lacked when it was removed, each of which is owed a report.
    pub(super) lacked: Version,
    /// Its own edits that were stranded as they were made.
    pub(super) born_stranded: Version,
    /// Those of each edit that inserts, unless they are the same as for the last one of its stream.
    footings: BTreeMap<Id, Box<[Id]>>,
    pub(crate) arrivals: Arrivals,
    pub(super) assurances: Vec<Assurance>,
    /// Those of its present disk.
    pub(super) returns: Vec<Return>,
    /// The newest cut that was called stable before it had acknowledged that.
    pub(crate) passed_by: Arc<Version>,
    /// The edits that it is known to have shown and then withdrawn, on its present disk.
    pub withdrawn: Version,
    /// The edits whose text that disk had when it read of a give-up or a write-off.
    pub at_stake: Version,
    /// Its own edits that only a base had, by the time it read of some write-off.
    pub compacted_by_a_write_off: Version,
    pub(super) damage: Damage,
    /// What damage has spoilt on any of its disks.
    pub(super) ever_spoilt: Version,
    /// The part of that from before it lost a disk or a commit, and with it any note of deletes that it was to finish.
    pub(super) forgotten_targets: Version,
    pub renumberings: Renumberings,
    /// Whether it says that it is removed.
    pub is_removed: bool,
    /// It read of its removal before it held any checkpoint, which is just what an emptied disk sees.
    pub has_seemed_emptied: bool,
}

impl Record {
    pub fn new(peer: usize, name: &str, site: &str) -> Record {
        Record {
            peer,
            name: name.to_owned(),
            site: site.to_owned(),
            left_its_site: Time::NEVER,
            failures: Vec::new(),
            histories: FxHashMap::default(),
            asked: BTreeMap::new(),
            unclaimed: BTreeMap::new(),
            next_number: 0,
            saved_count: 0,
            rejected: BTreeMap::new(),
            saved: Version::default(),
            entrusted: Version::default(),
            in_old_copies: Version::default(),
            remembered: Version::default(),
            lost_a_disk: false,
            on_lost_disks: Version::default(),
            removals_agreed: Vec::new(),
            removals_asked: Vec::new(),
            was_asked_to_restore: false,
            has_lacked_folders: false,
            was_asked_to_begin_anew: false,
            has_written_off: false,
            acknowledged: Vec::new(),
            may_discard: Index(0),
            read: Index(0),
            audits: Vec::new(),
            lacked: Version::default(),
            born_stranded: Version::default(),
            footings: BTreeMap::new(),
            arrivals: Arrivals::default(),
            assurances: Vec::new(),
            returns: Vec::new(),
            passed_by: Arc::default(),
            withdrawn: Version::default(),
            at_stake: Version::default(),
            compacted_by_a_write_off: Version::default(),
            damage: Damage::default(),
            ever_spoilt: Version::default(),
            forgotten_targets: Version::default(),
            renumberings: Renumberings::default(),
            is_removed: false,
            has_seemed_emptied: false,
        }
    }

    pub fn fail(&mut self, at: Time, what: impl std::fmt::Display) {
        if self.failures.len() < MAX_FAILURES {
            self.failures.push(format!("at {}, {} {what}", seconds(at), self.name));
        }
    }

    pub fn moved(&mut self, at: Time) {
        self.left_its_site = self.left_its_site.min(at);
    }

    pub fn has_failed(&self) -> bool {
        !self.failures.is_empty()
    }

    /// A client is about to send a new edit. Returns its number. A retry keeps the number, and is not asked again.
    pub fn ask(&mut self, ask: Ask) -> u64 {
        self.next_number += 1;
        self.asked.insert(self.next_number, ask);
        self.next_number
    }

    /// The first "saved" for that edit. Its [`Observation::Issued`] must have been recorded.
    pub fn saved(&mut self, at: Time, number: u64, ids: Span) {
        let (Some(ask), Some((doc, _, change))) = (self.asked.remove(&number), self.unclaimed.remove(&ids.start))
        else {
            return self.fail(at, format!("called edit {number} saved as {}, which it had not just issued", show(ids)));
        };
        if doc != ask.doc || change.span() != ids || !ask.is_met_by(&change.edits) {
            self.fail(at, format!("was asked for {ask:?}, and saved {change:?} in {doc}"));
        }
        self.saved_count += 1;
        self.saved.insert(ids);
        self.entrusted.insert(ids);
        self.arrivals.look_again();
        self.remembered.insert(ids);
        let origin = Origin::Saved { number };
        self.write(&ask.doc, at, origin, &change);
    }

    /// The changes that were issued and never called saved, and that do what this unanswered edit asks.
    pub fn may_answer(&self, number: u64) -> Vec<(Arc<str>, Span)> {
        let fits = |doc, change: &Change| {
            self.asked.get(&number).is_some_and(|ask| ask.doc == doc && ask.is_met_by(&change.edits))
        };
        let fitting = self.unclaimed.values().filter(|(doc, _, change)| fits(doc.clone(), change));
        fitting.map(|(doc, _, change)| (doc.clone(), change.span())).collect()
    }

    /// A valid edit was turned down.
    pub fn rejected(&mut self, at: Time, number: u64, why: &Rejection) {
        use Rejection::*;
        let ask = self.asked.remove(&number);
        let too_old = matches!(why, BaseTooOld | InDoubt(_)) && ask.as_ref().is_some_and(|ask| ask.has_base);
        *self.rejected.entry(if too_old { BASE_TOO_OLD } else { "refused" }).or_default() += 1;
        if !too_old && !matches!(self.ground_of(why), Joining | NoSuchDocument | Revoked | Damaged) {
            self.fail(at, format!("rejected the valid edit {ask:?}: {why}"));
        }
    }

    /// Why an edit is refused now. The grounds must be the same if an earlier try is in doubt, as it can be after harm.
    pub fn ground_of<'a>(&self, refusal: &'a Rejection) -> &'a Rejection {
        use Rejection::*;
        let may_doubt = self.has_had_harm() || self.has_seemed_emptied;
        match refusal {
            InDoubt(why) if may_doubt && !matches!(**why, NoSuchEdit | RunEnded | BaseTooOld) => why,
            _ => refusal,
        }
    }

    /// The peer answered `busy`.
    pub fn put_off(&mut self, number: u64) {
        *self.rejected.entry("busy").or_default() += u64::from(self.asked.remove(&number).is_some());
    }

    /// A retry was turned down because the text has moved on, so the first try must not have taken effect either.
    pub fn outdated(&mut self, number: u64) {
        *self.rejected.entry(BASE_TOO_OLD).or_default() += u64::from(self.asked.remove(&number).is_some());
    }

    /// Edits that a client would have made, had the peer held their document.
    pub fn turned_away(&mut self, edits: usize) {
        *self.rejected.entry("turned_away").or_default() += edits as u64;
    }

    pub fn observe(&mut self, fleet_record: &FleetRecord, at: Time, observation: &Observation) {
        match observation {
            Observation::Issued { doc, change, stranded, footings, .. } => {
                let ids = change.span();
                let first_ids = || footings.iter().flatten().map(|&id| self.renumberings.first_id(id));
                if !footings.is_empty() && !first_ids().eq(self.footings_of(ids).iter().copied()) {
                    self.footings.insert(ids.start, first_ids().collect());
                }
                self.born_stranded.extend(stranded.then_some(ids));
                self.lacked.extend(self.is_removed.then_some(ids));
                let twin =
                    self.unclaimed.insert(ids.start, (doc.clone(), at, self.renumberings.under_first_ids(change)));
                if twin.is_some() || self.saved.touches(ids) {
                    self.fail(at, format!("used the ids {} twice", show(ids)));
                }
            }
            Observation::Reissued { doc, change, claim } => {
                let origin = Origin::Reissued { claim: *claim, stream: change.span().start.stream };
                self.write(doc, at, origin, &self.renumberings.under_first_ids(change));
            }
            Observation::Renumbered(renumbering) => {
                self.renumberings.note(renumbering);
                self.arrivals.look_again();
            }
            Observation::Acknowledged { checkpoint, cut } => {
                fleet_record.cut(*checkpoint, &self.renumberings.first_ids(cut));
                self.acknowledge(at, *checkpoint);
            }
            Observation::WrittenOff { checkpoint, cut, docs } => {
                let mut docs = BTreeMap::from_iter(docs.iter().cloned());
                docs.values_mut().for_each(|kept| kept.ids = self.renumberings.first_ids(&kept.ids).into_owned());
                let cut = Arc::new(self.renumberings.first_ids(cut).into_owned());
                self.has_written_off = true;
                fleet_record.write_off(*checkpoint, WriteOff { cut, docs });
            }
            Observation::MayDiscard { checkpoint, cut, epoch } if *checkpoint > self.may_discard => {
                fleet_record.cut(*checkpoint, &self.renumberings.first_ids(cut));
                self.allow_discarding(fleet_record, at, *checkpoint, *epoch);
            }
            Observation::Discarded { doc, checkpoint } => {
                fleet_record.discard(doc, *checkpoint, at);
                if *checkpoint > self.may_discard {
                    self.fail(
                        at,
                        format!("discarded the markers of checkpoint {} in {doc} without leave", checkpoint.0),
                    );
                }
            }
            Observation::MayDiscard { .. }
            | Observation::Looked { .. }
            | Observation::Loosened { .. }
            | Observation::Withdrawn { .. }
            | Observation::Grew { .. } => {}
        }
    }

    /// An [`Observation::Acknowledged`] whose cut is given to the fleet record separately.
    pub fn acknowledge(&mut self, at: Time, checkpoint: Index) {
        if self.acknowledged.last().is_none_or(|&(_, newest)| newest < checkpoint) {
            self.acknowledged.push((at, checkpoint));
        }
    }

    /// An [`Observation::MayDiscard`] whose cut is given to the fleet record separately.
    pub fn allow_discarding(&mut self, fleet_record: &FleetRecord, at: Time, checkpoint: Index, epoch: u64) {
        if checkpoint > self.may_discard {
            fleet_record.permit_discard(checkpoint, epoch, at, self.peer);
            self.may_discard = checkpoint;
        }
    }

    /// It has these ids on disk, or had them before it withdrew them. From now on it may not lose them.
    pub fn entrust(&mut self, ids: &Version) {
        let ids = self.renumberings.first_ids(ids);
        if !self.entrusted.includes(&ids) {
            self.entrusted.merge(&ids);
            self.arrivals.look_again();
        }
    }

    /// It has dropped their folder. It still answers for its own among them.
    pub fn let_go(&mut self, ids: &Version) {
        let others = ids.without(&self.saved).intersection(&self.entrusted);
        self.on_lost_disks.merge(&others);
        self.entrusted = self.entrusted.without(&others);
    }

    /// It has read these changes from a journal, and stranded them. So whatever damage had done to them is undone,
    /// and it owes reports of its own among them again.
    pub fn withdrew(&mut self, ids: &Version) {
        self.entrust(ids);
        let undone = self.damage.spoilt.intersection(&self.renumberings.first_ids(ids));
        self.damage.spoilt = self.damage.spoilt.without(&undone);
        if !self.lost_a_disk {
            self.remembered.merge(&undone.intersection(&self.saved));
        }
    }

    /// Its disk can no longer give these changes back, or only without the name of their document. Its next
    /// report of a loss will have at least the number `next_loss`.
    pub fn damaged(&mut self, spoilt: &Version, nameless: &Version, next_loss: u64) {
        self.damage.is_any = true;
        self.damage.blows.push((self.renumberings.first_ids(spoilt).into_owned(), next_loss));
        // What an earlier blow had spoilt may have come back since, and must then be handed back like the rest.
        self.damage.spoilt = self.damage.spoilt.without(&self.renumberings.first_ids(nameless));
        self.damage.spoilt.merge(&self.renumberings.first_ids(spoilt));
        self.damage.nameless.merge(&self.renumberings.first_ids(nameless));
        let excused = self.damage.excused();
        self.ever_spoilt.merge(&excused);
        (self.remembered, self.withdrawn) = (self.remembered.without(&excused), self.withdrawn.without(&excused));
    }

    /// Of what damage has spoilt on its disk, it has run on with these, and so has not lost them.
    pub fn still_shows(&mut self, ids: Version) {
        self.damage.still_shown = ids;
    }

    /// Whether damage has ever taken this change from its disk.
    pub fn was_spoilt(&self, ids: Span) -> bool {
        self.ever_spoilt.covers(ids)
    }

    /// Follows [`Record::damaged`] if the peer has not stopped.
    pub fn runs_on_damaged(&mut self, in_old_logs: &Version, lacks_a_name: bool, has_loss: bool) {
        let new = || Aftermath { had: self.entrusted.clone(), ..Aftermath::default() };
        let aftermath = self.damage.aftermath.get_or_insert_with(new);
        aftermath.in_old_logs.merge(in_old_logs);
        aftermath.lacks_a_name |= lacks_a_name;
        aftermath.has_loss |= has_loss;
    }

    /// For its next start.
    pub fn take_aftermath(&mut self) -> Option<Aftermath> {
        self.damage.aftermath.take()
    }

    /// Damage has taken reports of earlier losses.
    pub fn lose_earlier_losses(&mut self, next_loss: u64) {
        // The numbers may begin again lower. An earlier report that turns out to have survived still counts.
        self.damage.blows.iter_mut().for_each(|(_, least)| *least = next_loss.min(*least));
    }

    /// The documents of these changes have their names again, before any start has found them without.
    pub fn has_named_again(&mut self, ids: &Version) {
        self.damage.nameless = self.damage.nameless.without(&self.renumberings.first_ids(ids));
    }

    /// One of those had the text of a nameless document, so that is now spoilt too.
    pub fn lose_handed_back_text(&mut self, next_loss: u64) {
        let Damage { blows, nameless, spoilt, .. } = &mut self.damage;
        blows.push((nameless.without(spoilt), next_loss));
        spoilt.merge(nameless);
    }

    /// Damage has taken what the reports of these changes were to be made from.
    pub fn may_lack_reports_of(&mut self, ids: &Version) {
        let ids = self.renumberings.first_ids(ids).into_owned();
        self.damage.unreportable.merge(&ids.intersection(&self.saved));
        self.withdrawn = self.withdrawn.without(&ids);
    }

    /// Damage may have taken its note of the deletes that it was to finish.
    pub fn may_forget_deletes(&mut self) {
        self.forgotten_targets = self.ever_spoilt.clone();
    }

    /// It lacks text whose ids it holds, or damage may have taken such text or a report of it.
    pub fn may_lack_text(&mut self) {
        self.damage.may_lack_text = true;
    }

    /// How far it had read the ledger after its last poll.
    pub fn read(&self) -> Index {
        self.read
    }

    /// For an edit of its own that inserts.
    pub(super) fn footings_of(&self, ids: Span) -> &[Id] {
        self.footings
            .range(Id { counter: 0, ..ids.start }..=ids.start)
            .next_back()
            .map_or(&[], |(_, footings)| footings)
    }

    /// Its edits that may have been made on a disk that is lost.
    pub fn forgotten(&self) -> Version {
        let made = self.saved.spans().chain(self.unclaimed.values().map(|(.., change)| change.span()));
        Version::from_iter(made.filter(|_| self.lost_a_disk)).without(&self.remembered)
    }

    /// Whether it saved these ids on its present disk.
    pub fn remembers(&self, ids: Span) -> bool {
        self.remembered.covers(ids)
    }

    /// Whether it has ever lost a disk, or its present one is damaged.
    pub fn has_had_harm(&self) -> bool {
        self.lost_a_disk || self.damage.is_any
    }

    pub fn is_damaged(&self) -> bool {
        self.damage.is_any
    }

    pub fn has_every_report(&self) -> bool {
        self.damage.unreportable.is_empty() && !self.damage.excused().overlaps(&self.saved)
    }

    /// What its present disk must still be able to give back.
    pub fn answers_for(&self) -> Version {
        self.entrusted.without(&self.damage.excused())
    }

    /// It holds these ids now. Those that are new, and any that it has withdrawn meanwhile, came no earlier than `since`.
    pub fn arrived(&mut self, since: Time, ids: &Version) {
        self.arrivals.note(since, &self.renumberings.first_ids(ids));
        self.arrivals.note(since, &self.entrusted);
    }

    /// Whether all of these have arrived already.
    pub fn has_had(&self, ids: &Version) -> bool {
        self.arrivals.includes(&self.renumberings.first_ids(ids))
    }

    /// Like [`Record::arrived`], for all that it holds. That is told after every poll, and seldom changes.
    pub fn holds(&mut self, since: Time, have: &Arc<Version>) {
        if self.arrivals.is_new_look(have) {
            self.arrived(since, have);
        }
    }

    /// Nobody will ever know what arrived on its present disk after this time.
    pub fn lose_track_of_arrivals(&mut self, since: Time) {
        self.arrivals.lose_track(since);
    }

    pub fn assure(&mut self, assurance: Assurance) {
        self.assurances.push(assurance);
    }

    /// What to pass to [`Record::lose_disk`] if a backup made now is ever restored.
    pub fn backup(&self) -> Backup {
        Backup {
            entrusted: self.entrusted.clone(),
            remembered: self.remembered.clone(),
            in_old_copies: self.in_old_copies.clone(),
            lacked: self.lacked.clone(),
            damage: self.damage.clone(),
            read: self.read,
            at_stake: self.at_stake.clone(),
        }
    }

    /// Its disk has been swapped for that backup. The default is an empty disk.
    pub fn lose_disk(&mut self, backup: Backup) {
        let Backup { entrusted, remembered, in_old_copies, lacked, damage, read, at_stake } = backup;
        (self.damage, self.forgotten_targets) = (damage, self.ever_spoilt.clone());
        self.on_lost_disks.merge(&self.entrusted);
        self.arrivals.look_again();
        (self.returns, self.withdrawn) = Default::default();
        (self.entrusted, self.remembered, self.lacked, self.lost_a_disk) = (entrusted, remembered, lacked, true);
        (self.in_old_copies, self.read, self.at_stake) = (in_old_copies, read, at_stake);
    }

    /// It is admitted again after a removal, with the newest `cut`. The other peers have never had more than `elsewhere`.
    pub fn readmitted(&mut self, cut: &Version, elsewhere: &Version) {
        let cut = &*self.renumberings.first_ids(cut);
        self.lacked.merge(&self.saved.without(elsewhere));
        let edits = self.returns.iter().fold(self.remembered.without(cut), |edits, back| edits.without(&back.edits));
        self.returns.push(Return { edits, cut: cut.clone() });
    }

    /// It has read that this checkpoint is stable. Only what it acknowledged before `now` counts as earlier.
    pub fn read_stable(&mut self, now: Time, stable: &Checkpoint) {
        // It may have read of that and caught up in one poll.
        let earlier = self.acknowledged.iter().rfind(|&&(at, _)| at < now);
        // What a lost disk acknowledged holds nothing back for the one that replaced it.
        if stable.index > earlier.map_or(Index(0), |&(_, checkpoint)| checkpoint) || self.lost_a_disk {
            self.passed_by = stable.cut.clone();
        }
    }

    /// It has read the ledger this far.
    pub fn has_read(&mut self, now: Time, read: Index, stable: &Checkpoint) {
        self.read_stable(now, stable);
        self.read = read;
    }

    /// All that it is known to have had on its present disk, and on earlier ones.
    pub fn ever_held(&self) -> impl Iterator<Item = Span> {
        self.entrusted.spans().chain(self.on_lost_disks.spans())
    }

    pub fn audit(&mut self, audit: Audit) {
        self.audits.push(audit);
    }

    /// An operator here asks that the peer of this name be removed or revoked.
    pub fn removal_asked(&mut self, name: &str) {
        self.removals_asked.push(name.to_owned());
    }

    pub fn removal_agreed(&mut self, name: &str) {
        self.removals_agreed.push(name.to_owned());
    }

    pub fn saved_ids(&self) -> &Version {
        &self.saved
    }

    pub fn has_lost_a_disk(&self) -> bool {
        self.lost_a_disk
    }

    pub fn saved_count(&self) -> u64 {
        self.saved_count
    }

    pub fn audit_count(&self) -> usize {
        self.audits.len()
    }

    /// The newest checkpoint that it has ever acknowledged.
    pub fn newest_acknowledged(&self) -> Index {
        self.acknowledged.last().map_or(Index(0), |&(_, checkpoint)| checkpoint)
    }

    /// The document and the ids of each edit that it has called saved, in no order.
    pub fn saved_edits(&self) -> impl Iterator<Item = (&Arc<str>, Span)> {
        self.histories.iter().flat_map(|(doc, bytes)| {
            let saved = Entry::read_all(bytes).filter(|entry| matches!(entry.origin, Origin::Saved { .. }));
            saved.map(move |entry| (doc, entry.span()))
        })
    }

    pub(super) fn documents(&self) -> impl Iterator<Item = &Arc<str>> {
        let unclaimed = self.unclaimed.values().map(|(doc, ..)| doc);
        self.histories.keys().chain(unclaimed).chain(self.audits.iter().map(|audit| &audit.doc))
    }

    pub(super) fn never_saved(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.rejected.clone().into_iter().chain([("unanswered", self.asked.len() as u64)])
    }

    fn write(&mut self, doc: &Arc<str>, at: Time, origin: Origin, change: &Change) {
        if !self.histories.contains_key(doc) {
            self.histories.insert(Arc::from(&**doc), Vec::new());
        }
        Entry::write(self.histories.get_mut(doc).expect("made above"), at, origin, &change.edits);
    }
}
