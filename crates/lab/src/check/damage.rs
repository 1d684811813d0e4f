//! Damage excuses only an edit whose own bytes, or whose commit, it has spoilt. And no such loss is silent.

use super::history::{History, Original};
use super::survival::Fates;
use super::{Evidence, LastLook, show};
use driftline_protocol::api::{Loss, Lost};
use driftline_text::{Edit, Version};

/// What damage has done to a peer's present disk, as a reading of its bytes before and after shows.
#[derive(Clone, Default)]
pub struct Damage {
    pub is_any: bool,
    /// The changes that could be read before, and not after.
    pub spoilt: Version,
    /// Those that can still be read, but the name of their document cannot.
    pub nameless: Version,
    /// The peer's own edits from before damage that may have taken reports, or what they are made from.
    pub unreportable: Version,
}

impl Damage {
    /// The changes that the disk no longer answers for.
    pub fn excused(&self) -> Version {
        let mut excused = self.spoilt.clone();
        excused.merge(&self.nameless);
        excused
    }
}

/// For each saved edit that damage has destroyed, whoever lost it must say so, and hand back what it could read.
pub fn check(doc: &str, evidence: &Evidence, history: &History, fates: &Fates) -> Result<(), String> {
    for (peer, look) in evidence.looks() {
        let (damage, name) = (&evidence.records[peer].damage, evidence.name(peer));
        // Text that was written off comes back as a loss too.
        let has_written_off = !evidence.annals.chronicle().write_offs.is_empty();
        let needs_damage = |loss: &&Loss| !(has_written_off && matches!(loss.what, Lost::Text(_)));
        if let Some(loss) = look.losses.iter().find(needs_damage).filter(|_| !damage.is_any) {
            return Err(format!("{name} reports {loss:?}, and its disk was never damaged"));
        }
        for original in
            history.originals.iter().filter(|original| damage.is_any && fates.destroyed.covers(original.ids))
        {
            let is_about_it = |loss: &Loss| loss.what != Lost::Records && loss.doc.as_ref().is_none_or(|it| it == doc);
            if damage.spoilt.covers(original.ids) && !look.losses.iter().any(is_about_it) {
                return Err(format!("{name} lost {} in {doc} to damage, and reports no loss", show(original.ids)));
            }
            if damage.nameless.covers(original.ids) && !is_handed_back(original, history, look) {
                return Err(format!("{name} could read {} in {doc}, and did not hand it back", show(original.ids)));
            }
        }
    }
    Ok(())
}

/// Whether one report has the characters of each of its inserts, in their order, but for those that some edit deleted.
fn is_handed_back(original: &Original, history: &History, look: &LastLook) -> bool {
    let deletes = history.originals.iter().flat_map(|original| &original.entry.edits);
    let deleted: Version = deletes.filter(|edit| matches!(edit, Edit::Delete { .. })).flat_map(Edit::names).collect();
    let mut live = Vec::new();
    for edit in &original.entry.edits {
        let Edit::Insert { id, text, .. } = edit else { continue };
        live.push(Vec::from_iter((0..).zip(text.chars()).filter(|&(offset, _)| !deleted.contains(id.plus(offset)))));
    }
    let has_it = |text: &str| {
        live.iter().all(|insert| {
            let mut rest = text.chars();
            insert.iter().all(|&(_, character)| rest.any(|it| it == character))
        })
    };
    look.losses.iter().any(|loss| matches!(&loss.what, Lost::Text(text) if has_it(text)))
}
