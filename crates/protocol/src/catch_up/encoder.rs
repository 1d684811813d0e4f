//! Making what brings a neighbour's base up to date, or one step nearer to that.

use super::chain::next_part;
use super::net_change::{Form, NetChange, Priority, Recipient};
use super::thin;
use crate::change::{DocId, Index};
use crate::cleanup::compact;
use crate::documents::{Condition, Documents, WholeRoot, preview};
use crate::env::Env;
use crate::ledger::Checkpoint;
use crate::reports::Reports;
use driftline_text::Version;
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

/// The images that are being sent, by document, checkpoint and purge. A gateway sends each to its whole site at once.
#[derive(Default)]
pub struct Encoder(BTreeMap<(DocId, Index, Index), Weak<Vec<u8>>>);

impl Encoder {
    /// None if the base is damaged.
    pub fn net_change(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        reports: &mut Reports,
        doc: DocId,
        recipient: Recipient,
    ) -> Option<NetChange> {
        if let Some(at) = documents.previews.at(doc).cloned() {
            // A preview can only be passed on whole, since it lacks markers that a net change might count on.
            let (text, nothing) = (preview::load(&mut env.store, doc), Version::default());
            return Some(match recipient.takes_images {
                true => NetChange::whole_preview(at, Form::PreviewImage, text.snapshot_fast()),
                false => {
                    NetChange::whole_preview(at.clone(), Form::PreviewDelta, text.delta(&nothing, &at.cut, &nothing))
                }
            });
        }
        let (meta, level) = (&documents.catalog[doc], documents.level(doc).clone());
        if meta.condition() == Condition::Incomplete {
            return None;
        }
        // Each compaction of a base with segments adds one, so that waits until the others have been sent.
        if meta.base.purged < documents.purge_level(doc).index
            || (!meta.base.has_segments() && meta.base.at < level.index)
        {
            compact(env, documents, reports, doc)?;
        }
        if !documents.catalog[doc].base.has_segments() {
            let root = WholeRoot { at: level, purged: documents.purge_level(doc).clone() };
            return self.whole_root(env, documents, doc, root, recipient);
        }
        if let Some(preview) = thin::of_segments(env, documents, doc, recipient) {
            return Some(preview);
        }
        let root = documents.stored(env, doc).segments(|_, it| Ok((it.root_at, it.whole_root.clone())))?;
        let is_a_step = |root: &WholeRoot| {
            root.at.index >= recipient.least && documents.progress.write_offs(root.at.index, level.index).is_empty()
        };
        if let Some(root) = root.1.filter(|it| recipient.level.index < root.0 && is_a_step(it)) {
            return self.whole_root(env, documents, doc, root, Recipient { priority: Priority::Low, ..recipient });
        }
        let (part, ends_base) = next_part(env, documents, doc, recipient)?;
        if !ends_base || documents.catalog[doc].base.at == level.index {
            return Some(part);
        }
        compact(env, documents, reports, doc)?;
        match documents.catalog[doc].base.at == level.index {
            true => self.net_change(env, documents, reports, doc, recipient),
            false => Some(part),
        }
    }

    /// For a root that is a base in its own right.
    fn whole_root(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        doc: DocId,
        WholeRoot { at, purged }: WholeRoot,
        recipient: Recipient,
    ) -> Option<NetChange> {
        if recipient.takes_images {
            self.0.retain(|_, bytes| bytes.strong_count() > 0);
            let key = (doc, at.index, purged.index);
            let bytes = match self.0.get(&key).and_then(Weak::upgrade) {
                Some(bytes) => bytes,
                None => Arc::new(documents.stored(env, doc).root_image()?),
            };
            self.0.insert(key, Arc::downgrade(&bytes));
            return Some(NetChange { since: Checkpoint::default(), at, purged, form: Form::Image, bytes });
        }
        let root = documents.stored(env, doc).root()?;
        let since = recipient.delta_since(documents, &at, &purged);
        let change = NetChange { since, at, purged, form: Form::Delta, bytes: Arc::default() };
        thin::of_document(env, doc, &root, &change, recipient, 0).or_else(|| {
            let bytes = root.into_delta(&change.since.cut, &change.at.cut, &change.purged.cut).into();
            Some(NetChange { bytes, ..change })
        })
    }
}

/// What a newcomer is sent of a damaged document, which must not hold it up. None if it is not damaged.
pub fn missing(documents: &Documents, doc: DocId) -> Option<NetChange> {
    let (meta, at, (since, purged, bytes)) =
        (&documents.catalog[doc], documents.level(doc).clone(), Default::default());
    let is_missing = meta.is_damaged() && at.index >= meta.least_base();
    is_missing.then_some(NetChange { since, at, purged, form: Form::Missing, bytes })
}
