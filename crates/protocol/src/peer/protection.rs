//! Protected folders: a peer refuses its clients' changes in a folder of which it is no editor.
//!
//! Only requests are checked, and never what comes from other peers. So an edit that was saved before its peer had heard of
//! the protection is delivered like any other, and no two peers can disagree about a text because of it.

use super::{Inspector, Peer};
use crate::api::{Filing, FolderMove, Protection, Rejection, Revision, Table};
use crate::change::DocId;
use crate::hidden;
use crate::identity::PeerId;
use crate::naming::{composed, table_of};
use std::collections::{BTreeMap, BTreeSet};

type Reading = (DocId, Revision);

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
    if let Some((read, lines)) = lines_if_changed(peer, &Protection::TABLE, peer.protections.read) {
        let parsed = lines.iter().filter_map(|line| Protection::parse(&line.text));
        let last = BTreeMap::from_iter(parsed.map(|it| (it.folder.clone(), it)));
        let known = &mut peer.protections;
        (known.read, known.written, known.followed) = (Some(read), last.into_values().collect(), None);
    }
    if !peer.protections.written.is_empty() {
        read_the_moves(peer);
    }
    let edition = peer.replica.names.edition();
    if peer.protections.followed.replace(edition) == Some(edition) {
        return;
    }
    let written = &peer.protections.written;
    let mut all = BTreeMap::from_iter(written.iter().map(|it| (it.folder.clone(), it.clone())));
    for it in written {
        for folder in followers(peer, it) {
            all.entry(folder.clone()).or_insert(Protection { folder, ..it.clone() });
        }
    }
    peer.protections.all = all.into_values().collect();
}

fn read_the_moves(peer: &mut Peer) {
    if let Some((read, lines)) = lines_if_changed(peer, &FolderMove::TABLE, peer.protections.moves_read) {
        let moves = lines.iter().filter_map(|line| FolderMove::parse(&line.text)).collect();
        let known = &mut peer.protections;
        (known.moves_read, known.moves, known.followed) = (Some(read), moves, None);
    }
}

/// None also while it is damaged.
fn lines_if_changed(peer: &mut Peer, table: &Table, read: Option<Reading>) -> Option<(Reading, Vec<hidden::Line>)> {
    let (documents, closings) = (&mut peer.replica.documents, peer.replica.names.closings());
    let is_the_table = |&&doc: &&DocId| {
        let identity = documents.identity(doc);
        table_of(identity) == Some((table.name, None)) && !closings.is_closed(identity)
    };
    let doc = *peer.tables.docs(documents).iter().find(is_the_table)?;
    let now = Some((doc, documents.catalog[doc].revision)).filter(|&now| Some(now) != read)?;
    Some((now, hidden::lines(&mut peer.env, documents, doc).ok()?))
}

/// What peers that had not heard of the protection have renamed its folder to.
fn followers(peer: &Peer, it: &Protection) -> BTreeSet<String> {
    let mut renamed = BTreeSet::<String>::new();
    for crossed in peer.protections.moves.iter().filter(|one| !it.known_moves.contains(&one.id)) {
        let moved_on = renamed.into_iter().map(|folder| crossed.name_for(&folder).unwrap_or(folder));
        renamed = moved_on.chain(crossed.name_for(&it.folder)).collect();
    }
    // A build before 0.14 has recorded its renames only in the documents' lines.
    let names = &peer.replica.names;
    let older = it.namesakes.iter().flat_map(|it| names.folders_once_called(it).into_iter().chain([it.clone()]));
    let older = BTreeSet::from_iter(older);
    // Nor does such a build say which moves it knows, but by their names.
    renamed.retain(|folder| !it.known_moves.is_empty() || !older.contains(folder));
    renamed.extend(&names.folders_once_called(&it.folder) - &older);
    renamed.remove(&it.folder);
    renamed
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

/// The other folders that are protected for the sake of this line.
pub fn followers_of(Inspector(peer, _): &mut Inspector, protection: &Protection) -> BTreeSet<String> {
    refresh(peer);
    followers(peer, protection)
}

/// The protection as it is to be written now, so that it follows none of the renames that this peer knows of.
pub fn knowing_all_renames(Inspector(peer, _): &mut Inspector, protection: Protection) -> Protection {
    read_the_moves(peer);
    let away = peer.protections.moves.iter().filter(|it| it.name_for(&protection.folder).is_some());
    let namesakes = peer.replica.names.folders_once_called(&protection.folder).into_iter().collect();
    Protection { namesakes, known_moves: away.map(|it| it.id).chain([0]).collect(), ..protection }
}
