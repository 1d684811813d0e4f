//! Making a [preview](crate::documents::preview): a base without the markers that its receiver has no use for yet.

use super::net_change::{Form, NetChange, Priority, Recipient};
use crate::change::{DocId, Index};
use crate::documents::{Documents, Keep, Segments, journal};
use crate::env::Env;
use crate::ledger::Checkpoint;
use driftline_text::Document;

/// `copy` as a preview, if that is enough smaller than `change` would be. It lacks so many `dropped` markers already.
pub(super) fn of_document(
    env: &mut Env,
    doc: DocId,
    copy: &Document,
    NetChange { since, at, purged, .. }: &NetChange,
    recipient: Recipient,
    dropped: u64,
) -> Option<NetChange> {
    if !is_worth_trying(env, recipient, copy.markers() + dropped) {
        return None;
    }
    // The neighbour's user may have typed next to anything that it saw.
    let mut kept = recipient.have.clone();
    kept.merge(&since.cut);
    let anchors = journal::anchors_within(&mut env.store, doc, &at.cut);
    let (Recipient { level, shown, have, .. }, markers, mut copy) = (recipient, copy.markers() + dropped, copy.clone());
    if shown.index > level.index && have.includes(&shown.cut) {
        // It has acknowledged an earlier preview, and never saw the text that had gone by then.
        let mut seen = anchors.clone();
        seen.merge(&since.cut);
        copy = copy.thinned(&seen, |delete| shown.cut.contains(delete));
    }
    let unseen = copy.markers_outside(&kept) + markers - copy.markers();
    if !is_worth_trying(env, recipient, unseen) {
        return None;
    }
    kept.merge(&anchors);
    let thin = copy.thinned(&kept, |delete| at.cut.contains(delete)).forgetting_deletes(&kept);
    let bytes = thin.into_delta(&since.cut, &at.cut, &purged.cut).into();
    let preview =
        NetChange { since: since.clone(), at: at.clone(), purged: purged.clone(), form: Form::PreviewDelta, bytes };
    is_worth_sending(env, recipient, &preview, unseen).then_some(preview)
}

/// The same for a base that has segments, which is made from their summaries.
pub(super) fn of_segments(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    recipient: Recipient,
) -> Option<NetChange> {
    let (level, at) = (recipient.level, documents.level(doc).clone());
    let lacked = |it: &Segments| it.iter().skip(it.count_within(level.index)).map(|info| info.bytes).sum::<u64>();
    let (root_at, whole_root, lacked_bytes) =
        documents.stored(env, doc).segments(|_, it| Ok((it.root_at, it.whole_root.clone(), lacked(it))))?;
    let has_root =
        level.index >= root_at.max(Index(1)) && documents.progress.write_offs(level.index, at.index).is_empty();
    // A marker costs about a byte for each character that it stands for.
    let unseen = if has_root {
        lacked_bytes + documents.catalog[doc].journal.deleted
    } else {
        documents.catalog[doc].base.markers
    };
    if !is_worth_trying(env, recipient, unseen) {
        return None;
    }
    let mut kept = recipient.have.without(&level.cut);
    if recipient.shown.index > level.index {
        // It counts an earlier preview's edits among those that it has, but it never saw the text that had gone by then.
        kept = kept.without(&documents.stored(env, doc).gone_by(recipient.shown.index)?);
    }
    kept.merge(&journal::anchors_within(&mut env.store, doc, &at.cut));
    if has_root {
        let net = documents.stored(env, doc).net_change(&level.cut, Some(&at), Keep::Also(&kept))?.thinned(&kept);
        let (since, purged, bytes) = (level.clone(), Checkpoint::default(), net.to_bytes().into());
        let preview = NetChange { since, at, purged, form: Form::PreviewSegment, bytes };
        return (preview.is_within(&env.thresholds.limits) && is_worth_sending(env, recipient, &preview, unseen))
            .then_some(preview);
    }
    let copy = documents.stored(env, doc).copy_at(&at, Keep::Also(&kept))?;
    let (since, purged) = match whole_root {
        Some(root) => (recipient.delta_since(documents, &at, &root.purged), root.purged),
        None => Default::default(),
    };
    let change = NetChange { since, at, purged, form: Form::PreviewDelta, bytes: Default::default() };
    of_document(env, doc, &copy, &change, recipient, copy.dropped_markers())
}

fn is_worth_trying(env: &Env, recipient: Recipient, unseen_markers: u64) -> bool {
    recipient.priority != Priority::Low && unseen_markers > env.thresholds.preview_markers
}

fn is_worth_sending(env: &Env, recipient: Recipient, preview: &NetChange, unseen_markers: u64) -> bool {
    let most_bytes = unseen_markers * if recipient.priority == Priority::High { 3 } else { 1 };
    preview.bytes.len() as u64 <= most_bytes || env.thresholds.preview_markers == 0
}
