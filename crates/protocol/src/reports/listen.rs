//! Hearing what has become of edits. The modules that make, strand and issue them know nothing of reports.

use super::dropped::DroppedList;
use super::receipts::Receipt;
use super::state::Reports;
use crate::api::Cause;
use crate::documents::Documents;
use crate::env::{EditEvent, Env};
use crate::first::First;
use crate::naming::{attachments_of, is_hidden};
use crate::store::Kind;

impl Reports {
    /// Records each [`EditEvent`] since the last call. It must come before the commit, and before the reports are next asked.
    pub fn listen(&mut self, env: &mut Env, documents: &Documents) {
        while let Some(event) = env.effects.next_edit_event() {
            match event {
                EditEvent::Saved { id, doc, ids, revision, intent } => {
                    self.receipts.file(&mut env.store, env.now, Receipt::new(id, doc, First(ids), revision, intent));
                }
                EditEvent::StrandedBeside { ids, earlier, between } => {
                    self.keep_quiet_if_bystander(env, ids, &earlier, between)
                }
                EditEvent::Restored { doc, changes, cause } => {
                    self.note_restored(&mut env.store, documents, doc, changes, cause);
                }
                EditEvent::ChangedSides { doc, changes } => {
                    self.open_stranded(&mut env.store, documents, doc, changes, Cause::Waited);
                }
                EditEvent::Dropped { doc, mut changes, old_copy } => {
                    if !is_hidden(documents.identity(doc)) || attachments_of(documents.identity(doc)).is_some() {
                        DroppedList::add(&mut env.store, documents.identity(doc), &changes, &old_copy);
                        self.has_dropped = true;
                    }
                    changes.retain(|change| change.inserts());
                    self.report_dropped(env, documents, doc, changes, &old_copy);
                }
                EditEvent::Unplaced { doc, changes } => self.losses.hand_back(env, documents.identity(doc), &changes),
                EditEvent::ShutOut(doc) => self.report_refused(env, documents, doc, &documents.progress.newest().cut),
                EditEvent::Renumbered(renumbering) => self.renumber_receipts(env, documents, &renumbering),
                EditEvent::Erased(doc) => {
                    self.cases.forget(doc);
                    env.store.delete(Kind::Unreported.slot(doc.0));
                }
            }
        }
    }
}
