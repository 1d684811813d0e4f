//! Making a [preview](crate::documents::preview): a base without the markers that its receiver has no use for yet.

use super::net_change::{Form, NetChange, Priority};
use crate::change::{Change, DocId};
use crate::documents::journal;
use crate::env::Env;
use driftline_text::{Document, Edit, Version};

/// `base` as a preview for a neighbour that has `have`, if that is enough smaller than the net change.
pub(super) fn thin_out(
    env: &mut Env,
    doc: DocId,
    base: &Document,
    NetChange { since, at, purged, .. }: &NetChange,
    have: &Version,
    priority: Priority,
) -> Option<NetChange> {
    let few = env.thresholds.preview_markers;
    if priority == Priority::Low || base.markers() <= few {
        return None;
    }
    let mut anchors = Version::default();
    let note_anchors = |change: Change| {
        let inserts = change.edits.iter().filter(|edit| matches!(edit, Edit::Insert { .. }));
        inserts.for_each(|insert| anchors.extend(insert.names()));
    };
    journal::for_each(&mut env.store, doc, |span| !at.cut.covers(span), note_anchors);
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
    // A marker costs about a byte for each character that it stands for.
    let worthwhile = preview.bytes.len() as u64 <= if priority == Priority::High { unseen * 3 } else { unseen };
    (worthwhile || few == 0).then_some(preview)
}
