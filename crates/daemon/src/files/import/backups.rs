//! A save that comes again from a backup of its folder takes effect once.
//!
//! Its edit's id is a hash of its base, its bytes and its file's time in nanoseconds, so the peer's receipt tells whether
//! it is in. But a script can write one entry to two folders within a tick of the clock, and those are two saves. So the
//! id also says whether the file is a copy, and two saves are the same only if at least one is.

use super::Importer;
use crate::client::document_path;
use crate::files::Save;
use crate::files::base::{Base, digest};
use crate::http::documents::Saved;
use anyhow::Result;
use driftline_node::hex;
use driftline_node::ids::Ids;
use driftline_node::problem::{Code, Problem};

pub(super) enum Earlier {
    /// It was imported as the edit with these ids.
    Saved(Ids),
    /// Its edit is to have this id, if any.
    Never(Option<String>),
}

enum Receipt {
    Unused,
    Of(Ids),
    /// The id cannot be used, and proves nothing.
    Spoilt,
}

impl Importer<'_> {
    pub(super) async fn earlier_import(&self, base: &Base, save: &Save) -> Result<Earlier> {
        // Where times have only whole seconds, two people may well save at the same one.
        let Some(time) = save.time.filter(|it| it.subsec_nanos() > 0 && !self.options.is_edit) else {
            return Ok(Earlier::Never(None));
        };
        let is_a_copy = save.is_backdated && self.bases.is_some_and(|bases| bases.is_a_copy(self.file));
        let facts = (&base.identity, base.digest, &base.origins, digest(&save.bytes), time);
        let mut own = None;
        for of_a_copy in [false, true] {
            let id = format!("import-{}", hex(&digest(postcard::to_allocvec(&(facts, of_a_copy))?)[..12]));
            match self.receipt(base, &id).await? {
                Receipt::Of(ids) if is_a_copy || of_a_copy => return Ok(Earlier::Saved(ids)),
                Receipt::Unused if is_a_copy == of_a_copy => own = Some(id),
                _ => {}
            }
        }
        Ok(Earlier::Never(own))
    }

    async fn receipt(&self, base: &Base, id: &str) -> Result<Receipt> {
        let question = format!("{}/edits?id={id}", document_path(&base.document(self.name)));
        match self.destination.peer.get::<Saved>(&question).await {
            // An empty edit takes one id. It may have been sent to forestall this one.
            Ok(Saved { ids, .. }) => Ok(if ids.0.len > 1 { Receipt::Of(ids) } else { Receipt::Spoilt }),
            Err(error) => match error.downcast::<Problem>()? {
                Problem { code: Code::NoSuchEdit, maybe_saved_before: false, .. } => Ok(Receipt::Unused),
                _ => Ok(Receipt::Spoilt),
            },
        }
    }
}
