//! Going on when this disk's bases are of checkpoints that no ledger has any longer.
//!
//! That takes two blows: this peer's ledger is destroyed, and the only voter goes back to before those checkpoints. No neighbour
//! can then send a base as new as the ones here, and nothing says which edits those hold.

use crate::api::Lost;
use crate::change::Index;
use crate::documents::{Documents, drop_written_off, erase_if_unwritten};
use crate::env::{DocEvent, Env};
use crate::naming::is_hidden;
use crate::reports::Reports;

/// Hands their text to the user, and drops them. The council must just have shown that this peer's ledger is its newest.
pub fn drop_later_bases(env: &mut Env, documents: &mut Documents, reports: &mut Reports) {
    let newest = documents.progress.newest().index;
    for doc in Vec::from_iter(documents.catalog.docs_where(|meta| meta.least_base() > newest)) {
        env.counts.bump("base of a lost history dropped");
        let identity = documents.identity(doc).clone();
        let text = documents.load_base_as_it_is(env, doc).map(|base| base.text());
        match text.filter(|_| !is_hidden(&identity)) {
            Some(text) => reports.losses.report_once(env, &identity, Lost::Text(text)),
            None => reports.losses.report_once(env, &identity, Lost::Unknown),
        }
        drop_written_off(env, documents, doc, Index(u64::MAX));
        if !documents.stranded.contains(doc) {
            erase_if_unwritten(env, documents, doc);
        }
    }
    env.effects.raise(DocEvent::Retracted);
}
