//! Making a [preview](crate::documents::preview): a base without the markers that its receiver has no use for yet.

use super::net_change::{Form, NetChange, Priority, Recipient};
use crate::change::{Change, DocId};
use crate::documents::{Documents, journal, seen_at, thin_copy_at};
use crate::env::Env;
use crate::ledger::Checkpoint;
use driftline_text::{Document, Edit, Version};

/// `base` as a preview for a neighbour that has `have`, if that is enough smaller than the net change. All but its text takes
/// `piece_bytes` at most.
pub(super) fn thin_out(
    env: &mut Env,
    doc: DocId,
    (base, piece_bytes): (&Document, u64),
    NetChange { since, at, purged, .. }: &NetChange,
    have: &Version,
    priority: Priority,
) -> Option<NetChange> {
    let few = env.thresholds.preview_markers;
    if priority == Priority::Low || base.markers() <= few {
        return None;
    }
    let mut anchors = anchors_beyond(env, doc, at);
    // The neighbour's user may have typed next to anything that it saw.
    let mut kept = have.clone();
    kept.merge(&since.cut);
    let (seen, unseen) = base.markers_after(&since.cut, &kept);
    let shared = base.markers() - unseen - seen.spans().map(|span| span.len).sum::<u64>();
    if unseen <= few {
        return None;
    }
    let none = Version::default();
    let preview = if shared > env.thresholds.many_markers {
        // As a change, it would take both ends through all the markers that they share, and then the whole site.
        anchors.merge(&seen);
        let bytes = base.thinned(&anchors, &at.cut).into_delta(&none, &at.cut, &purged.cut, &none);
        NetChange::whole_preview(at.clone(), Form::PreviewDelta, bytes)
    } else {
        kept.merge(&anchors);
        let bytes = base.thinned(&kept, &at.cut).into_delta(&since.cut, &at.cut, &purged.cut, &none).into();
        NetChange { since: since.clone(), at: at.clone(), purged: purged.clone(), form: Form::PreviewDelta, bytes }
    };
    // A marker of typing costs about a byte for each character, but that of a paste next to nothing.
    is_worthwhile(env, &preview, priority, unseen.min(piece_bytes)).then_some(preview)
}

/// The same for a base that has segments, of which the neighbour lacks so many bytes. It is made from their summaries.
pub(super) fn thin_out_segments(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    Recipient { level, shown, row, have, priority, .. }: Recipient,
    lacked_bytes: u64,
) -> Option<NetChange> {
    if priority == Priority::Low || lacked_bytes <= env.thresholds.preview_markers {
        return None;
    }
    let (at, purged, none) = (documents.level(doc).clone(), documents.purge_level(doc).clone(), Version::default());
    // The neighbour's user may have typed next to anything that it saw: in its base, in its journal, or in an earlier preview.
    let mut held = have.clone();
    held.merge(&level.cut);
    let mut seen = seen_at(env, documents, doc, level.index, Some(&held));
    if shown.index > level.index {
        seen.merge(&seen_at(env, documents, doc, shown.index, Some(&shown.cut)));
    }
    // `level` counts what was sent. A delete in it may have waited on the link, while the user typed beside its text.
    let may_lag = row < level.index;
    if may_lag {
        seen.merge(&seen_at(env, documents, doc, row, None));
    }
    let copy = thin_copy_at(env, documents, doc, &at, &seen)?;
    let mut kept = anchors_beyond(env, doc, &at);
    // The row's cut is not kept. The purged one is no newer, and the copy has few markers besides those that were seen.
    kept.merge(&copy.markers_after(if may_lag { &purged.cut } else { &level.cut }, &held).0);
    kept.merge(&copy.markers_after(&shown.cut, &shown.cut).0);
    let bytes = copy.thinned(&kept, &at.cut).into_delta(&none, &at.cut, &purged.cut, &none);
    let preview = NetChange::whole_preview(at, Form::PreviewDelta, bytes);
    let is_sent = preview.is_within(&env.thresholds.limits) && is_worthwhile(env, &preview, priority, lacked_bytes);
    env.counts.add("preview made from summaries", is_sent.into());
    is_sent.then_some(preview)
}

/// What the journalled inserts that checkpoint `at` lacks are anchored at.
fn anchors_beyond(env: &mut Env, doc: DocId, at: &Checkpoint) -> Version {
    let mut anchors = Version::default();
    let note_anchors = |change: Change| {
        let inserts = change.edits.iter().filter(|edit| matches!(edit, Edit::Insert { .. }));
        inserts.for_each(|insert| anchors.extend(insert.names()));
    };
    journal::for_each(&mut env.store, doc, |span| !at.cut.covers(span), note_anchors);
    anchors
}

fn is_worthwhile(env: &Env, preview: &NetChange, priority: Priority, marker_bytes: u64) -> bool {
    let most_bytes = if priority == Priority::High { marker_bytes * 3 } else { marker_bytes };
    preview.bytes.len() as u64 <= most_bytes || env.thresholds.preview_markers == 0
}
