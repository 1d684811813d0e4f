//! Protected folders: a peer refuses its clients' changes in a folder of which it is no editor.
//!
//! Only requests are checked, and never what comes from other peers. So an edit that was saved before its peer had heard of
//! the protection is delivered like any other, and no two peers can disagree about a text because of it.

use super::known_tables::KnownProtections;
use super::{Inspector, Peer};
use crate::api::{Filing, Protection, Rejection};
use crate::change::DocId;
use crate::hidden;
use crate::identity::PeerId;
use crate::naming::{composed, table_of};
use std::collections::{BTreeMap, BTreeSet};

fn admits(protection: &Protection, peer: &Peer) -> bool {
    let is_named = |me| protection.members.iter().any(|&editor| heir_of(editor, peer) == me);
    peer.me().is_some_and(|me| is_named(me.id) || protection.sites.contains(&me.profile.site))
}

/// An operator names an editor by its name, so a laptop that takes over the name takes over the right.
fn heir_of(editor: PeerId, peer: &Peer) -> PeerId {
    let roster = peer.council.ledger().map(|ledger| ledger.roster());
    let heir = roster.and_then(|all| all.by_name(&all.get(editor).filter(|it| it.standing.is_final())?.profile.name));
    heir.map_or(editor, |heir| heir.id)
}

fn refresh(peer: &mut Peer) {
    read_the_table(peer);
    let (known, names) = (&mut peer.protections, &peer.replica.names);
    if known.followed.replace(names.edition()) == Some(names.edition()) {
        return;
    }
    let mut all = BTreeMap::from_iter(known.written.iter().map(|it| (it.folder.clone(), it.clone())));
    for it in &known.written {
        let older = it.namesakes.iter().flat_map(|it| names.folders_once_called(it).into_iter().chain([it.clone()]));
        for folder in &names.folders_once_called(&it.folder) - &BTreeSet::from_iter(older) {
            all.entry(folder.clone()).or_insert(Protection { folder, ..it.clone() });
        }
    }
    known.all = all.into_values().collect();
}

fn read_the_table(peer: &mut Peer) {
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
        peer.protections = KnownProtections { read: now, written: last.into_values().collect(), ..Default::default() };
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

/// To merge a protected folder with another would end its protection unnoticed, and to rename it would protect both names.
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
    let as_of_now = |it: &Protection| Protection {
        members: it.members.iter().map(|&editor| heir_of(editor, peer)).collect(),
        ..it.clone()
    };
    peer.protections.all.iter().map(|it| (as_of_now(it), admits(it, peer))).collect()
}

/// See [`Protection::namesakes`].
pub fn namesakes_of(Inspector(peer, _): &Inspector, folder: &str) -> Vec<String> {
    peer.replica.names.folders_once_called(folder).into_iter().collect()
}
