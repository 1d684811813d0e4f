//! Protected folders: a peer refuses its clients' changes in a folder of which it is no editor.
//!
//! Only requests are checked, and never what comes from other peers. So an edit that was saved before its peer had heard of
//! the protection is delivered like any other, and no two peers can disagree about a text because of it.

use super::known_tables::KnownProtections;
use super::{Inspector, Peer};
use crate::api::{Filing, Protection, Rejection};
use crate::change::DocId;
use crate::hidden;
use crate::naming::{composed, table_of};
use std::collections::BTreeMap;

fn admits(protection: &Protection, peer: &Peer) -> bool {
    peer.me().is_some_and(|me| protection.members.contains(&me.id) || protection.sites.contains(&me.profile.site))
}

fn refresh(peer: &mut Peer) {
    let (documents, closings) = (&mut peer.replica.documents, peer.replica.names.closings());
    let is_the_table = |&&doc: &&DocId| {
        let identity = documents.identity(doc);
        table_of(identity) == Some((Protection::TABLE.name, None)) && !closings.is_closed(identity)
    };
    let Some(&doc) = peer.tables.docs(documents).iter().find(is_the_table) else { return };
    let now = Some((doc, documents.catalog[doc].revision));
    if peer.protections.read != now
        && let Ok(lines) = hidden::lines(&mut peer.env, documents, doc)
    {
        let parsed = lines.iter().filter_map(|line| Protection::parse(&line.text));
        let last = BTreeMap::from_iter(parsed.map(|it| (it.folder.clone(), it)));
        peer.protections = KnownProtections { read: now, all: last.into_values().collect() };
    }
}

/// Fails unless this peer may change all that has these names.
pub(super) fn require_editor<T: AsRef<str>>(peer: &mut Peer, names: &[T]) -> Result<(), Rejection> {
    refresh(peer);
    refuse_any(peer, |it| names.iter().any(|name| it.covers(name.as_ref())))
}

/// The same for a document, under the name that it has now.
pub(super) fn require_editor_of(peer: &mut Peer, doc: DocId) -> Result<(), Rejection> {
    refresh(peer);
    refuse_any(peer, |it| it.covers(peer.replica.names.name_of(peer.replica.documents.identity(doc))))
}

fn refuse_any(peer: &Peer, is_touched: impl Fn(&Protection) -> bool) -> Result<(), Rejection> {
    let closed = peer.protections.all.iter().find(|it| !admits(it, peer) && is_touched(it));
    closed.map_or(Ok(()), |it| Err(Rejection::Protected(it.folder.clone())))
}

/// A protection goes by the folder's name, so to rename the folder would end it unnoticed.
pub(super) fn require_no_escape(peer: &mut Peer, filing: &Filing) -> Result<(), Rejection> {
    let Filing::MoveFolder { folder, .. } = filing else { return Ok(()) };
    refresh(peer);
    let prefix = format!("{}/", composed(folder.trim_end_matches('/')));
    let moved = peer.protections.all.iter().find(|it| format!("{}/", it.folder).starts_with(&prefix));
    moved.map_or(Ok(()), |it| Err(Rejection::StaysProtected(it.folder.clone())))
}

/// The protected folders in the order of their names, each with whether this peer is one of its editors.
pub fn protections(Inspector(peer, _): &mut Inspector) -> Vec<(Protection, bool)> {
    refresh(peer);
    peer.protections.all.iter().map(|it| (it.clone(), admits(it, peer))).collect()
}
