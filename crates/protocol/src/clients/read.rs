//! Questions about documents. They may load one, and change nothing that a client could see.

use crate::api::{Listing, Rejection};
use crate::change::{DocId, is_valid_name};
use crate::documents::leading;
use crate::documents::{Documents, Measurement, ViewState, Visible};
use crate::env::Env;
use crate::identity::PeerId;
use driftline_text::{Document, Span};

/// The number of a document that exists.
pub fn existing(documents: &Documents, name: &str) -> Result<DocId, Rejection> {
    if !is_valid_name(name) {
        return Err(Rejection::BadName);
    }
    documents.catalog.find(name).filter(|&doc| documents.catalog[doc].exists()).ok_or(Rejection::NoSuchDocument)
}

/// Looks at the visible copy without keeping a view for it.
pub fn look_at<T>(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    look: impl FnOnce(&Document) -> T,
) -> Result<T, Rejection> {
    match documents.views.get(doc) {
        Some(view) if view.state == ViewState::Frozen => Err(Rejection::Damaged),
        Some(view) if view.state == ViewState::Live => Ok(look(&view.document)),
        _ => documents.visible_copy(env, doc).as_ref().map(look).ok_or(Rejection::Damaged),
    }
}

/// Who wrote the text, stretch by stretch.
pub fn authors(env: &mut Env, documents: &mut Documents, doc: DocId) -> Result<Vec<(PeerId, usize)>, Rejection> {
    let by_stream = look_at(env, documents, doc, Document::authors)?;
    let same_peer = by_stream.chunk_by(|a, b| PeerId::author_of(a.0) == PeerId::author_of(b.0));
    Ok(same_peer.map(|runs| (PeerId::author_of(runs[0].0), runs.iter().map(|run| run.1).sum())).collect())
}

/// Exact, so it loads a document that has changed since it was last listed.
pub fn listing(env: &mut Env, documents: &mut Documents, doc: DocId) -> Listing {
    let (meta, purged) = (&documents.catalog[doc], documents.purge_level(doc).index);
    let (revision, of_base) = (meta.revision, (meta.base.live_bytes, meta.base.markers));
    let (live_bytes, markers) = match meta.measured {
        _ if meta.is_clean() && documents.visible(doc) == Visible::Base => of_base,
        Some(it) if it.revision == revision && (it.purged == purged || it.markers == 0) => (it.live_bytes, it.markers),
        _ => {
            let measure = |text: &Document| (text.live_bytes() as u64, text.markers() + text.dropped_markers());
            let (live_bytes, markers) = look_at(env, documents, doc, measure).unwrap_or(of_base);
            let measured = Measurement { revision, purged, live_bytes, markers };
            documents.catalog[doc].measured = documents.views.get(doc).is_none().then_some(measured);
            (live_bytes, markers)
        }
    };
    Listing { name: documents.name(doc).clone(), live_bytes, markers, changed: documents.catalog[doc].edited }
}

/// Whether a read would include the edit that was saved under these ids.
pub fn shows(documents: &Documents, doc: DocId, ids: Span) -> bool {
    let ids = documents.renames.current(ids);
    if documents.shows_old_copy(doc) {
        return documents.stranded[doc].shows(ids);
    }
    if let Some(lead) = documents.leads.get(doc) {
        return lead.shows(ids) || leading::level(documents, lead).cut.touches(ids);
    }
    documents.holds(doc, ids) && !documents.previews.hides(doc, ids) && !documents.catalog[doc].is_damaged()
}

/// In all documents, in memory or on disk. Deletes that are not compacted yet count in full.
pub fn markers(documents: &Documents) -> u64 {
    let on_disk = |doc: DocId| documents.catalog[doc].base.markers + documents.catalog[doc].journal.deleted;
    let only_in_views = documents.views.iter().map(|(doc, view)| view.markers().saturating_sub(on_disk(doc)));
    documents.catalog.iter().map(|(doc, _)| on_disk(doc)).chain(only_in_views).sum()
}
