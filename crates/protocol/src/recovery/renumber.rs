//! Giving stranded changes the new ids that a claim has announced for them, so that all their holders agree.

use super::order::in_causal_order;
use crate::api::Observation;
use crate::change::DocId;
use crate::documents::stranded::{self, Fidelity};
use crate::documents::{Documents, Transition, replace_visible};
use crate::env::Env;
use crate::ledger::Ledger;
use driftline_text::Renumbering;

/// Follows a reading of the ledger, once the dead are withdrawn. A start goes through all its renumberings again, since it
/// may have stranded a change from long ago.
pub fn read_renumberings(env: &mut Env, documents: &mut Documents, ledger: &Ledger) {
    for renumbering in documents.read_renumberings(ledger) {
        for doc in Vec::from_iter(documents.stranded.docs()) {
            renumber_stranded(env, documents, doc, &renumbering);
        }
        env.effects.observe(|| Observation::Renumbered(renumbering));
    }
}

pub(super) fn renumber_stranded(env: &mut Env, documents: &mut Documents, doc: DocId, renumbering: &Renumbering) {
    let mut changes = stranded::changes(&mut env.store, doc);
    if !changes.iter().flat_map(|change| &change.edits).any(|edit| renumbering.touches(edit)) {
        return;
    }
    env.counts.bump("stranded changes renumbered");
    changes.iter_mut().flat_map(|change| &mut change.edits).for_each(|edit| renumbering.edit(edit));
    let (changes, copy) = (in_causal_order(changes), renumbering.document(&stranded::old_copy(&mut env.store, doc)));
    replace_visible(env, documents, doc, Transition::RemakeOldCopy, |env, documents| {
        let mut provenance = documents.take_provenance();
        provenance.renumber(renumbering);
        if copy.is_err() {
            provenance.fidelity = Fidelity::Missing;
        }
        documents.keep_old_copy(env, &copy.unwrap_or_default(), &changes, provenance);
    });
}
