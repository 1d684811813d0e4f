//! Damage excuses only an edit whose own bytes, or whose commit, it has spoilt. And no such loss is silent.

use super::history::{History, Original};
use super::survival::Fates;
use super::{Evidence, LastLook, show, write_off};
use driftline_protocol::api::{Loss, Lost};
use driftline_text::{Edit, Span, Version};

/// What damage has done to a peer's present disk, as a reading of its bytes before and after shows.
#[derive(Clone, Default)]
pub struct Damage {
    pub is_any: bool,
    /// Text may be gone that `spoilt` does not name, such as that of a base.
    pub may_lack_text: bool,
    /// The changes that could be read before, and not after. One that a later blow found readable again is not among them.
    pub spoilt: Version,
    /// Those of them that the running peer showed at the last verdict. A stranded change is in no version of its own.
    pub still_shown: Version,
    /// Those that can still be read, but the name of their document cannot.
    pub nameless: Version,
    /// The peer's own edits from before damage that may have taken reports, or what they are made from.
    pub unreportable: Version,
    /// What each blow has spoilt, and the least number that a report of it can have. An older report is about something else.
    pub blows: Vec<(Version, u64)>,
    /// If a blow has struck since its peer last started.
    pub aftermath: Option<Aftermath>,
}

/// What a blow may yet turn out to have spoilt, if it made a hole among changes and its peer ran on.
#[derive(Clone, Default)]
pub struct Aftermath {
    /// What the disk had then. Others' changes that came later may lean on what was in the hole.
    pub had: Version,
    /// A disk without its head reads its old logs too. The running peer writes a new head, and empties those.
    pub in_old_logs: Version,
    /// Both copies of a document's name were hit.
    pub lacks_a_name: bool,
    /// Whole blobs or commits went, and a name may have been among them.
    pub has_loss: bool,
}

impl Damage {
    /// The changes that the disk no longer answers for.
    pub fn excused(&self) -> Version {
        let mut excused = self.spoilt.clone();
        excused.merge(&self.nameless);
        excused
    }

    /// Whether this report owns up to the loss of these ids in this document.
    fn is_told_by(&self, loss: &Loss, doc: &str, ids: Span) -> bool {
        let is_about_it = match loss.what {
            Lost::Edit { ids: named, .. } => return named == ids,
            Lost::Unknown | Lost::Text(_) => loss.doc.as_ref().is_none_or(|it| it == doc),
            Lost::Records
            | Lost::GivenUp(_)
            | Lost::Doubled(_)
            | Lost::MaybeDoubled(_)
            | Lost::Undeleted(_)
            | Lost::Emptied(_)
            | Lost::Differed(_) => false,
        };
        let last_blow = self.blows.iter().rfind(|(spoilt, _)| spoilt.covers(ids));
        is_about_it && last_blow.is_some_and(|&(_, least)| loss.number >= least)
    }
}

/// For each saved edit that damage has destroyed, whoever lost it must say so, and hand back what it could read.
pub fn check(doc: &str, evidence: &Evidence, history: &History, fates: &Fates) -> Result<(), String> {
    for (peer, look) in evidence.looks() {
        let (damage, name) = (&evidence.records[peer].damage, evidence.name(peer));
        // Text that was written off comes back as a loss too.
        let has_written_off = !evidence.fleet_record.agreed().write_offs.is_empty();
        let needs_damage = |loss: &&Loss| {
            let is_given_up = loss.doc.as_ref().is_some_and(|doc| evidence.fleet_record.is_given_up(doc));
            match loss.what {
                Lost::Text(_) | Lost::Undeleted(_) => !has_written_off,
                Lost::GivenUp(_) => !is_given_up,
                Lost::Emptied(_) => {
                    let is_emptied = loss.doc.as_ref().is_some_and(|doc| evidence.fleet_record.is_emptied(doc));
                    !is_emptied || !look.removals.iter().any(|it| it == name)
                }
                Lost::MaybeDoubled(_) => !evidence.records[peer].lost_a_disk,
                Lost::Unknown if has_written_off && evidence.records[peer].has_lacked_folders => false,
                Lost::Edit { .. } | Lost::Unknown | Lost::Records | Lost::Doubled(_) | Lost::Differed(_) => true,
            }
        };
        if let Some(loss) = look.losses.iter().find(needs_damage).filter(|_| !damage.is_any) {
            return Err(format!("{name} reports {loss:?}, and its disk was never damaged"));
        }
        // A revoked peer may still have a member's edit, but nobody may take it from there.
        let can_tell = look.island.is_some() && evidence.all_in_contact && !evidence.someone_is_away;
        let is_out_of_reach = |ids| can_tell && evidence.records[peer].saved.covers(ids) && !fates.held.covers(ids);
        // An edit may have come back from a neighbour, and then have been given up with its document.
        let is_given_up = |ids| write_off::given_up(&evidence.fleet_record.agreed()).covers(ids);
        let is_lost = |ids| (fates.destroyed.covers(ids) || is_out_of_reach(ids)) && !is_given_up(ids);
        for original in history.originals.iter().filter(|original| damage.is_any && is_lost(original.ids)) {
            let is_spoilt = damage.spoilt.covers(original.ids);
            let is_gone = is_spoilt && !damage.still_shown.covers(original.ids);
            if is_gone && !look.losses.iter().any(|loss| damage.is_told_by(loss, doc, original.ids)) {
                return Err(format!("{name} lost {} in {doc} to damage, and reports no loss", show(original.ids)));
            }
            if !is_spoilt && damage.nameless.covers(original.ids) && !is_handed_back(original, history, damage, look) {
                return Err(format!("{name} could read {} in {doc}, and did not hand it back", show(original.ids)));
            }
        }
    }
    Ok(())
}

/// Whether one report has each of its inserts, in order, but for what that peer could read a delete of.
fn is_handed_back(original: &Original, history: &History, damage: &Damage, look: &LastLook) -> bool {
    let readable = history.originals.iter().filter(|original| damage.nameless.covers(original.ids));
    let deletes = readable.flat_map(|it| &it.entry.edits).filter(|edit| matches!(edit, Edit::Delete { .. }));
    let deleted: Version = deletes.flat_map(Edit::names).collect();
    let is_in = |report: &str, edit: &Edit| {
        let Edit::Insert { id, text, .. } = edit else { return true };
        let mut live = (0..).zip(text.chars()).filter(|&(offset, _)| !deleted.contains(id.plus(offset)));
        let mut rest = report.chars();
        live.all(|(_, character)| rest.any(|found| found == character))
    };
    let has_it = |report: &str| original.entry.edits.iter().all(|edit| is_in(report, edit));
    look.losses.iter().any(|loss| matches!(loss, Loss { doc: None, what: Lost::Text(text), .. } if has_it(text)))
}
