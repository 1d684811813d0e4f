//! Taking erased text out of reports.

use super::judge::is_in_a_write_off;
use super::log::{Entry, SLOT};
use super::state::Reports;
use crate::change::DocId;
use crate::documents::{Documents, with_visible};
use crate::env::Env;
use crate::store::{self, Entries};

impl Reports {
    /// Whether some edit to the document is kept whole, for a report that is yet to be written.
    pub fn awaits_a_look(&self, doc: DocId) -> bool {
        self.cases.docs().any(|it| it == doc)
    }

    /// A report then quotes only what still stands of its edit. One that never reached the fleet may have the only copy, and stays.
    pub fn forget_deleted_text(&mut self, env: &mut Env, documents: &mut Documents, doc: DocId) {
        let (mut all, mut has_changed) = (env.store.load_all::<Entry>(SLOT), false);
        with_visible(env, documents, doc, |documents, copy| {
            for entry in &mut all {
                let Entry::Report(report) = entry else { continue };
                let first = documents.renumberings.first(report.ids);
                let ids = documents.renumberings.current(first);
                let is_lost = self.losses.is_void(first) || is_in_a_write_off(documents, doc, first);
                if *report.doc != **documents.identity(doc) || is_lost || !documents.level(doc).cut.covers(ids) {
                    continue;
                }
                let left = Vec::from_iter(copy.stretches_of(ids).into_iter().filter_map(|it| copy.slice(it).ok()));
                let quote = left.join("…") + "…";
                if left.concat().len() < report.text.len() && quote != report.text {
                    (report.text, report.remains, has_changed) = (quote, Vec::new(), true);
                }
            }
        });
        if has_changed {
            let mut entries = Entries::default();
            all.iter().for_each(|entry| entries.push(&store::encode(entry)));
            env.store.put_entries(SLOT, entries);
        }
    }
}
