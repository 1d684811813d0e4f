//! Finding out which of this peer's own edits damage has taken. That needs the ledger, so a start cannot do it.

use crate::api::Lost;
use crate::change::DocId;
use crate::documents::stranded::{self, Fidelity};
use crate::documents::{Documents, Transition, replace_visible};
use crate::env::Env;
use crate::reports::Reports;
use driftline_text::{Document, Version};

/// After new damage, names each saved edit that is gone, and stops showing any old copy that still has one.
///
/// Such a copy outlasts a start only if the base is damaged too. Its user would take the edit for safe, and dismiss the loss.
pub fn audit(env: &mut Env, documents: &mut Documents, reports: &mut Reports) {
    if !reports.losses.is_unaudited() {
        return;
    }
    for doc in Vec::from_iter(documents.stranded.docs()) {
        let provenance = &documents.stranded[doc].provenance;
        if provenance.fidelity != Fidelity::Reconstructed || provenance.level > documents.progress.newest().index {
            continue;
        }
        let copy = stranded::old_copy(&mut env.store, doc);
        if has_a_lost_edit(documents, doc, &copy) {
            env.counts.bump("old copy hidden for a lost edit");
            reports.losses.report_once(env, documents.identity(doc), Lost::Text(copy.text()));
            let changes = stranded::changes(&mut env.store, doc);
            replace_visible(env, documents, doc, Transition::RemakeOldCopy, |env, documents| {
                let mut provenance = documents.take_provenance();
                provenance.fidelity = Fidelity::Missing;
                documents.keep_old_copy(env, &copy, &changes, provenance);
            });
        }
    }
    reports.audit_receipts(env, documents);
}

fn has_a_lost_edit(documents: &Documents, doc: DocId, copy: &Document) -> bool {
    let stranded = &documents.stranded[doc];
    let is_any_lost = |ids: &Version| {
        let unheld = ids.without(&stranded.ids).without(documents.have()).without(&documents.progress.newest().cut);
        unheld.spans().any(|ids| documents.is_ours(ids))
    };
    let by_lost_deletes = copy.rivals(|delete| !is_any_lost(&Version::from_iter([delete.into()])));
    !by_lost_deletes.deleted.is_empty()
        || [&by_lost_deletes.present, &stranded.provenance.others].into_iter().any(is_any_lost)
}
