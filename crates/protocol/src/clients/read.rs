//! Questions about documents. They may load one, and change nothing that a client could see.

use crate::api::{Comparison, Edition, Listing, Rejection};
use crate::change::DocId;
pub use crate::documents::look_at;
pub use crate::documents::shows;
use crate::documents::{Documents, Measurement, measure};
use crate::env::Env;
use crate::first::First;
use crate::identity::PeerId;
use crate::ledger::{Bookmark, Closings, Ledger, Position};
use crate::naming::is_hidden;
use driftline_text::{Document, Span};
use std::sync::Arc;

/// The number of a document that exists.
pub fn existing(documents: &Documents, identity: &str) -> Result<DocId, Rejection> {
    documents.catalog.find(identity).filter(|&doc| documents.catalog[doc].exists()).ok_or(Rejection::NoSuchDocument)
}

/// Who wrote the text, stretch by stretch.
pub fn authors(env: &mut Env, documents: &mut Documents, doc: DocId) -> Result<Vec<(PeerId, usize)>, Rejection> {
    let by_stream = look_at(env, documents, doc, Document::authors)?;
    let same_peer = by_stream.chunk_by(|a, b| PeerId::author_of(a.0) == PeerId::author_of(b.0));
    Ok(same_peer.map(|runs| (PeerId::author_of(runs[0].0), runs.iter().map(|run| run.1).sum())).collect())
}

/// Exact, so it loads a document that has changed since it was last listed.
pub fn listing(env: &mut Env, documents: &mut Documents, doc: DocId, name: Arc<str>) -> Listing {
    let (meta, purged) = (&documents.catalog[doc], documents.purge_level(doc).index);
    let (revision, of_base) = (meta.revision, (meta.base.live_bytes, meta.base.markers));
    let (live_bytes, markers) = match meta.measured {
        _ if meta.is_clean() && !documents.visible(doc).covers_the_base() => of_base,
        Some(it) if it.revision == revision && (it.purged == purged || it.markers == 0) => (it.live_bytes, it.markers),
        _ => {
            let (live_bytes, markers) = measure(env, documents, doc).unwrap_or(of_base);
            let measured = Measurement { revision, purged, live_bytes, markers };
            documents.note_measured(doc, measured);
            (live_bytes, markers)
        }
    };
    Listing {
        name,
        identity: documents.identity(doc).text(),
        revision,
        live_bytes,
        markers,
        changed: documents.catalog[doc].edited,
    }
}

/// The text, and what it misses of the `earlier` one.
pub fn compare(
    env: &mut Env,
    documents: &mut Documents,
    ledger: Option<&Ledger>,
    closings: &Closings,
    doc: DocId,
    earlier: Option<&Edition>,
) -> Result<Comparison, Rejection> {
    let document = &documents.view_to_read(env, doc)?.document;
    let (text, last_ids) = (document.text(), Vec::from_iter(driftline_text::last_ids(document)));
    let (authors, runs) = (document.authors(), document.runs(0..document.len()));
    let runs = documents.renumberings.first_runs(runs);
    let (read, held) = (documents.progress.read(), documents.shown(doc).index);
    let (mut lacks, mut discarded) = (Vec::new(), false);
    if let Some(earlier) = earlier {
        let is_missing = |&ids: &Span| {
            let first = documents.renumberings.current(First(ids)).start;
            !last_ids.iter().any(|last| last.stream == first.stream && last.counter >= first.counter)
        };
        // After either of these, the ids stay held though their text has gone.
        let is_given_up = closings.forebears(documents.identity(doc)).any(|(_, closing)| closing.at > earlier.read);
        let has_written_off = !documents.progress.write_offs(earlier.held, read).is_empty();
        discarded = is_given_up || has_written_off && earlier.ids.iter().any(is_missing);
        lacks.extend(earlier.ids.iter().filter(|&&ids| !is_given_up && !shows(documents, doc, First(ids))));
    }
    let trail = ledger.map(Ledger::trail).unwrap_or_default();
    let is_behind = |it: &&Edition| {
        held < it.held || trail.rules_out(Bookmark { position: Position { term: it.term, index: it.held }, mark: None })
    };
    let older_text = earlier.filter(is_behind).map(|_| {
        let streams = authors.into_iter().flat_map(|(stream, len)| std::iter::repeat_n(stream, len));
        text.chars().zip(streams).filter(|&(_, stream)| !documents.streams.is_open(stream)).map(|(c, _)| c).collect()
    });
    let edition =
        Edition { ids: last_ids.into_iter().map(Span::from).collect(), read, held, term: trail.term_at(held) };
    Ok(Comparison { text, runs, revision: documents.catalog[doc].revision, edition, lacks, discarded, older_text })
}

/// In all documents, in memory or on disk. Deletes that are not compacted yet count in full.
pub fn markers(documents: &Documents) -> u64 {
    let on_disk = |doc: DocId| documents.catalog[doc].base.markers + documents.catalog[doc].journal.deleted;
    let only_in_views = documents.views.iter().map(|(doc, view)| view.markers().saturating_sub(on_disk(doc)));
    documents.catalog.iter().map(|(doc, _)| on_disk(doc)).chain(only_in_views).sum()
}

/// Those that cleanup has yet to discard from users' documents. It loads none, so one that has no view counts in full until all
/// its edits are stable.
pub fn markers_in_documents(documents: &Documents) -> u64 {
    let of_users = documents.catalog.iter().filter(|(_, meta)| !is_hidden(&meta.identity));
    let each = of_users.map(|(doc, meta)| {
        let on_disk = meta.base.markers + meta.journal.deleted;
        let is_stable = || {
            let level = documents.purge_level(doc);
            meta.base.changed <= level.index && meta.journal.tips.iter().all(|&tip| level.cut.contains(tip))
        };
        match documents.views.get(doc) {
            Some(view) => view.markers(),
            None if on_disk > 0 && is_stable() => 0,
            None => on_disk,
        }
    });
    each.sum()
}
