//! Giving stranded changes the new ids that a claim has announced for them, so that all their holders agree.

use super::order::in_causal_order;
use crate::api::Observation;
use crate::change::DocId;
use crate::documents::stranded::{self, Fidelity};
use crate::documents::{Documents, Transition, replace_visible};
use crate::env::Env;
use crate::ledger::Ledger;
use driftline_text::Renaming;

/// Follows a reading of the ledger, once the dead are withdrawn. A start goes through all its renamings again, since it
/// may have stranded a change from long ago.
pub fn read_renames(env: &mut Env, documents: &mut Documents, ledger: &Ledger) {
    for renaming in documents.read_renames(ledger) {
        for doc in Vec::from_iter(documents.stranded.docs()) {
            rename_stranded(env, documents, doc, &renaming);
        }
        env.effects.observe(|| Observation::Renamed(renaming));
    }
}

pub(super) fn rename_stranded(env: &mut Env, documents: &mut Documents, doc: DocId, renaming: &Renaming) {
    let mut changes = stranded::changes(&mut env.store, doc);
    if !changes.iter().flat_map(|change| &change.edits).any(|edit| renaming.touches(edit)) {
        return;
    }
    env.counts.bump("stranded changes renamed");
    changes.iter_mut().flat_map(|change| &mut change.edits).for_each(|edit| renaming.edit(edit));
    let (changes, copy) = (in_causal_order(changes), renaming.document(&stranded::old_copy(&mut env.store, doc)));
    replace_visible(env, documents, doc, Transition::RemakeOldCopy, |env, documents| {
        let mut provenance = documents.take_provenance();
        provenance.rename(renaming);
        if copy.is_err() {
            provenance.fidelity = Fidelity::Missing;
        }
        documents.keep_old_copy(env, &copy.unwrap_or_default(), &changes, provenance);
    });
}
