//! The peer's part in the documents' history, which its driver keeps.

use super::replica::Replica;
use super::{Inspector, Peer, filing};
use crate::api::{Rejection, Reply, Revision};
use crate::chronicle::{Chapter, Checksum, Note, Sink};
use crate::documents::open_chapter;
use crate::erasures;

/// Has `peer`, which was just opened, tell `sink` what a history needs. It may call that at any time, even before a commit.
pub fn keep_history(peer: &mut Peer, sink: Sink) {
    let catalog = &peer.replica.documents.catalog;
    let bases = catalog.ordinary_docs().map(|doc| (catalog[doc].identity.text(), catalog[doc].base.at)).collect();
    peer.env.chronicler.attach(sink);
    peer.env.chronicler.tell(Note::Opened { bases, may_be_old: peer.env.disk_age.may_be_old() });
    for (doc, meta) in catalog.iter().filter(|&(doc, meta)| !meta.exists() && catalog.has_number(doc)) {
        if !peer.replica.documents.is_selected(doc) {
            peer.env.chronicler.tell(Note::Dropped(meta.identity.text()));
        }
    }
}

/// The newest part of a document's history, which is still in its journal.
pub struct Recent {
    /// It ends with the text that a read would give.
    pub chapter: Chapter,
    /// Of that text.
    pub revision: Revision,
    /// An operator has had the history erased, and that is not finished. Nothing older may be shown.
    pub is_being_erased: bool,
}

impl Recent {
    /// It loads the document. With `for_patches`, an edit can then name the revision as its base.
    pub fn of(Inspector(peer, lookup): &mut Inspector, name: &str, for_patches: bool) -> Result<Recent, Rejection> {
        let doc = lookup.readable(peer, name)?;
        let (env, Replica { documents, eraser, .. }) = (&mut peer.env, &mut peer.replica);
        let mut chapter = open_chapter(env, documents, doc).ok_or(Rejection::Damaged)?;
        if for_patches {
            documents.view_to_read(env, doc)?;
        }
        env.chronicler.end_burst(doc);
        let is_being_erased = eraser.is_pending(doc);
        if is_being_erased {
            (chapter.before, chapter.steps, chapter.words) = (Checksum::of(&chapter.text), Vec::new(), String::new());
        }
        Ok(Recent { chapter, revision: documents.catalog[doc].revision, is_being_erased })
    }

    /// Somebody is looking at the document, so its next change gets a time of its own. Returns its identity.
    pub fn note_look(Inspector(peer, lookup): &mut Inspector, name: &str) -> Result<std::sync::Arc<str>, Rejection> {
        let doc = lookup.readable(peer, name)?;
        peer.env.chronicler.end_burst(doc);
        Ok(peer.replica.documents.identity(doc).text())
    }
}

pub(super) fn erase(peer: &mut Peer, name: &str) -> Result<Reply, Rejection> {
    filing::require_standing(peer, true)?;
    let doc = peer.readable(name)?;
    let Replica { documents, recovery, names, .. } = &mut peer.replica;
    erasures::order(&mut peer.env, documents, recovery, names, doc).map(|()| Reply::Done)
}

/// In each poll.
pub(super) fn advance(peer: &mut Peer) {
    let Replica { documents, names, seals, eraser, .. } = &mut peer.replica;
    if let Some(ledger) = peer.council.ledger() {
        eraser.advance(&mut peer.env, documents, names, seals, ledger);
    }
}
