//! Reading and rewriting [tables](Table) for the features above the core. Each is a [hidden](crate::hidden) document.

use super::replica::Replica;
use super::{Inspector, Peer};
use crate::api::{Firmness, Rejection, Reply, Revision, Rewrite, Table, TableEnd, TableLine};
use crate::change::{DocId, Index};
use crate::documents::look_at;
use crate::hidden;
use crate::identity::PeerId;
use crate::naming::{Identity, TYPISTS, table_identity, table_of};
use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};

/// A larger rewrite is made as several changes, in one commit.
const MOST_BYTES_IN_A_CHANGE: usize = 64 << 10;

fn identity(peer: &Peer, table: &Table) -> Identity {
    Identity::recorded(peer.replica.names.closings().current(&table_identity(table.name, table.folder.as_deref())))
}

fn is_chosen(peer: &Peer, identity: &Identity) -> bool {
    let (names, goes_with_documents) = (&peer.replica.names, table_of(identity).is_some_and(|it| it.0 == TYPISTS));
    names.chosen().covers(identity) || goes_with_documents && names.chosen_with_moved().covers(identity)
}

/// Fails unless the table's folder is held and has arrived.
fn require_here(peer: &Peer, identity: &Identity) -> Result<(), Rejection> {
    let documents = &peer.replica.documents;
    if !documents.holding.selection().covers(identity) && !is_chosen(peer, identity) {
        return Err(Rejection::NotHeld);
    }
    documents.presence_of(identity).require_come()
}

pub(super) fn rewrite(peer: &mut Peer, rewrites: &[Rewrite], needs_operator: bool) -> Result<Reply, Rejection> {
    let docs = check(peer, rewrites, needs_operator)?;
    apply(peer, rewrites, docs).map(|()| Reply::Done)
}

fn most_bytes(peer: &Peer) -> usize {
    MOST_BYTES_IN_A_CHANGE.min(peer.env.thresholds.limits.most_deleted())
}

/// For a peer whose standing lets it write. Fails unless all can be made. Returns the tables' documents, for [`apply`].
pub(super) fn check(peer: &mut Peer, rewrites: &[Rewrite], needs_operator: bool) -> Result<Vec<DocId>, Rejection> {
    if peer.is_joining() && !peer.replica.documents.progress.has_caught_up() {
        return Err(Rejection::Joining);
    }
    let most = most_bytes(peer);
    let mut docs = Vec::new();
    for Rewrite { table, add, names, .. } in rewrites {
        super::protection::require_editor(peer, if needs_operator { &[] } else { &names[..] })?;
        let identity = Identity::parse(&identity(peer, table)).ok_or(Rejection::BadName)?;
        if add.iter().any(|line| line.len() >= most || line.contains('\n')) {
            return Err(Rejection::TooLarge);
        }
        require_here(peer, &identity)?;
        is_chosen(peer, &identity).then_some(()).ok_or(Rejection::NotHeld)?;
        let doc = peer.replica.documents.intern(&mut peer.env, &identity);
        // Damage must show before the first table is changed.
        peer.replica.documents.view(&mut peer.env, doc)?;
        docs.push(doc);
    }
    Ok(docs)
}

pub(super) fn apply(peer: &mut Peer, rewrites: &[Rewrite], docs: Vec<DocId>) -> Result<(), Rejection> {
    let most = most_bytes(peer);
    let (env, Replica { documents, recovery, .. }) = (&mut peer.env, &mut peer.replica);
    for (Rewrite { remove, add, .. }, doc) in rewrites.iter().zip(docs) {
        let remove = BTreeSet::from_iter(remove.iter().map(String::as_str));
        let mut doomed = if remove.is_empty() { Vec::new() } else { hidden::lines(env, documents, doc)? };
        doomed.retain(|line| remove.contains(&*line.text));
        // Additions go first, so that a peer which has only some of the changes lacks no line.
        let (mut add, mut doomed) = (&add[..], &doomed[..]);
        while !add.is_empty() || !doomed.is_empty() {
            let mut room = most;
            let added = take_fitting(&mut add, &mut room, String::len);
            let removed = if add.is_empty() { take_fitting(&mut doomed, &mut room, |it| it.text.len()) } else { &[] };
            hidden::replace(env, documents, recovery, doc, &removed.iter().map(|line| line.id).collect(), added)?;
        }
    }
    Ok(())
}

/// Takes lines from the front until there is no more `room`. The last may overdraw it.
fn take_fitting<'a, T>(lines: &mut &'a [T], room: &mut usize, bytes: impl Fn(&T) -> usize) -> &'a [T] {
    let fits = |line: &&T| std::mem::replace(room, room.saturating_sub(2 * (bytes(line) + 1))) > 0;
    let count = lines.iter().take_while(fits).count();
    lines.split_off(..count).expect("they were just counted")
}

type FirmLines = Vec<(TableLine, Firmness)>;

/// A table that this peer holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeldTable {
    /// Which one.
    pub table: Table,
    /// Its lines are the same for as long as this is.
    pub revision: Revision,
}

/// What an [`Inspector`] can say of tables.
pub struct Tables<'a, 'peer>(pub &'a mut Inspector<'peer>);

impl Tables<'_, '_> {
    fn docs(&mut self) -> (&Replica, &[DocId]) {
        let Peer { tables: known, replica, .. } = &mut *self.0.0;
        (replica, known.docs(&replica.documents))
    }

    /// Differs whenever any table does. It is zero while there is none, and cheap enough to ask after each poll.
    pub fn edition(&mut self) -> u64 {
        let (Replica { documents, names, .. }, docs) = self.docs();
        let mut hasher = rustc_hash::FxHasher::default();
        for &doc in docs {
            let meta = &documents.catalog[doc];
            let is_closed = names.closings().is_closed(&meta.identity);
            (meta.revision, meta.exists(), documents.presence(doc) as u8, is_closed).hash(&mut hasher);
        }
        if docs.is_empty() { 0 } else { hasher.finish() | 1 }
    }

    /// Those of this name that have been written to. A gateway also has those of its shipmates' folders.
    pub fn held(&mut self, name: &'static str) -> Vec<HeldTable> {
        let (Replica { documents, names, .. }, docs) = self.docs();
        let held = |&doc: &DocId| {
            let meta = &documents.catalog[doc];
            let (_, folder) = table_of(&meta.identity).filter(|(of, _)| *of == name)?;
            (meta.exists() && documents.is_selected(doc) && !names.closings().is_closed(&meta.identity))
                .then(|| HeldTable { table: Table { name, folder: folder.map(String::from) }, revision: meta.revision })
        };
        docs.iter().filter_map(held).collect()
    }

    /// Whether this disk has shown a sign of being an old one, and has not been confirmed since.
    pub fn may_be_old(&self) -> bool {
        self.0.0.env.disk_age.may_be_old()
    }

    /// Whether any is an old copy, which may lack lines of a checkpoint that this peer holds.
    pub fn shows_an_old_copy(&mut self) -> bool {
        let (Replica { documents, .. }, docs) = self.docs();
        docs.iter().any(|&doc| documents.shows_old_copy(doc))
    }

    /// In the order in which they stand, which is the same on every peer.
    pub fn lines(&mut self, table: &Table) -> Result<Vec<TableLine>, Rejection> {
        Ok(self.firm_lines(table)?.into_iter().map(|(line, _)| line).collect())
    }

    /// The same, each with how firm it is. That changes with the ledger's checkpoints, and not with the table's revision.
    pub fn firm_lines(&mut self, table: &Table) -> Result<FirmLines, Rejection> {
        Ok(self.lines_after(table, TableEnd::default())?.map(|(lines, _)| lines).unwrap_or_default())
    }

    /// Only those that have been appended since an earlier reading, and the new end. None if the table has changed otherwise.
    pub fn lines_after(&mut self, table: &Table, end: TableEnd) -> Result<Option<(FirmLines, TableEnd)>, Rejection> {
        let peer = &mut *self.0.0;
        let identity = identity(peer, table);
        require_here(peer, &identity)?;
        let documents = &mut peer.replica.documents;
        let read = match documents.catalog.find(&identity).filter(|&doc| documents.catalog[doc].exists()) {
            Some(doc) => look_at(&mut peer.env, documents, doc, |it| hidden::lines_after(it, end))?,
            None => (end == TableEnd::default()).then(Default::default),
        };
        let Some((lines, end)) = read else { return Ok(None) };
        let is_alone = peer.is_alone();
        let firmness = |id| match peer.council.ledger() {
            // There is nobody to wait for.
            _ if is_alone => Firmness::Stable,
            Some(ledger) if ledger.stable().cut.contains(id) => Firmness::Stable,
            Some(ledger) if ledger.newest().cut.contains(id) => Firmness::Cut,
            _ => Firmness::Loose,
        };
        let told = |hidden::Line { id, text }| (TableLine { author: PeerId::author_of(id.stream), text }, firmness(id));
        Ok(Some((lines.into_iter().map(told).collect(), end)))
    }

    /// It differs once the table has been given up after damage, and begun anew.
    pub fn generation(&self, table: &Table) -> u64 {
        crate::naming::parts_of(&identity(self.0.0, table)).1
    }

    /// Zero until the fleet may have lost lines of this name that a checkpoint had. It differs after each such event.
    pub fn setbacks(&self, name: &str) -> u64 {
        let Some(ledger) = self.0.0.council.ledger() else { return 0 };
        let closed = self.0.0.replica.names.closings().iter();
        let given_up = closed.filter(|(it, _)| table_of(it).is_some_and(|(of, _)| of == name)).map(|(_, it)| it.at);
        given_up.chain(ledger.write_offs_after(Index(0)).map(|it| it.index)).fold(ledger.restored(), Index::max).0
    }

    /// Whether this peer has ever had that line of another disk, though it may have been removed since.
    pub fn has_had(&self, line: &super::OldLine) -> bool {
        self.0.0.replica.documents.have().contains(line.id)
    }

    /// Whether this peer is new, or its disk is old, and a neighbour is still bringing it up to date.
    pub fn are_arriving(&self) -> bool {
        let peer = &*self.0.0;
        peer.is_joining() && !peer.replica.documents.progress.has_caught_up()
            || peer.readiness.holds_back_the_list(peer.env.now, &peer.situation())
    }
}
